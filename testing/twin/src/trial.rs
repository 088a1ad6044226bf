//! Playing a round on two databases, and judging each pair of answers.

use std::env;
use std::fmt;
use std::path::PathBuf;

use anyhow::Context;
use tls::sql_client::{SqlClient, SslMode};
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::answer::Answer;
use crate::generate::for_postgres;
use crate::{Question, Risk, Round};

/// To look rows up in an index, PostgreSQL 15 can move a condition of WHERE below an outer join,
/// and then gives rows that fail it.
const PLAIN_PLANS: &str = "SET enable_indexscan = off; SET enable_bitmapscan = off";

pub struct Pair {
    pub ledgerline: Client,
    pub postgres: Client,
}

#[derive(Default)]
pub struct Tally {
    pub rounds: usize,
    /// The same columns, and the same rows, of which there were some.
    pub with_rows: usize,
    /// The same columns, and no rows.
    pub empty: usize,
    /// The same SQLSTATE.
    pub errors: usize,
    /// Those that have no one right answer, or that PostgreSQL cannot run.
    pub unjudged: usize,
    pub differences: Vec<Difference>,
}

pub struct Difference {
    pub seed: u64,
    pub query: String,
    pub ledgerline: String,
    pub postgres: String,
}

impl Pair {
    pub async fn connect(ledgerline: &str, postgres: &str) -> anyhow::Result<Self> {
        let pair = Self {
            ledgerline: connect(ledgerline).await?,
            postgres: connect(postgres).await?,
        };
        pair.postgres.batch_execute(PLAIN_PLANS).await?;
        Ok(pair)
    }

    pub async fn play(&self, round: &Round) -> anyhow::Result<Tally> {
        self.run(round, &round.setup).await?;
        let tally = self.ask(round).await?;
        self.run(round, &round.teardown).await.map(|()| tally)
    }

    /// Runs statements that must succeed.
    pub async fn run(&self, round: &Round, statements: &[String]) -> anyhow::Result<()> {
        for statement in statements {
            let place = |name| format!("{name}, in round {}, at: {statement:.300}", round.seed);
            let reworded = for_postgres(statement);
            let (ours, theirs) = tokio::join!(
                self.ledgerline.batch_execute(statement),
                self.postgres.batch_execute(&reworded)
            );
            theirs.with_context(|| place("PostgreSQL"))?;
            ours.with_context(|| place("Ledgerline"))?;
        }
        Ok(())
    }

    /// Puts the questions of a round that has been set up.
    pub async fn ask(&self, round: &Round) -> anyhow::Result<Tally> {
        let mut tally = Tally {
            rounds: 1,
            ..Tally::default()
        };
        for question in &round.questions {
            let place = || format!("in round {}, at: {}", round.seed, question.text);
            let reworded = for_postgres(&question.text);
            let (ours, theirs) = tokio::try_join!(
                Answer::of(&self.ledgerline, &question.text, question),
                Answer::of(&self.postgres, &reworded, question)
            )
            .with_context(place)?;
            if ours.complaint().or(theirs.complaint()).is_some() {
                self.run(round, &round.recovery).await?;
            }
            tally.judge(round.seed, question, &ours, &theirs);
            // Only Ledgerline has written, so the tables may no longer be the same.
            if is_beyond_postgres(&theirs) && question.text.contains(" RETURNING ") {
                break;
            }
        }
        Ok(tally)
    }
}

/// Uses TLS if the server offers it, and like libpq heeds PGPASSWORD and PGSSLROOTCERT.
async fn connect(address: &str) -> anyhow::Result<Client> {
    let mut config: Config = address.parse()?;
    if let (None, Ok(password)) = (config.get_password(), env::var("PGPASSWORD")) {
        config.password(password);
    }
    let roots = env::var_os("PGSSLROOTCERT").map(PathBuf::from);
    let tls = SqlClient::new(SslMode::Prefer, roots.as_deref().filter(|it| it.exists()))?;
    let tls = MakeRustlsConnect::new((*tls.config).clone());
    let unreachable = || format!("cannot reach the server on port {:?}", config.get_ports());
    let (client, connection) = config.connect(tls).await.with_context(unreachable)?;
    tokio::spawn(connection);
    Ok(client)
}

impl Tally {
    fn judge(&mut self, seed: u64, question: &Question, ours: &Answer, theirs: &Answer) {
        match theirs {
            Answer::Rows(_, rows) if ours == theirs && rows.is_empty() => self.empty += 1,
            Answer::Rows(..) if ours == theirs => self.with_rows += 1,
            Answer::Described(_) if ours == theirs => self.unjudged += 1,
            _ if ours == theirs => self.errors += 1,
            _ if is_beyond_postgres(theirs) => self.unjudged += 1,
            _ if question.risk == Risk::MayFail && [ours, theirs].into_iter().any(is_bad_luck) => {
                self.unjudged += 1;
            }
            _ => self.differences.push(Difference {
                seed,
                query: question.text.clone(),
                ledgerline: ours.against(theirs),
                postgres: theirs.against(ours),
            }),
        }
    }

    pub fn judged(&self) -> usize {
        self.with_rows + self.empty + self.errors + self.differences.len()
    }

    pub fn add(&mut self, other: Self) {
        self.rounds += other.rounds;
        self.with_rows += other.with_rows;
        self.empty += other.empty;
        self.errors += other.errors;
        self.unjudged += other.unjudged;
        self.differences.extend(other.differences);
    }
}

/// PostgreSQL has no way to run some full joins.
fn is_beyond_postgres(answer: &Answer) -> bool {
    (answer.complaint()).is_some_and(|it| it.message.starts_with("FULL JOIN is only supported"))
}

/// Whether it met a row on which a risky part fails. Another plan may never meet that row.
fn is_bad_luck(answer: &Answer) -> bool {
    matches!(answer, Answer::Failed(_, it) if it.state == "22012" || it.state == "21000")
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} of {} queries differ. {} gave the same rows, {} no rows, {} the same error. \
             {} more could not be judged.",
            self.differences.len(),
            self.judged(),
            self.with_rows,
            self.empty,
            self.errors,
            self.unjudged
        )
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seed {}: {}", self.seed, self.query)?;
        writeln!(f, "  Ledgerline: {}", self.ledgerline)?;
        writeln!(f, "  PostgreSQL: {}", self.postgres)
    }
}
