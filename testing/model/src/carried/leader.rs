//! What a leader does unasked: it finishes transactions, folds additions, and logs its bounds.

use super::oracle::Record;
use super::state::{Carrying, Effect, Entry, Holder, Place, Stage, State, Time};
use super::{Fault, Scenario};

impl State {
    pub fn stop_carrying(&mut self, shard: usize) -> Option<()> {
        self.left.stops = self.left.stops.checked_sub(1)?;
        let leader = &mut self.shards[shard].leader;
        let is_idle = !leader.holders.iter().flatten().any(|it| it.was_marked);
        let is_reported = !self.oracle.committed.holds(leader.tenure.slots);
        (leader.carrying == Carrying::On && is_idle && is_reported).then_some(())?;
        leader.carrying = Carrying::Off;
        self.propose(Place::LeaderOf(shard), Entry::MayCarry(false));
        Some(())
    }

    pub fn end_lease(&mut self) -> Option<()> {
        self.deposed
            .as_mut()?
            .lease_end
            .get_or_insert(self.oracle.now);
        Some(())
    }
}

impl Scenario {
    /// The leader hears the outcome, from the coordinator or the oracle.
    pub(super) fn finish_if_ended(&self, state: &mut State, txn: usize, at: Place) -> Option<()> {
        let leader = state.leader(at);
        let holder = leader.holders[txn].filter(|_| leader.carrying != Carrying::Behind)?;
        let committed = match state.txns[txn].has_aborted_alone {
            true => None,
            false => Self::outcome(state, holder, at)?,
        };
        self.finish(state, txn, at, committed);
        Some(())
    }

    /// What the oracle says of a holder: its commit's timestamp, or `None` for an abort. A leader takes a
    /// forgotten ticket for aborted once it has confirmed that it still leads.
    pub(super) fn outcome(state: &State, holder: Holder, at: Place) -> Option<Option<Time>> {
        let ticket = holder.ticket_in_doubt()?;
        if state.oracle.has_forgotten {
            return (at != Place::Deposed).then_some(None);
        }
        Some(match state.oracle.committed.record(ticket)? {
            Record::Committed(at) => Some(at),
            Record::Aborted => None,
        })
    }

    /// Proposes the end of a transaction, after its rows if those were only marked, and frees its locks.
    pub(super) fn finish(&self, state: &mut State, txn: usize, at: Place, committed: Option<Time>) {
        let holder = state.leader_mut(at).holders[txn]
            .take()
            .expect("it holds locks");
        let may_be_carried = match self.has(Fault::ForgetAMarkThatFellBack) {
            true => holder.is_marked(),
            false => holder.was_marked,
        };
        if let Some(committed) = committed.filter(|_| may_be_carried) {
            self.log_carried(state, at, holder, committed);
        }
        if state.leader(at).view.prepared[txn].is_some() {
            state.propose(at, Entry::Finish(txn as u8, committed));
        }
    }

    /// A mark's additions are parts, as in a prepare. Its plain writes are in the command that names the commit.
    fn log_carried(&self, state: &mut State, at: Place, holder: Holder, committed: Time) {
        let Stage::Marked(ticket) = holder.stage else {
            return state.propose(at, Entry::Carried(committed, Default::default()));
        };
        if self.has(Fault::NameACommitAheadOfItsRows) {
            state.propose(at, Entry::Carried(committed, Default::default()));
        }
        let additions = holder.effects.map(|it| it.filter(|it| *it == Effect::Add));
        if additions.iter().any(Option::is_some) {
            state.propose(at, Entry::Prepare(ticket, additions));
        }
        let writes = holder.effects.map(|it| match it? {
            Effect::Replace(value) => Some(value),
            Effect::Add => None,
        });
        state.propose(at, Entry::Carried(committed, writes));
    }

