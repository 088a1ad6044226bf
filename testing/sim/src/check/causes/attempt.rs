//! Cuts the conversations of a run into transactions.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::footprint::{Access, Footprint, Linked, Words};
use crate::client::{Conversation, Exchange, Failure};

pub type Span = RangeInclusive<Duration>;

pub fn overlap(one: &Span, other: &Span) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Level {
    ReadCommitted,
    /// REPEATABLE READ in which no read may be older than a lock.
    Unnamed,
    RepeatableRead,
    Serializable,
}

/// One transaction as a client sent it, however often its coordinator then ran it.
pub struct Attempt<'a> {
    pub conversation: &'a Conversation,
    /// The conversation's exchanges before this transaction's.
    earlier: &'a [Exchange],
    pub exchanges: &'a [Exchange],
    pub steps: Vec<Step<'a>>,
}

/// One statement.
pub struct Step<'a> {
    pub exchange: &'a Exchange,
    pub words: Words,
    pub footprint: Footprint,
}

impl Step<'_> {
    /// Whether it writes, locks or commits, which a transaction that has made a stale read may not.
    pub fn has_an_effect(&self) -> bool {
        self.footprint.access > Access::Read || self.words.starts_with(&["commit"])
    }
}

impl Exchange {
    pub(super) fn span(&self) -> Span {
        self.sent..=self.ended
    }

    pub(super) fn failure(&self) -> Option<&Failure> {
        self.answer.as_ref()?.failure.as_ref()
    }

    fn statements(&self) -> impl Iterator<Item = Words> {
        self.sql.split(';').map(Words::of)
    }

    fn successes(&self) -> impl Iterator<Item = Words> {
        let succeeded = self.answer.as_ref().map_or(0, |it| it.succeeded);
        self.statements().take(succeeded)
    }
}

pub fn attempts(conversations: &[Conversation]) -> Vec<Attempt<'_>> {
    let mut linked = Linked::default();
    let exchanges = conversations.iter().flat_map(|it| &it.exchanges);
    (exchanges.clone().filter(|it| it.sql.contains("LANGUAGE")))
        .for_each(|it| linked.learn_routines(&Words::of(&it.sql)));
    (exchanges.flat_map(Exchange::statements)).for_each(|it| linked.learn(&it));
    // A session's advisory lock is held beyond the commit, until it is unlocked.
    let belong_together = |one: &Exchange, next: &Exchange| {
        one.answer.as_ref().is_some_and(|it| it.leaves_block_open)
            || next.sql.contains("pg_advisory_unlock")
    };
    let mut attempts = Vec::new();
    for conversation in conversations {
        let mut place = 0;
        for exchanges in conversation.exchanges.chunk_by(belong_together) {
            let steps = exchanges.iter().flat_map(|it| steps(it, &linked));
            attempts.push(Attempt {
                conversation,
                earlier: &conversation.exchanges[..place],
                exchanges,
                steps: steps.collect(),
            });
            place += exchanges.len();
        }
    }
    attempts
}

fn steps<'a>(exchange: &'a Exchange, linked: &Linked) -> impl Iterator<Item = Step<'a>> {
    let step = move |words| Step {
        exchange,
        footprint: linked.footprint(&words),
        words,
    };
    exchange.statements().map(step)
}

impl<'a> Attempt<'a> {
    pub fn began(&self) -> Duration {
        self.exchanges[0].sent
    }

    pub fn ended(&self) -> Duration {
        self.exchanges[self.exchanges.len() - 1].ended
    }

    pub fn level(&self) -> Level {
        let sets = self
            .earlier
            .iter()
            .rev()
            .filter(|it| it.sql.starts_with("SET default_transaction_isolation"));
        let default = sets
            .flat_map(Exchange::successes)
            .next()
            .filter(|_| !self.steps.iter().any(|it| it.words.has("isolation")));
        let has =
            |word| (self.steps.iter().map(|it| &it.words).chain(&default)).any(|it| it.has(word));
        match (has("serializable"), has("committed")) {
            (true, _) => Level::Serializable,
            (_, true) => Level::ReadCommitted,
            _ if has("repeatable") => Level::RepeatableRead,
            _ => Level::Unnamed,
        }
    }

