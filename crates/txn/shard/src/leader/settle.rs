//! A leader learns from the oracle how its prepared transactions have ended, when no coordinator has
//! told it.

use std::rc::Rc;

use base::{Timestamp, TxnId};
use futures_util::future::join_all;
use oracle::{Answer, Position, Ticket, Unavailable};
use protocol::{Finish, Outcome};

use super::Leader;
use crate::locks::participant::{Participant, Stage};
use crate::verbs::{self, Finishing};

/// Why a leader cannot say that it has every commit up to some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsettled {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    /// This leader has been deposed, or its copy of the shard is behind.
    #[error("the oracle has forgotten a transaction that is prepared here")]
    Forgotten,
    /// The oracle may then lack decisions, so no answer of its own is acted on.
    #[error("a forced recovery has raised its fence")]
    Fenced,
    #[error("a transaction has committed, and could not be finished here")]
    Unfinished,
}

impl Participant {
    /// Its ticket, if it is marked or has begun to prepare, and its outcome is not known here.
    fn ticket_in_doubt(&self) -> Option<Ticket> {
        match self.stage() {
            Stage::Preparing { ticket }
            | Stage::Prepared { ticket }
            | Stage::Marked { ticket }
            | Stage::Carried { ticket } => Some(ticket),
            Stage::Writing | Stage::Failed(_) | Stage::Finishing { .. } | Stage::Gone(_) => None,
        }
    }
}

impl Leader {
    /// The transactions that are marked or have begun to prepare here, and whose outcomes are not known here.
    pub fn in_doubt(&self) -> Vec<(TxnId, Ticket)> {
        let locks = self.locks.borrow();
        let in_doubt =
            (locks.participants()).filter_map(|it| Some((it.txn, it.ticket_in_doubt()?)));
        in_doubt.collect()
    }

    /// If `finish` cannot be [trusted](Self::trusts_finish), begins to ask the oracle instead.
    pub fn refers_to_the_oracle(self: &Rc<Self>, finish: Finish) -> bool {
        let Finish { txn, recorded, .. } = finish;
        let Some(recorded) = recorded.filter(|it| !self.trusts_finish(txn, *it)) else {
            return false;
        };
        let ticket = move |leader: &Self| {
            let ticket = leader.locks.borrow().participant(txn)?.ticket_in_doubt();
            ticket.filter(|it| finish.concerns(*it))
        };
        let leader = self.clone();
        let settle = async move {
            leader.await_meeting(recorded.term).await;
            if let Some(ticket) = ticket(&leader) {
                leader.settle_abandoned(txn, ticket).await;
            }
        };
        ticket(self).map(|_| self.spawn(settle)).is_some()
    }

    /// Asks the oracle for an abort, which loses to a commit already there, and applies the answer.
    pub async fn settle_abandoned(self: Rc<Self>, txn: TxnId, ticket: Ticket) {
        let question = async || self.node.oracle.abort(ticket).await;
        let answer = self.ask_a_known_primary(question).await;
        let recorded = answer.map_or(Position::ORIGIN, |(_, recorded)| recorded);
        let outcome = match answer.map(|(outcome, _)| outcome) {
            _ if base::planted!("abort-without-the-oracle") => Outcome::Aborted,
            Ok(oracle::Outcome::Committed(at)) => Outcome::Committed(at),
            Ok(oracle::Outcome::Aborted | oracle::Outcome::Invalidated) => Outcome::Aborted,
            Ok(oracle::Outcome::Forgotten)
                if base::planted!("abort-the-forgotten-unconfirmed")
                    || self.leadership.confirm().await.is_ok()
                        && self.may_abort_forgotten(txn, ticket) =>
            {
                Outcome::Aborted
            }
            Ok(oracle::Outcome::Forgotten) | Err(Unavailable) => return,
        };
        if outcome == Outcome::Aborted {
            base::rare!("shard: an abandoned prepare is aborted");
        } else {
            base::rare!("shard: an abandoned prepare turns out committed");
        }
        if let Some(finishing) = self.finish_as_recorded((txn, ticket), outcome, recorded) {
            finishing.conclude(&self).await;
        }
    }

