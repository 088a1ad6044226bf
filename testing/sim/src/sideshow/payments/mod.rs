//! Transfers in each form that applications write, beside readers that hold them to account.
//!
//! The forms are a transaction sent whole, one sent a statement at a time, a locked row that is written
//! back, and a snapshot that moves past a conflict. Each wallet counts its changes,
//! so [`Books`] can judge every row that a client is shown.

mod books;
mod defaults;
mod forms;
mod readers;

use async_trait::async_trait;
use simhost::Random;

use self::books::{Books, Row};
use self::defaults::Defaults;
use super::{Bill, Halt, Sideshow, Stage};
use crate::client::{Protocol, Replies, Reply, Request};

pub const PAYMENTS: Bill = Bill {
    name: "payments",
    catches: &["leave-a-passed-row-unnoted", "refresh-without-checking"],
    make: Payments::draw,
};

const READ_COMMITTED: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
const READ: &str = "SELECT balance, version FROM wallets WHERE id = $1";
const LOCK: &str = "SELECT balance, version FROM wallets WHERE id = $1 FOR UPDATE";

struct Payments {
    books: Books,
    /// Only in some seeds, since a change of the schema stops every snapshot from moving.
    defaults: Option<Defaults>,
    protocol: Protocol,
}

impl Payments {
    fn draw(random: &Random) -> Box<dyn Sideshow> {
        use Protocol::{Binary, Extended, Prepared, Simple};
        Box::new(Self {
            books: Books::draw(random),
            defaults: random.chance(0.3).then(Defaults::default),
            protocol: random.pick(&[Prepared, Prepared, Prepared, Binary, Extended, Simple]),
        })
    }

    async fn send(&self, stage: &mut Stage<'_>, requests: &[Request]) -> Replies {
        let replies = stage.client.send(requests, self.protocol).await;
        let sql = || Vec::from_iter(requests.iter().map(Request::inlined));
        tracing::info!("{:?}: {replies:?}", sql());
        replies
    }

    async fn run(&self, stage: &mut Stage<'_>, sql: &str, with: &[i64]) -> Result<Reply, Halt> {
        Ok(self.send(stage, &[Request::new(sql, with)]).await.last()?)
    }

    /// Reads or locks a wallet, outside a block or at READ COMMITTED.
    async fn look(&self, stage: &mut Stage<'_>, sql: &str, wallet: i64) -> Result<Row, Halt> {
        let known = self.books.known();
        let row = Row::of(&self.run(stage, sql, &[wallet]).await?)?;
        self.books.observe(wallet, row, &known)?;
        Ok(row)
    }
}

#[async_trait(?Send)]
impl Sideshow for Payments {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        stage.client.execute(defaults::TABLE).await?;
        self.books.open(stage).await
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        match (stage.random.below(10), &self.defaults) {
            (0..=4, _) => self.pay(stage).await,
            (5 | 6, Some(defaults)) => defaults.act(self, stage).await,
            (7, _) if stage.random.chance(0.4) => self.watch(stage).await,
            (5 | 7, _) => self.read_alone(stage).await,
            _ => self.survey(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.books.close(stage).await
    }
}
