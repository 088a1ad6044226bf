//! One connection's part in a run: it carries each operation, through every retry, to an outcome.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::audit::Audit;
use super::posting::read_balance;
use super::run::Shared;
use super::schedule::Elapsed;
use super::settlement::{Answer, Next, Stage};
use super::statements::STATEMENTS;
use super::{Outcome, Posting};
use crate::Target;
use crate::random::Random;
use crate::session::{Failure, Session};

/// How often the prober reads a balance, so that a stall of reads shows whatever the mix.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Post(Posting),
    Read { account: i64 },
    Audit,
}

/// An operation that has ended.
#[derive(Clone, Copy, Debug)]
pub struct Event {
    pub operation: Operation,
    pub outcome: Outcome,
    /// When it was meant to start. Nothing was sent before this.
    pub due: Instant,
    pub ended: Instant,
    pub attempts: u32,
    /// Which of the target's coordinators the client had ended up on.
    pub coordinator: usize,
}

/// An outcome, or the description of a wrong answer.
type Ending = Result<Outcome, String>;

pub struct Client {
    run: Arc<Shared>,
    session: Session,
    random: Random,
    /// Made so far at the current operation.
    attempts: u32,
    /// How long the last audit took, without its retries.
    audit_time: Duration,
}

impl Client {
    pub async fn connect(target: Target, number: usize) -> Session {
        let mut session = Session::new(&target, number, STATEMENTS);
        session.warm_up().await;
        session
    }

    pub fn new(run: Arc<Shared>, session: Session) -> Self {
        Self {
            run,
            session,
            random: Random::new(Random::fresh_seed(), 0),
            attempts: 0,
            audit_time: Duration::ZERO,
        }
    }

    /// Serves tickets until the run ends. Each posting is followed by its share of reads.
    pub async fn serve_tickets(mut self) {
        let cycle = self.run.options.tickets_per_posting();
        while let Some(ticket) = self.run.next_ticket().await {
            let operation = match ticket.number % cycle {
                0 => Operation::Post(self.run.traffic.posting(ticket.number / cycle)),
                _ => self.some_read(),
            };
            self.perform(operation, ticket.due).await;
        }
    }

    pub async fn probe(mut self) {
        let mut next = Elapsed::ZERO;
        while self.run.schedule.reaches(next).await {
            let read = self.some_read();
            self.perform(read, self.run.schedule.now()).await;
            next = self.run.schedule.now() + PROBE_INTERVAL;
        }
    }

    pub async fn audit_regularly(mut self) {
        let interval = Duration::from_secs(self.run.options.audit_seconds.into());
        let mut next = Elapsed::from_secs(self.run.options.first_audit_seconds.into());
        // A run with no audit proves nothing, so one that is due at the start is made however late it is.
        while next.is_zero() || self.run.schedule.reaches(next).await {
            let started = self.run.schedule.now();
            self.perform(Operation::Audit, started).await;
            next = self.run.schedule.now().max(started + interval);
        }
    }

    /// A period that cannot be opened or closed now is tried again, and its failure is shown like any other.
    pub async fn keep_periods(mut self) {
        while (self
            .run
            .schedule
            .reaches(self.run.schedule.now() + super::periods::KEEP_EVERY))
        .await
        {
            // Closing reads a whole period's entries.
            _ = self
                .session
                .attempt(Duration::from_mins(10), super::periods::keep)
                .await;
        }
    }

    fn some_read(&mut self) -> Operation {
        let account = self.run.traffic.account(&mut self.random);
        Operation::Read { account }
    }

    async fn perform(&mut self, operation: Operation, due: Elapsed) {
        self.attempts = 0;
        let ending = match operation {
            Operation::Post(posting) => self.post(posting).await,
            Operation::Read { account } => self.read(account).await,
            Operation::Audit => self.audit().await,
        };
        let event = Event {
            operation,
            outcome: ending.clone().unwrap_or(Outcome::Wrong),
            due: self.run.schedule.instant(due),
            ended: Instant::now(),
            attempts: self.attempts,
            coordinator: self.session.coordinator(),
        };
        self.run.note(&event, ending.err());
    }

    /// Counts another attempt, unless the run is out of time.
    fn may_attempt(&mut self) -> bool {
        let may = !self.run.schedule.is_time_to_give_up();
        self.attempts += u32::from(may);
        may
    }

    async fn post(&mut self, posting: Posting) -> Ending {
        let style = self.run.traffic.style(posting);
        let timeout = self.run.options.timeout();
        let mut stage = Stage::Fresh;
        while self.may_attempt() {
            let attempt = self
                .session
                .attempt(timeout, async move |connection| match stage {
                    Stage::Fresh | Stage::InDoubt => posting.send(connection, style).await,
                    Stage::Voiding => Ok((posting.void(connection).await?, [None; 2])),
                });
            let answer = match attempt.await {
                Ok((answer, shown)) => {
                    self.run.note_shown(posting, shown);
                    answer
                }
                Err(Failure::Aborted(_)) => Answer::Aborted,
                Err(Failure::InDoubt(_)) => Answer::Lost,
                Err(Failure::Refused(error)) => return Err(error.to_string()),
            };
            stage = match stage.after(answer) {
                Next::Attempt(next) => next,
                Next::Settled(outcome) => return Ok(outcome),
                Next::Contradiction => return Err("its id is taken, yet it never committed".into()),
            };
        }
        Ok(stage.given_up())
    }

    async fn read(&mut self, account: i64) -> Ending {
        let timeout = self.run.options.timeout();
        while self.may_attempt() {
            let attempt = self.session.attempt(timeout, async move |connection| {
                read_balance(connection, account).await
            });
            match attempt.await {
                Ok(()) => return Ok(Outcome::Acknowledged),
                Err(Failure::Aborted(_) | Failure::InDoubt(_)) => {}
                Err(Failure::Refused(error)) => return Err(error.to_string()),
            }
        }
        Ok(Outcome::Abandoned)
    }

    async fn audit(&mut self) -> Ending {
        let mut timeout = self.run.options.timeout() + 2 * self.audit_time;
        while self.may_attempt() {
            let started = Instant::now();
            let has_periods = self.run.has_periods;
            let take = async move |connection: &mut _| match has_periods {
                true => Audit::take_by_periods(connection).await,
                false => Audit::take(connection).await,
            };
            match self.session.attempt(timeout, take).await {
                Ok(audit) => {
                    self.audit_time = started.elapsed();
                    audit.check(self.run.traffic.bank)?;
                    return Ok(Outcome::Acknowledged);
                }
                Err(Failure::Refused(error)) => return Err(error.to_string()),
                // A large bank may simply need longer.
                Err(_) if started.elapsed() >= timeout => timeout *= 2,
                Err(_) => {}
            }
        }
        Ok(Outcome::Abandoned)
    }
}