    /// Returns once every commit at or below `through`, which must have been issued, is proposed to
    /// this shard's log. It is a read at that time, so it waits for no undecided transaction.
    pub async fn settle_through(self: &Rc<Self>, through: Timestamp) -> Result<(), Unsettled> {
        self.migration.await_end().await;
        self.lease_for(through).await;
        let finishing = self.finish_the_committed(self.in_doubt(), through).await?;
        self.leadership.flush();
        join_all(finishing.into_iter().map(|it| it.conclude(self))).await;
        self.fold_through(through).await;
        Ok(())
    }

    /// Proposes the commits of all of these that are at or below `through`, which must have been issued.
    /// After `Ok`, any of them that is still in doubt here commits later than that, if at all.
    pub(super) async fn finish_the_committed(
        self: &Rc<Self>,
        in_doubt: Vec<(TxnId, Ticket)>,
        through: Timestamp,
    ) -> Result<Vec<Finishing>, Unsettled> {
        let in_doubt = in_doubt.into_iter();
        let (txns, tickets): (Vec<_>, Vec<_>) = in_doubt.filter(|(_, it)| it.0 < through).unzip();
        let mut finishes = Vec::new();
        let question = async || self.ask(&tickets, through).await;
        let (answers, recorded) = self.ask_a_known_primary(question).await?;
        let passes_over = base::planted!("settle-behind-the-fence");
        if self.node.bulletin.is_fenced() && !passes_over {
            base::rare!("shard: a fence stops a round of settling");
            return Err(Unsettled::Fenced);
        }
        for ((txn, &ticket), answer) in txns.into_iter().zip(&tickets).zip(answers) {
            let outcome = match answer {
                Answer::Committed(at) => Outcome::Committed(at),
                Answer::Aborted if base::planted!("resolve-an-abort") => Outcome::Aborted,
                // A rival may have had it aborted as it prepared. Its coordinator must hear that from
                // the oracle, and would take a refused prepare for a node's failure.
                Answer::Aborted => continue,
                Answer::Forgotten if self.is_in_doubt((txn, ticket)) => {
                    return Err(Unsettled::Forgotten);
                }
                Answer::Forgotten | Answer::NotBySnapshot => continue,
            };
            finishes.push(((txn, ticket), outcome));
        }
        // A finish leaves nothing to wait for if it has nothing to log.
        let finish = |&(whose, outcome)| self.finish_as_recorded(whose, outcome, recorded);
        let finishing = Vec::from_iter(finishes.iter().filter_map(finish));
        if finishes.iter().any(|(whose, _)| self.is_in_doubt(*whose)) && !passes_over {
            self.conclude_later(finishing);
            return Err(Unsettled::Unfinished);
        }
        Ok(finishing)
    }

    fn is_in_doubt(&self, (txn, ticket): (TxnId, Ticket)) -> bool {
        let locks = self.locks.borrow();
        locks.participant(txn).and_then(|it| it.ticket_in_doubt()) == Some(ticket)
    }

    /// Sees to the rest of these finishes, which nobody waits for.
    pub(super) fn conclude_later(self: &Rc<Self>, finishing: Vec<Finishing>) {
        let leader = self.clone();
        self.spawn(async move {
            for finishing in finishing {
                finishing.conclude(&leader).await;
            }
        });
    }

    /// Asks the oracle about `tickets`, if there are any.
    pub async fn ask(&self, tickets: &[Ticket], at: Timestamp) -> Result<Vec<Answer>, Unavailable> {
        match tickets {
            [] => Ok(Vec::new()),
            _ => self.node.oracle.ask(tickets, at).await,
        }
    }

    fn finish_as_recorded(
        self: &Rc<Self>,
        (txn, ticket): (TxnId, Ticket),
        outcome: Outcome,
        recorded: Position,
    ) -> Option<Finishing> {
        // Behind a fence the oracle may lack decisions, and what is prepared here is evidence of that.
        if self.node.bulletin.is_fenced() {
            return None;
        }
        let finish = Finish {
            txn,
            ticket: Some(ticket),
            outcome,
            recorded: Some(recorded),
        };
        verbs::finish(self, finish)
    }
}
