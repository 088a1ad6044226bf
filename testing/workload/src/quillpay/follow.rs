//! Keeps a copy of the balances from a change feed, and holds each transaction against the ledger.

use std::fmt;
use std::io;
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};

use crate::connection::Error;
use crate::connection::feed::{Change, Event, Feed, Row};
use crate::{Failure, Histogram, Percentiles, Session, Target, TcpConnection};

const NAME: &str = "quillpay";
/// A feed is never silent for this long, unless its coordinator is stuck.
const TIMEOUT: Duration = Duration::from_secs(15);
const COPY_TIMEOUT: Duration = Duration::from_secs(300);
const CONFIRM_EVERY: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long it may take to catch up in the end.
const PERSISTENCE: Duration = Duration::from_secs(300);
const IN_USE: &str = "55006";
const DUPLICATE_OBJECT: &str = "42710";

pub struct Follower {
    target: Target,
    coordinator: usize,
    books: Books,
    /// The LSN below which `books` has every commit.
    position: u64,
    transactions: u64,
    resumptions: u64,
    lags: Histogram,
    /// That of the latest transaction.
    lag: Duration,
    report: Box<dyn Fn(Headway) + Send + Sync>,
}

/// How far a follower has got.
pub struct Headway {
    since_1970: Duration,
    transactions: u64,
    resumptions: u64,
    lag: Duration,
}

#[derive(PartialEq, Eq)]
struct Books {
    /// By account.
    balances: Vec<i64>,
    ledger_rows: i64,
}

#[derive(Serialize)]
pub struct Followed {
    pub transactions: u64,
    pub resumptions: u64,
    /// From a commit's time to its arrival. The two clocks must agree.
    pub lag: Percentiles,
}

impl Follower {
    /// Makes a publication and a slot, and copies the books at the slot's snapshot.
    pub async fn start(target: &Target) -> Result<Self, Error> {
        let target = target.for_replication();
        let start = async |connection: &mut TcpConnection| {
            let publish = format!("CREATE PUBLICATION {NAME} FOR TABLE accounts, transfers, cash");
            super::bank::already_done(connection.query(&publish).await, DUPLICATE_OBJECT)?;
            drop_slot(connection).await?;
            Books::at_new_slot(connection, NAME).await
        };
        let (position, books) = Session::new(&target, 0, &[])
            .persist(COPY_TIMEOUT, start)
            .await?;
        Ok(Self {
            target,
            coordinator: 0,
            books,
            position,
            transactions: 0,
            resumptions: 0,
            lags: Histogram::default(),
            lag: Duration::ZERO,
            report: Box::new(drop),
        })
    }

    /// Has it call `report` whenever it confirms its position, which it does even while no commits come.
    pub fn report_to(&mut self, report: impl Fn(Headway) + Send + Sync + 'static) {
        self.report = Box::new(report);
    }

