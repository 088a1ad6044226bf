//! Keeps a shard to one history of the oracles' log.
//!
//! Two oracles that are put back from old disks go on without some decisions, if all who know better are
//! down or cut off. A shard that has finished such a commit would show half of it to their snapshots.
//! So a shard *meets* each primary before it serves that primary's timestamps or acts on its decisions:
//! it checks that the primary's log has the last one that it met, and its position, and logs the new one.
//! If the check fails, the node restarts and stays out of service.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use base::{ClusterVersion, Signal, Term, TxnId};
use oracle::{Continuation, Position, PrimaryId, Reliance, Succession, Unavailable};
use protocol::{Meet, Refusal};
use tokio::sync::Mutex;

use super::Leader;
use crate::machine::{Command, Met, Replicated};

pub struct Continuity {
    /// The last position of the oracle's log that this leader has proposed, or inherited.
    position: Cell<Option<Position>>,
    /// The last that is committed.
    met: Cell<Option<Met>>,
    /// These were in doubt as it met that. A finish that names one may be from a history that is lost.
    straddling: RefCell<BTreeSet<TxnId>>,
    is_inherited: Cell<bool>,
    meeting: Mutex<()>,
    has_met_another: Signal,
}

impl Continuity {
    pub fn of(state: &Replicated) -> Self {
        Self {
            position: state.oracle_position.into(),
            met: state.met.into(),
            straddling: state.straddling.clone().into(),
            is_inherited: state.has_inherited_meeting.into(),
            meeting: Mutex::default(),
            has_met_another: Signal::default(),
        }
    }

    fn reliance(&self) -> Reliance {
        Reliance {
            position: self.position.get(),
            primary: (self.met.get()).and_then(|it| it.relied_on(self.position.get())),
            ..Reliance::default()
        }
    }

    fn has_met(&self, primary: PrimaryId) -> bool {
        self.met.get().is_some_and(|it| it.primary == primary)
    }

    /// That of the primary which it has met.
    fn term(&self) -> Term {
        self.met.get().map_or(Term(0), |it| it.term)
    }
}

pub async fn meet(leader: Rc<Leader>, Meet { primary, address }: Meet) -> Result<(), Refusal> {
    if leader.node.oracle.issuer() < Some(primary) {
        leader.node.oracle.ask_first(&address);
    }
    let is_met = |it: &Continuity| it.has_met(primary);
    leader.meet_unless(is_met).await
}

impl Leader {
    /// Proposes that what is logged next rests on the oracle's log as far as `position`, if that is news.
    pub fn log_oracle_position(&self, position: Position) {
        if self.continuity.position.get() < Some(position)
            && !base::planted!("finish-without-a-position")
        {
            self.continuity.position.set(Some(position));
            drop(self.log(&Command::Heard(position)));
        }
    }

    pub fn proposed_oracle_position(&self) -> Option<Position> {
        self.continuity.position.get()
    }

    /// Whether a coordinator's word will do for how `txn` was `recorded`.
    pub fn trusts_finish(&self, txn: TxnId, recorded: Position) -> bool {
        let straddles = self.continuity.straddling.borrow().contains(&txn);
        self.continuity.term() == recorded.term && !straddles
            || base::planted!("finish-for-a-primary-unmet")
    }

    /// The next request brings that about, and so do the rounds that settle what is in doubt.
    pub async fn await_meeting(&self, term: Term) {
        let own = &self.continuity;
        own.has_met_another.wait_until(|| own.term() >= term).await;
    }

    /// The oracle's answer to `question`, from a primary that the shard had met before it asked, and how
    /// far that one's log must reach.
    pub async fn ask_a_known_primary<T>(
        &self,
        question: impl AsyncFn() -> Result<T, Unavailable>,
    ) -> Result<(T, Position), Unavailable> {
        let (own, oracle) = (&self.continuity, &self.node.oracle);
        loop {
            let met = own.met.get();
            let answer = question().await?;
            let (position, issuer) = (oracle.position(), oracle.issuer());
            let is_met = |it: &Continuity| {
                it.term() == position.term && issuer.is_none_or(|id| it.has_met(id))
            };
            if !is_met(own) {
                (Box::pin(self.meet_unless(is_met)).await).or(Err(Unavailable))?;
            }
            if own.met.get() == met {
                // A meeting takes back a position that the oracles have lost.
                let is_kept = position <= oracle.position();
                return is_kept.then_some((answer, position)).ok_or(Unavailable);
            }
        }
    }

    async fn meet_unless(&self, is_met: impl Fn(&Continuity) -> bool) -> Result<(), Refusal> {
        let own = &self.continuity;
        let _alone = own.meeting.lock().await;
        // A node that starts looks for the last meeting among the log's commands.
        if let (true, Some(met)) = (own.is_inherited.take(), own.met.get()) {
            drop(self.log(&Command::Met(met.into())));
        }
        // A forced recovery knows that decisions are lost, and is taking every shard back.
        let is_recovering = || self.node.bulletin.is_fenced();
        if is_met(own) || is_recovering() {
            return Ok(());
        }
        let continuation = self.continuation().await?;
        if is_recovering() {
            return Ok(());
        }
        let Some(Continuation { primary, recorded }) = continuation else {
            return self.leave_service().await;
        };
        let (term, earlier) = (recorded.oracle.term, own.reliance().primary);
        let mut line = own.met.get().into_iter().flat_map(Met::line);
        let met = Met {
            primary,
            term,
            earlier,
            predecessors: std::array::from_fn(|_| line.next()),
        };
        if !own.has_met(primary) {
            self.log_successions(&recorded.successions);
            (own.straddling).replace(self.in_doubt().into_iter().map(|it| it.0).collect());
            self.log(&Command::Met(met.into())).await?;
            own.met.set(Some(met));
            own.has_met_another.notify();
        }
        Ok(())
    }

    /// With these the shard can [speak for](crate::History) the oracles' log, if that is lost.
    fn log_successions(&self, successions: &[Succession]) {
        if self.node.router.cluster_version() >= ClusterVersion::V8
            && !base::planted!("leave-successions-out-of-the-shards")
        {
            drop((self.leadership).submit_value(&(Command::Successions, successions)));
        }
    }

    async fn continuation(&self) -> Result<Option<Continuation>, Refusal> {
        loop {
            let before = [self.continuity.reliance()];
            let asked = self.node.oracle.continuation(&before);
            let continuation = asked.await.or(Err(Refusal::AskAgain))?;
            // An earlier primary's decisions may have been finished meanwhile.
            let now = self.continuity.reliance();
            if now.primary == before[0].primary {
                return Ok(continuation.filter(|Continuation { recorded, .. }| {
                    let is_earlier = now
                        .position
                        .is_some_and(|it| it.term < recorded.oracle.term);
                    !(is_earlier && recorded.has_lost(now))
                }));
            }
        }
    }

    async fn leave_service(&self) -> Result<(), Refusal> {
        // Once this is committed, so is the evidence by which the node will refuse to start.
        if let Some(met) = self.continuity.met.get() {
            self.log(&Command::Met(met.into())).await?;
        }
        tracing::error!(
            shard = self.shard.0,
            "restarting, since the oracles have lost history that this shard has acted on"
        );
        self.node.host.restart()
    }
}
