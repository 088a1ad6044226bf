//! Performs the actions of the [commit machine](commit_machine), for every kind of transaction.
//!
//! The kinds differ only in how they get their promises, and in what they must validate:
//!
//! | kind | gets its promises by | validates |
//! |---|---|---|
//! | [a statement at a time](crate::commit) | the [answers to its writes](crate::marks), or a `Prepare` to each shard at which it has locks | its plans, and its watches |
//! | [a write set](crate::blind), alone, in a batch or in a wave | one `Fused` request to each shard | its turn, if it is in a wave |
//! | a proxy | either | nothing, since it never commits |
//!
//! Each feeds its promises to its machine, and hands this the action that follows.

use std::time::Duration;

use base::{ClusterVersion, SlotRange};
use commit_machine::{Action, Commit, Doubt, Ending, Event, Premises, Promise};
use futures_util::future::try_join_all;
use oracle::{Unavailable, Verdict};
use protocol::{Finish, Prepare, Progress, Refusal, Router};

use crate::scatter::tell_all;

/// How long a transaction that awaits the oracle is kept alive. It may be only this coordinator that
/// cannot reach the oracle, so its shards must then be let ask by themselves, and free its rows.
pub const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_millis(400);

/// Whatever keeps a [`Commit`], and knows the transaction behind it.
pub trait CommitOwner {
    fn with_commit<T>(&mut self, work: impl FnOnce(&mut Commit) -> T) -> T;

    /// Performs [`Action::Prepare`], and returns the action that follows. `None` gives the transaction up.
    async fn prepare_after_all(&mut self) -> Option<Action> {
        None
    }

    /// Answers [`Action::Validate`]. `None` gives the transaction up.
    async fn validate(&mut self, _: Doubt) -> Option<Premises> {
        None
    }

    /// Waits for the oracle's answer, and meanwhile sees to [`KEEP_ALIVE_TIMEOUT`].
    async fn await_oracle(&self, answer: impl Future<Output = Event>) -> Event {
        answer.await
    }
}

/// For a proxy that no keep-alive names.
impl CommitOwner for Commit {
    fn with_commit<T>(&mut self, work: impl FnOnce(&mut Commit) -> T) -> T {
        work(self)
    }
}

/// Performs `action` and all that follow it, up to the end. The owner must then [`tell_shards`].
pub async fn drive(
    oracle: &oracle::Client,
    owner: &mut impl CommitOwner,
    mut action: Action,
) -> Ending {
    loop {
        let event = match action {
            Action::Validate(doubt) => {
                (owner.validate(doubt).await).map_or(Event::GaveUp, Event::Validated)
            }
            Action::Prepare => match Box::pin(owner.prepare_after_all()).await {
                Some(next) => {
                    action = next;
                    continue;
                }
                None => Event::GaveUp,
            },
            Action::AskToCommit => {
                let answer = owner.with_commit(|commit| ask_to_commit(oracle, commit));
                owner.await_oracle(answer).await
            }
            Action::AskToAbort => {
                let outcome = oracle.abort(owner.with_commit(|commit| commit.ticket()));
                let answer = async { event_of(oracle, outcome.await.map(Verdict::Decided)) };
                owner.await_oracle(answer).await
            }
            Action::Finish(ending) => return ending,
            Action::Wait | Action::Lend => unreachable!("its owner performs {action:?}"),
        };
        action = owner.with_commit(|commit| commit.step(event));
    }
}

/// Has the shards of all that is `written` log the writes, and returns the action that follows.
pub async fn prepare(
    router: &Router,
    owner: &mut impl CommitOwner,
    written: impl Iterator<Item = (SlotRange, Progress)> + Clone,
) -> Result<Action, Refusal> {
    let (txn, ticket) = owner.with_commit(|commit| (commit.txn(), commit.ticket()));
    let slots = written.clone().map(|(slots, _)| slots);
    let mut action = owner.with_commit(|commit| commit.await_promises(slots));
    let prepares = written.map(|(slots, progress)| {
        let prepare = Prepare {
            txn,
            ticket,
            progress,
        };
        tell_all(router, slots, prepare)
    });
    for (slots, prepared) in try_join_all(prepares).await?.into_iter().flatten() {
        let promised = Event::Promised(slots, Promise::Logged(prepared));
        action = owner.with_commit(|commit| commit.step(promised));
    }
    Ok(action)
}

/// Performs [`Action::AskToCommit`] at once, whether or not the future is polled. So the commits of
/// one turn can share a request, and one task can await all of their answers.
pub fn ask_to_commit(
    oracle: &oracle::Client,
    commit: &Commit,
) -> impl Future<Output = Event> + use<> {
    let (verdict, oracle) = (oracle.decide_borrowed(commit.decision()), oracle.clone());
    async move { event_of(&oracle, verdict.await) }
}

fn event_of(oracle: &oracle::Client, answer: Result<Verdict, Unavailable>) -> Event {
    match answer {
        Ok(verdict) => Event::Answered(verdict, oracle.position()),
        Err(Unavailable) => Event::Unanswered,
    }
}

/// Sends `finish`, if there is one, to the shards that hold `enlisted`. Nobody waits for it to arrive.
pub fn tell_shards(
    router: &Router,
    finish: Option<Finish>,
    enlisted: impl IntoIterator<Item = SlotRange>,
) {
    let Some(mut finish) = finish else {
        return;
    };
    finish
        .ticket
        .take_if(|_| router.cluster_version() < ClusterVersion::V8);
    for route in enlisted.into_iter().flat_map(|slots| router.routes(slots)) {
        router.send_finish(route, finish);
    }
}