    pub fn imports_its_snapshot(&self) -> bool {
        let import = ["set", "transaction", "snapshot"];
        self.steps.iter().any(|it| it.words.starts_with(&import))
    }

    /// Whether a statement that was sent before `exchange` may have taken its snapshot.
    pub fn has_snapshot_before(&self, exchange: &Exchange) -> bool {
        let is_control = |it: &Step<'_>| {
            (["begin", "set", "savepoint"].iter()).any(|word| it.words.starts_with(&[word]))
        };
        let mut earlier = (self.steps.iter()).take_while(|it| !std::ptr::eq(it.exchange, exchange));
        earlier.any(|it| !is_control(it))
    }

    /// The exchange that asked for its commit, unless the client heard that this failed.
    pub fn commit(&self) -> Option<&'a Exchange> {
        let find = |word| self.steps.iter().find(|it| it.words.starts_with(&[word]));
        let exchange = match find("begin") {
            Some(_) => find("commit")?.exchange,
            None => &self.exchanges[0],
        };
        let state = exchange.failure().and_then(Failure::state);
        matches!(state, None | Some(super::OUTCOME_UNKNOWN)).then_some(exchange)
    }

    /// Whether its client heard that all of it had committed.
    pub fn has_certainly_committed(&self) -> bool {
        let is_undone = |it: &Step<'_>| it.words.starts_with(&["rollback"]);
        self.commit().is_some() && !self.was_left_running() && !self.steps.iter().any(is_undone)
    }

    /// Whether the server may have gone on with it after the client had stopped listening.
    pub fn was_left_running(&self) -> bool {
        let is_unsettled = |it: &Exchange| match (&it.answer, it.failure()) {
            (None, _) => it.sent < it.ended,
            (_, Some(failure)) => matches!(failure.state(), None | Some(super::OUTCOME_UNKNOWN)),
            _ => false,
        };
        self.exchanges.iter().any(is_unsettled)
    }

    /// The statements that had been sent by `moment`.
    pub fn steps_by(&self, moment: Duration) -> impl Iterator<Item = &Step<'a>> + Clone {
        let steps = self.steps.iter();
        steps.take_while(move |it| it.exchange.sent < moment)
    }

    /// Whether `step` may wait for a row, or make others wait for it.
    pub fn locks(&self, step: &Step<'_>) -> bool {
        step.footprint.access > Access::Read || self.level() == Level::Serializable
    }

    /// The timeout called `setting` that was in force when `failed` failed.
    pub fn timeout(&self, setting: &str, failed: &Exchange) -> Option<Duration> {
        let session = self.earlier.iter().flat_map(Exchange::successes);
        // A failure takes back what its exchange had set.
        let counts = |it: &&Exchange| it.failure().is_none() || std::ptr::eq(*it, failed);
        let own = self.exchanges.iter().filter(|it| it.sent <= failed.sent);
        let sets = (session.filter(|it| !it.has("local")))
            .chain(own.filter(counts).flat_map(Exchange::successes));
        let milliseconds = sets.filter_map(|it| it.sets(setting)).last()?;
        (milliseconds > 0).then(|| Duration::from_millis(milliseconds))
    }
}

impl fmt::Display for Attempt<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "on coordinator-{}:", self.conversation.coordinator + 1)?;
        for exchange in self.exchanges {
            let (span, sql) = (exchange.span(), &exchange.sql);
            write!(f, "\n  {span:?} {sql:.400}")?;
            match (&exchange.answer, exchange.failure()) {
                (None, _) => write!(f, " -> hung up")?,
                (_, Some(failure)) => write!(f, " -> {failure}")?,
                _ => {}
            }
        }
        Ok(())
    }
}
