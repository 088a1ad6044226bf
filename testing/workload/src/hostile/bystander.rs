//! Ordinary clients, one at each coordinator, who want none of the attackers' rows or each other's.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;

use super::Options;
use super::report::{Board, Kind};
use crate::connection::{Error, Statement};
use crate::random::Random;
use crate::{Session, Target, TcpConnection};

/// Enough that each bystander has accounts at every shard.
const ACCOUNTS_EACH: i64 = 200;
const PAUSE: Duration = Duration::from_millis(5);
const TIMEOUT: Duration = Duration::from_secs(30);

const ADD: Statement = Statement {
    name: "add",
    sql: "UPDATE hostile_bystander SET balance = balance + $2 WHERE id = $1",
    parameters: 2,
};
const TOTAL: Statement = Statement {
    name: "total",
    sql: "SELECT sum(balance) FROM hostile_bystander",
    parameters: 0,
};

#[derive(Clone, Copy, Debug)]
enum Operation {
    PipelinedTransfer,
    InteractiveTransfer,
    Audit,
}

pub async fn create(connection: &mut TcpConnection, bystanders: usize) -> Result<(), Error> {
    let accounts = ACCOUNTS_EACH * bystanders as i64;
    let create = format!(
        "RESET search_path;
        DROP TABLE IF EXISTS hostile_bystander;
        CREATE TABLE hostile_bystander (id bigint PRIMARY KEY, balance bigint NOT NULL);
        INSERT INTO hostile_bystander SELECT generate_series(1, {accounts}), 0"
    );
    connection.query(&create).await.map(drop)
}

/// Runs the bystanders on this thread, until the board closes.
pub fn run(target: &Target, options: &Options, board: &Arc<Board>) -> std::io::Result<()> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build()?;
    let max_wait = Duration::from_millis(options.max_wait_ms.into());
    let mut bystanders = JoinSet::new();
    for number in 0..target.coordinators().len() {
        let bystander = stand_by(target.only(number), number, max_wait, board.clone());
        bystanders.spawn_on(bystander, runtime.handle());
    }
    runtime.block_on(bystanders.join_all());
    Ok(())
}

async fn stand_by(target: Target, number: usize, max_wait: Duration, board: Arc<Board>) {
    use Operation::{Audit, InteractiveTransfer, PipelinedTransfer};
    let mut session = Session::new(&target, 0, &[ADD, TOTAL]);
    session.warm_up().await;
    let mut random = Random::new(0, number as u64);
    while !board.is_closed() {
        let operation = *random.choose(&[PipelinedTransfer, InteractiveTransfer, Audit]);
        let accounts =
            [(); 2].map(|()| number as i64 * ACCOUNTS_EACH + random.up_to(ACCOUNTS_EACH));
        let began = Instant::now();
        let work = async move |it: &mut TcpConnection| operation.perform(it, accounts).await;
        let outcome = session.attempt(TIMEOUT, work).await;
        let wait = began.elapsed();
        board.count_wait(wait);
        let what = || format!("{operation:?} at {}", target.coordinators()[0]);
        match outcome {
            Err(failure) => board.blame(
                Kind::BystanderFailed,
                began,
                format!("{}: {failure}", what()),
            ),
            Ok(Some(total)) if total != 0 => {
                board.blame(
                    Kind::WrongAnswer,
                    began,
                    format!("{} found {total}", what()),
                );
            }
            Ok(_) if wait > max_wait => {
                board.blame(Kind::LongWait, began, format!("{} took {wait:.0?}", what()));
            }
            Ok(_) => {}
        }
        tokio::time::sleep(PAUSE).await;
    }
}

impl Operation {
    /// An audit returns the total of the balances, which no transfer changes.
    async fn perform(
        self,
        connection: &mut TcpConnection,
        [from, to]: [i64; 2],
    ) -> Result<Option<i64>, Error> {
        match self {
            Self::PipelinedTransfer => {
                connection.enqueue(&ADD, &[from, -1])?;
                connection.enqueue(&ADD, &[to, 1])?;
                connection.sync().await?;
            }
            Self::InteractiveTransfer => {
                connection.query("BEGIN").await?;
                for change in [[from, -1], [to, 1]] {
                    connection.enqueue(&ADD, &change)?;
                    connection.sync().await?;
                }
                connection.query("COMMIT").await?;
            }
            Self::Audit => {
                connection.enqueue(&TOTAL, &[])?;
                let [total] = connection.sync().await?.integers()?;
                return Ok(Some(total));
            }
        }
        Ok(None)
    }
}