    /// Takes the locks of a running transaction that has made no promise here.
    pub(super) fn evict(&self, state: &mut State, txn: usize, shard: usize) -> Option<()> {
        let may_evict = |it: &mut Holder| {
            it.stage == Stage::Writing || it.is_marked() && self.has(Fault::EvictAMarkUnasked)
        };
        // A split may have left a committed transaction's name, and none of its rows, in one half.
        let has_committed = state.oracle.committed.commits_of(txn).next().is_some();
        (self.sweeps || state.txns[txn].has_given_up || has_committed).then_some(())?;
        state.shards[shard].leader.holders[txn]
            .take_if(may_evict)
            .map(drop)
    }

    /// Lets readers pass a slow transaction's rows again, once its ticket is aborted. It keeps its locks.
    pub(super) fn lift(&self, state: &mut State, txn: usize, shard: usize) -> Option<()> {
        let leader = &mut state.shards[shard].leader;
        (self.sweeps && leader.carrying != Carrying::Behind).then_some(())?;
        let holder = leader.holders[txn].as_mut().filter(|it| it.is_marked())?;
        let is_aborted =
            state.oracle.committed.record(holder.ticket_in_doubt()?) == Some(Record::Aborted);
        (is_aborted || self.has(Fault::LiftAMarkUnasked)).then_some(())?;
        (holder.stage, holder.was_marked) = (Stage::Writing, false);
        Some(())
    }

    /// An addition that is in doubt may have committed below those that have finished.
    pub(super) fn fold(&self, state: &mut State, row: usize, shard: usize) -> Option<()> {
        let leader = &state.shards[shard].leader;
        let holds_back = |it: &Holder| {
            let is_overlooked = it.is_marked() && self.has(Fault::FoldPastAMark);
            it.effects[row] == Some(Effect::Add) && it.ticket_in_doubt().is_some() && !is_overlooked
        };
        let may_fold = leader.view.has_unfolded(row)
            && (leader.carrying != Carrying::Behind || self.has(Fault::FoldWhileBehind))
            && !leader.holders.iter().flatten().any(holds_back);
        may_fold.then(|| state.propose(Place::LeaderOf(shard), Entry::Fold(row as u8)))
    }

    /// The present is resolved once the oracle has no commit of anything that is in doubt here.
    pub(super) fn resolve(&self, state: &mut State, shard: usize) -> Option<()> {
        let (now, oracle) = (state.oracle.now, state.oracle.appended());
        let me = &mut state.shards[shard];
        let has_committed = |it: &Holder| {
            let record = it
                .ticket_in_doubt()
                .and_then(|ticket| oracle.record(ticket));
            let is_overlooked = it.is_marked() && self.has(Fault::ResolvePastAMark);
            matches!(record, Some(Record::Committed(_))) && !is_overlooked
        };
        let may_resolve = me.leader.view.resolved < now
            && (me.leader.carrying != Carrying::Behind || self.has(Fault::ResolveWhileBehind))
            && !me.leader.holders.iter().flatten().any(has_committed);
        may_resolve.then_some(())?;
        me.leader.view.apply(Entry::Resolve(now));
        let place = if self.has(Fault::ResolveAheadOfTheQueue) {
            0
        } else {
            me.queue.len()
        };
        me.queue.insert(place, Entry::Resolve(now));
        Some(())
    }

    pub(super) fn cut_off(&self, state: &mut State, shard: usize) -> Option<()> {
        let leader = &state.shards[shard].leader;
        let has_marks = leader.holders.iter().flatten().any(|it| it.is_marked());
        let may_cut_off = self.forgets
            && !leader.view.is_cut_off
            && leader.carrying != Carrying::Behind
            && (!has_marks || self.has(Fault::CutOffPastAMark));
        may_cut_off.then(|| state.propose(Place::LeaderOf(shard), Entry::CutOff))
    }

    pub(super) fn start_carrying(&self, state: &mut State, shard: usize) -> Option<()> {
        let is_wanted = (0..self.scripts.len()).any(|it| !state.txns[it].has_written_all);
        let carrying = &mut state.shards[shard].leader.carrying;
        (*carrying == Carrying::Off && is_wanted).then_some(())?;
        *carrying = Carrying::Starting;
        if !self.has(Fault::CarryOffTheRecord) {
            state.propose(Place::LeaderOf(shard), Entry::MayCarry(true));
        }
        Some(())
    }
}
