//! What the console shows. The cluster's health and load need no SQL, and so are there in an outage.

use node::Node;
use serde::Deserialize;
use serde_json::{Value, json};
use stats::{Findings, Signal, Topic};
use tokio_postgres::types::Type;

use super::Refusal;
use super::logins::Login;
use crate::Monitor;

#[derive(Deserialize)]
pub struct Order {
    pid: i32,
    signal: Signal,
}

impl Monitor {
    pub(super) async fn overview(&self, login: &Login) -> Result<Value, Refusal> {
        let question = async |node: Node| {
            let service = node.sql().expect("only a coordinator has a console");
            service.recorder().ask_cluster(Topic::Load).await
        };
        let asked = self.host.wall_clock();
        let (status, findings) = tokio::join!(self.status(), self.node.ask(question));
        let Findings { load, silent, .. } = findings.map_err(Refusal::unavailable)?;
        let status = status.ok();
        Ok(json!({
            "user": login.user,
            "status": status,
            "health": status.as_ref().map(|it| it.health()),
            "remarks": status.as_ref().map_or(Vec::new(), |it| it.remarks().concat()),
            "events": self.events.recent(),
            "load": {
                "at": asked.as_secs_f64(),
                "silent": silent,
                "commits": load.commits.count(),
                "fast_commits": load.fast_commits,
                "retries": load.retries,
                "errors": load.errors.values().sum::<u64>(),
                "errors_by_code": load.errors,
                "sessions": load.sessions,
                "traffic": load.traffic,
            },
        }))
    }
}

pub async fn activity(login: &Login) -> Result<Value, Refusal> {
    let row = login
        .client
        .query_typed_one(include_str!("activity.sql"), &[])
        .await?;
    serde_json::from_str(row.try_get(0)?).map_err(Refusal::unavailable)
}

pub async fn signal(login: &Login, order: Order) -> Result<Value, Refusal> {
    let statement = match order.signal {
        Signal::Cancel => "SELECT pg_cancel_backend($1)",
        Signal::Terminate => "SELECT pg_terminate_backend($1)",
    };
    let row = login
        .client
        .query_typed_one(statement, &[(&order.pid, Type::INT4)])
        .await?;
    Ok(row.try_get::<_, bool>(0)?.into())
}