    /// Reads through one coordinator after another, for as long as `goes_on` says of its position.
    /// A wrong answer is [`Error::Unexpected`].
    pub async fn follow(&mut self, goes_on: impl Fn(u64) -> bool) -> Result<(), Error> {
        while goes_on(self.position) {
            match self.read(&goes_on).await.map_err(Failure::from) {
                Ok(()) => break,
                Err(Failure::Refused(error)) if !error.has_code(IN_USE) => return Err(error),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
            self.resumptions += 1;
            self.coordinator = (self.coordinator + 1) % self.target.coordinators().len();
        }
        Ok(())
    }

    /// Reads as far as a new snapshot, compares the books with it, and drops the slot.
    pub async fn finish(mut self) -> Result<Followed, Error> {
        let mut session = Session::new(&self.target, 0, &[]);
        let copy = async |connection: &mut TcpConnection| {
            let slot = format!("{NAME}_{} TEMPORARY", since_1970().as_nanos());
            Books::at_new_slot(connection, &slot).await
        };
        let (end, books) = session.persist(COPY_TIMEOUT, copy).await?;
        let lag = self.lags.percentiles();
        let catching_up = timeout(PERSISTENCE, self.follow(|position| position <= end));
        catching_up.await.map_err(io::Error::from)??;
        if self.books != books {
            return Err(Error::Unexpected(
                "with a feed whose copy differs from a snapshot".into(),
            ));
        }
        session
            .persist(TIMEOUT, async |it| drop_slot(it).await)
            .await?;
        Ok(Followed {
            transactions: self.transactions,
            resumptions: self.resumptions,
            lag,
        })
    }

    async fn read(&mut self, goes_on: impl Fn(u64) -> bool) -> Result<(), Error> {
        let connection = self.target.connect(self.coordinator, &[]).await?;
        let opening = timeout(TIMEOUT, connection.into_feed(NAME, self.position, NAME));
        let mut feed = opening.await.map_err(io::Error::from)??;
        while timeout(TIMEOUT, self.read_for_a_while(&mut feed, &goes_on))
            .await
            .map_err(io::Error::from)??
        {
            feed.confirm(self.position)?;
            (self.report)(Headway {
                since_1970: since_1970(),
                transactions: self.transactions,
                resumptions: self.resumptions,
                lag: self.lag,
            });
        }
        Ok(())
    }

    /// Stops between two transactions, once a confirmation is due. Returns whether it is to go on.
    async fn read_for_a_while(
        &mut self,
        feed: &mut Feed<impl AsyncRead + AsyncWrite + Unpin>,
        goes_on: impl Fn(u64) -> bool,
    ) -> Result<bool, Error> {
        let (began, mut changes) = (Instant::now(), Vec::new());
        loop {
            match feed.next().await? {
                Event::Commit(lsn, _) | Event::Keepalive(lsn) if !goes_on(lsn) => return Ok(false),
                Event::Change(change) => changes.push(change),
                Event::Commit(end, time) if end > self.position => {
                    let wrong = || {
                        Error::Unexpected(format!(
                            "{changes:?} in a feed, which is no whole posting"
                        ))
                    };
                    self.books.apply(&changes).ok_or_else(wrong)?;
                    self.lag = since_1970().saturating_sub(time);
                    self.lags.record(self.lag);
                    (self.position, self.transactions) = (end, self.transactions + 1);
                    changes.clear();
                }
                Event::Keepalive(lsn) => self.position = self.position.max(lsn),
                Event::Begin if changes.is_empty() => continue,
                other => {
                    return Err(Error::Unexpected(format!(
                        "{other:?} out of turn in a feed"
                    )));
                }
            }
            if changes.is_empty() && began.elapsed() > CONFIRM_EVERY {
                return Ok(true);
            }
        }
    }
}

impl Books {
    async fn at_new_slot(connection: &mut TcpConnection, slot: &str) -> Result<(u64, Self), Error> {
        let (position, snapshot) = connection.create_slot(slot).await?;
        let count = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'; \
             SELECT (SELECT count(*) FROM transfers) + (SELECT count(*) FROM cash), accounts FROM bank"
        );
        let [ledger_rows, accounts] = connection.query(&count).await?.integers()?;
        let mut balances = vec![0; accounts as usize + 1];
        connection.copy_out("COPY accounts TO STDOUT")?;
        while let Some(line) = connection.copied_row().await? {
            let mut keep = || {
                let (id, balance) = str::from_utf8(&line).ok()?.trim_end().split_once('\t')?;
                *balances.get_mut(id.parse::<usize>().ok()?)? = balance.parse().ok()?;
                Some(())
            };
            keep().ok_or_else(|| Error::Unexpected(format!("{line:?} for an account")))?;
        }
        connection.query("COMMIT").await?;
        Ok((
            position,
            Self {
                balances,
                ledger_rows,
            },
        ))
    }

    /// `None` unless the balances change just as the new rows of the ledger say.
    fn apply(&mut self, changes: &[Change]) -> Option<()> {
        let mut unexplained = Vec::new();
        for change in changes {
            match (&*change.table, &integers(change.new.as_ref()?)?[..]) {
                ("accounts", &[id, balance]) => {
                    let old = std::mem::replace(self.balances.get_mut(id as usize)?, balance);
                    unexplained.push((id, balance - old));
                }
                ("transfers", &[_, payer, payee, amount]) => {
                    unexplained.extend([(payer, amount), (payee, -amount)])
                }
                ("cash", &[_, account, amount]) => unexplained.push((account, -amount)),
                _ => return None,
            }
            self.ledger_rows += i64::from(change.is_insert);
        }
        unexplained.sort_unstable();
        let mut accounts = unexplained.chunk_by(|a, b| a.0 == b.0);
        accounts
            .all(|it| it.iter().map(|it| it.1).sum::<i64>() == 0)
            .then_some(())
    }
}

async fn drop_slot(connection: &mut TcpConnection) -> Result<(), Error> {
    let dropped = connection
        .query(&format!("DROP_REPLICATION_SLOT {NAME} WAIT"))
        .await;
    super::bank::already_done(dropped, "42704")
}

fn integers(row: &Row) -> Option<Vec<i64>> {
    row.iter().map(|it| it.as_ref()?.parse().ok()).collect()
}

fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl fmt::Display for Headway {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [time, lag] = [self.since_1970, self.lag].map(|it| it.as_secs_f64());
        write!(
            f,
            "{time:.3} {} {lag:.3} {}",
            self.transactions, self.resumptions
        )
    }
}

impl fmt::Display for Followed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            transactions,
            resumptions,
            lag,
        } = self;
        write!(
            f,
            "Followed {transactions} transactions, and resumed {resumptions} times. Lag: p50 {:.0} ms, \
             p99 {:.0} ms. The copy agrees.",
            lag.p50_ms, lag.p99_ms
        )
    }
}
