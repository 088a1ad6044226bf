//! Rows, keys and lock sets that together outgrow a small frame, and statements that alone do.
//!
//! Each transaction has a tenant to itself, whose rows share a shard. It widens them, takes that
//! back, and commits the first of them. Whatever the faults, a tenant ends with no rows or with
//! just those, and no node meets a command that is too long.

use std::cell::{Cell, RefCell};

use async_trait::async_trait;

use super::{Bill, Halt, Sideshow, Stage, demand};

pub const SIZES: Bill = Bill {
    name: "sizes",
    catches: &[
        "log-every-row-lock",
        "rewind-without-bound",
        "skip-what-a-shard-left",
    ],
    make: |_| Box::new(Tenants::default()),
};

const ROWS: i64 = 5;
/// Each fits in the smallest frames that a seed draws, but they do not fit together.
const ROW_BYTES: i64 = 6000;
const KEYS: i64 = 12;
const KEY_BYTES: i64 = 2500;
const TOO_MUCH: &str = "54000";

#[derive(Default)]
struct Tenants {
    last: Cell<i64>,
    committed: RefCell<Vec<i64>>,
}

/// Runs `sql`, which must return the id of each of a tenant's rows.
async fn expect_every_row(stage: &mut Stage<'_>, sql: &str) -> Result<(), Halt> {
    let mut ids = stage.client.execute(sql).await?.integers().concat();
    ids.sort_unstable();
    let is_whole = ids.iter().copied().eq(1..=ROWS);
    demand(is_whole, || format!("{sql} returned {ids:?}"))
}

async fn change_and_roll_back(stage: &mut Stage<'_>, tenant: i64) -> Result<(), Halt> {
    let change = stage.random.pick(&[
        "UPDATE wide SET body = replace(body, 'a', 'b')",
        "UPDATE wide SET body = ''",
        "DELETE FROM wide",
    ]);
    let change = format!("SAVEPOINT s; {change} WHERE tenant = {tenant} RETURNING id");
    expect_every_row(stage, &change).await?;
    if stage.random.chance(0.3) {
        expect_refusal(stage, tenant).await?;
    }
    Ok(stage.client.execute("ROLLBACK TO s").await.map(drop)?)
}

/// Begins with a tenant's wide rows. If they start narrow, their undo records are small, but each that
/// is put back is logged with the wide row that it replaces.
async fn begin_with_wide_rows(stage: &mut Stage<'_>, tenant: i64) -> Result<(), Halt> {
    let wide = format!("repeat('a', {ROW_BYTES})");
    let fill = |body| {
        format!(
            "BEGIN; INSERT INTO wide SELECT {tenant}, g, {body} FROM generate_series(1, {ROWS}) g"
        )
    };
    let widen = format!("UPDATE wide SET body = {wide} WHERE tenant = {tenant}");
    let sql = match stage.random.chance(0.5) {
        true => fill(&*wide),
        false => format!(
            "{}; SAVEPOINT n; {widen}; ROLLBACK TO n; RELEASE n; {widen}",
            fill("'a'")
        ),
    };
    expect_every_row(stage, &format!("{sql} RETURNING id")).await
}

/// Writes a row that is too wide for a shard, or for a frame, unless frames are as in production.
async fn expect_refusal(stage: &mut Stage<'_>, tenant: i64) -> Result<(), Halt> {
    let limits = stage.host.limits();
    if limits.frame_bytes == base::Limits::default().frame_bytes {
        return Ok(());
    }
    let bytes = stage
        .random
        .pick(&[limits.oversize_row_bytes(), limits.frame_bytes]);
    let insert = format!("INSERT INTO wide VALUES ({tenant}, 0, repeat('c', {bytes}))");
    match stage.client.execute(&insert).await {
        Err(failure) if failure.state() == Some(TOO_MUCH) => {
            base::rare!("sim: a row that is too wide is refused");
            Ok(())
        }
        outcome => {
            outcome.map(|_| demand(false, || format!("a row of {bytes} bytes was taken")))?
        }
    }
}

#[async_trait(?Send)]
impl Sideshow for Tenants {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let tables = format!(
            "CREATE TABLE wide (tenant int, id int, body text, PRIMARY KEY (tenant, id));
             CREATE TABLE urls (tenant int, url text, PRIMARY KEY (tenant, url));
             INSERT INTO urls SELECT 0, rpad(g::text, {KEY_BYTES}, 'x') FROM generate_series(1, {KEYS}) g"
        );
        Ok(stage.client.execute(&tables).await.map(drop)?)
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        // A turn moves as many bytes as a hundred transfers, and the seed's copies are slow.
        if !stage.random.chance(0.1) {
            return self.judge(stage).await;
        }
        self.last.update(|last| last + 1);
        let tenant = self.last.get();
        begin_with_wide_rows(stage, tenant).await?;
        change_and_roll_back(stage, tenant).await?;
        let restored = format!(
            "SELECT id FROM wide WHERE tenant = {tenant} AND body = repeat('a', {ROW_BYTES}) FOR UPDATE"
        );
        expect_every_row(stage, &restored).await?;
        let commit = format!(
            "UPDATE wide SET body = left(body, id) WHERE tenant = {tenant};
             SELECT FROM urls FOR SHARE; COMMIT"
        );
        stage.client.execute(&commit).await?;
        self.committed.borrow_mut().push(tenant);
        Ok(())
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let committed = self.committed.borrow().clone();
        let tenants = "SELECT tenant, count(*), count(*) FILTER (WHERE body = repeat('a', id))
                       FROM wide GROUP BY tenant";
        let tenants = stage.client.execute(tenants).await?.integers();
        let are_whole = tenants.iter().all(|it| it[1..] == [ROWS, ROWS]);
        let is_saved = |tenant: &i64| tenants.iter().any(|it| it[0] == *tenant);
        demand(are_whole && committed.iter().all(is_saved), || {
            format!("{committed:?} committed, and the tenants' rows are {tenants:?}")
        })
    }
}
