//! The part of `ledgerline status` that says how old the last backup is, and how far each feed is behind.

use std::time::Duration;

use changes::Lags;
use node::Admin;
use serde_json::{Map, Value, json};

/// `status` is wanted most in an outage, so it does not wait long for rows.
const TIMEOUT: Duration = Duration::from_secs(1);

/// `None` if their shard does not answer in time, or the credentials are only a node's.
pub async fn read(admin: &Admin) -> Option<Lags> {
    let read = async {
        Lags::read(&admin.access().await.ok()?.coordinator)
            .await
            .ok()
    };
    tokio::time::timeout(TIMEOUT, read).await.ok()?
}

pub fn render(lags: Option<&Lags>) -> String {
    let Some(lags) = lags else {
        return "last backup: not known just now".to_owned();
    };
    let last = (lags.backup_age).map_or("none on record".to_owned(), |it| {
        format!("{} old", shown(it))
    });
    let backups = lags.following_backups.iter().map(|it| ("continuous", it));
    let readers = backups.chain(lags.feeds.iter().map(|it| ("feed", it)));
    let lines =
        readers.map(|(kind, (name, lag))| format!("\n{kind} {name} is {} behind", shown(*lag)));
    format!("last backup: {last}{}", String::from_iter(lines))
}

pub fn to_json(lags: &Lags) -> Value {
    let by_name = |lags: &[(String, Duration)]| {
        Map::from_iter(
            lags.iter()
                .map(|(name, lag)| (name.clone(), lag.as_secs_f64().into())),
        )
    };
    json!({
        "backup_age_seconds": lags.backup_age.map(|it| it.as_secs_f64()),
        "continuous_backup_lag_seconds": by_name(&lags.following_backups),
        "feed_lag_seconds": by_name(&lags.feeds),
    })
}

fn shown(span: Duration) -> String {
    match span.as_secs() {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7200 => format!("{} min", seconds / 60),
        seconds => format!("{} h", seconds / 3600),
    }
}
