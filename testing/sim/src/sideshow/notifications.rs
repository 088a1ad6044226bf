//! `LISTEN` and `NOTIFY`, judged by counters that announce each value that they commit.
//!
//! A trigger notifies whenever a counter is raised. So a listener must hear each counter's values one
//! after another, with none missing, repeated or undone: from at most the one after the value that it
//! read once it was listening, and up to at least the last that it read.
//!
//! Some counters are raised through a view's trigger, and a rule must keep them from being deleted.

use std::time::Duration;

use async_trait::async_trait;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Protocol, Request};

pub const NOTIFICATIONS: Bill = Bill {
    name: "notifications",
    catches: &[],
    make: |_| Box::new(Bells),
};

const SCHEMA: &str = "
    CREATE TABLE bells (id int PRIMARY KEY, rings bigint);
    INSERT INTO bells VALUES (0, 0), (1, 0);
    CREATE FUNCTION ring() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN PERFORM pg_notify('bell' || NEW.id, NEW.rings::text); RETURN NULL; END $$;
    CREATE TRIGGER ring AFTER UPDATE ON bells FOR EACH ROW EXECUTE FUNCTION ring();
    CREATE RULE no_delete AS ON DELETE TO bells DO INSTEAD NOTHING;
    CREATE VIEW ropes AS SELECT id FROM bells;
    CREATE FUNCTION pull() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN UPDATE bells SET rings = rings + 1 WHERE id = NEW.id; RETURN NEW; END $$;
    CREATE TRIGGER pull INSTEAD OF INSERT ON ropes FOR EACH ROW EXECUTE FUNCTION pull()";
const BELLS: usize = 2;
/// How often a listener asks again for what an outage has held up.
const MAX_WAITS: usize = 2000;

struct Bells;

#[async_trait(?Send)]
impl Sideshow for Bells {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        Ok(stage.client.execute(SCHEMA).await.map(drop)?)
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let bell = stage.random.below(BELLS);
        match stage.random.chance(0.6) {
            true => ring(stage, bell).await.map(drop),
            false => listen(stage, bell).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        for bell in 0..BELLS {
            listen(stage, bell).await?;
        }
        Ok(())
    }
}

/// Raises a counter in one of several ways. Returns what the client heard meanwhile.
async fn ring(stage: &mut Stage<'_>, bell: usize) -> Result<Vec<String>, Halt> {
    let raise = &*format!("UPDATE bells SET rings = rings + 1 WHERE id = {bell}");
    let pull = &*format!("INSERT INTO ropes VALUES ({bell})");
    let ways: [&[&str]; 5] = [
        &[pull, "DELETE FROM bells WHERE id = 0"],
        &[raise],
        &["BEGIN", raise, raise, "COMMIT"],
        &["BEGIN", raise, "ROLLBACK"],
        &[
            "BEGIN",
            raise,
            "SAVEPOINT s",
            raise,
            "ROLLBACK TO s",
            "COMMIT",
        ],
    ];
    let (way, mut heard) = (stage.random.pick(&ways), Vec::new());
    for statements in way.chunks(stage.random.pick(&[1, way.len()])) {
        let requests = Vec::from_iter(statements.iter().map(|it| Request::from(*it)));
        let mut replies = stage.client.send(&requests, Protocol::Simple).await;
        heard.append(&mut replies.notifications);
        replies.last()?;
    }
    Ok(heard)
}

async fn listen(stage: &mut Stage<'_>, bell: usize) -> Result<(), Halt> {
    let mut heard = Vec::new();
    let ask = async |stage: &mut Stage<'_>, sql: &str| {
        let mut replies = stage.client.send(&[sql.into()], Protocol::Simple).await;
        let payloads = std::mem::take(&mut replies.notifications);
        Ok::<_, Halt>((replies.last()?.integers().concat(), payloads))
    };
    let read = format!("SELECT rings FROM bells WHERE id = {bell}");
    heard.extend(ask(stage, &format!("LISTEN bell{bell}")).await?.1);
    let (first, payloads) = ask(stage, &read).await?;
    heard.extend(payloads);
    heard.extend(ring(stage, bell).await?);
    let pause = Duration::from_millis(stage.random.pick(&[0, 5, 300]));
    stage.host.sleep(pause).await;
    let (last, payloads) = ask(stage, &read).await?;
    heard.extend(payloads);
    let (first, last) = (first[0], last[0]);
    let values = |heard: &[String]| Vec::from_iter(heard.iter().flat_map(|it| it.parse::<i64>()));
    let has_all = |heard: &[String]| first == last || values(heard).last() >= Some(&last);
    for _ in 0..MAX_WAITS {
        if has_all(&heard) {
            break;
        }
        stage.host.sleep(Duration::from_millis(50)).await;
        heard.extend(ask(stage, "SELECT 1").await?.1);
    }
    let (committed, _) = ask(stage, &format!("UNLISTEN *; {read}")).await?;
    let rings = values(&heard);
    let is_right = has_all(&heard)
        && rings.windows(2).all(|it| it[0] + 1 == it[1])
        && rings.first().is_none_or(|it| *it <= first + 1)
        && rings.last().is_none_or(|it| *it <= committed[0]);
    demand(is_right, || {
        format!("bell {bell} went from {first} to {last}, and its listener heard {heard:?}")
    })
}
