//! A coordinator's steps, with what the leaders do as they answer it.

use super::state::unit;
use super::state::{
    Carrying, Effect, Entry, Holder, Leader, Place, Promise, Request, Stage, State, TXNS,
};
use super::{Fault, Scenario, Write};

impl Write {
    pub fn row(self) -> usize {
        match self {
            Self::Replace(row) | Self::Add(row) => row,
        }
    }
}

impl Leader {
    /// Locks the row and works out its change. A row is free again once its holder's finish is proposed.
    fn change(&mut self, txn: usize, write: Write) -> Option<&mut Holder> {
        let row = write.row();
        let mut others = (0..TXNS)
            .filter(|it| *it != txn)
            .filter_map(|it| self.holders[it]?.effects[row]);
        let effect = match write {
            Write::Add(_) => others.all(|it| it == Effect::Add).then_some(Effect::Add)?,
            Write::Replace(_) => {
                (others.next().is_none() && !self.view.has_unfolded(row)).then_some(())?;
                Effect::Replace(self.view.latest(row).wrapping_add(unit(txn)))
            }
        };
        let holder = self.holders[txn].get_or_insert(Holder {
            stage: Stage::Writing,
            effects: Default::default(),
            was_marked: false,
        });
        holder.effects[row] = Some(effect);
        Some(holder)
    }
}

impl State {
    fn awaits_a_promise(&self, txn: usize, shard: usize) -> bool {
        let (me, holder) = (self.txns[txn], self.shards[shard].leader.holders[txn]);
        let mut rows = holder.iter().flat_map(|it| it.effects).zip(me.promises);
        me.has_written_all
            && !me.has_given_up
            && rows.any(|(effect, promise)| effect.is_some() && promise.is_none())
    }
}

impl Scenario {
    fn may_lock(&self, leader: &Leader) -> bool {
        leader.carrying != Carrying::Behind || self.has(Fault::LockWhileBehind)
    }

    /// A shard logs a prepare, which it has been asked for if one of its rows has no promise.
    pub(super) fn prepare(&self, state: &mut State, txn: usize, shard: usize) -> Option<()> {
        let (at, ticket) = (Place::LeaderOf(shard), state.ticket(txn));
        state.awaits_a_promise(txn, shard).then_some(())?;
        let leader = state.leader_mut(at);
        let may_prepare = self.may_lock(leader) && !leader.view.is_cut_off;
        let holder = leader.holders[txn].as_mut().filter(|_| may_prepare)?;
        (holder.stage == Stage::Writing || holder.is_marked()).then_some(())?;
        holder.stage = Stage::Prepared(ticket);
        let effects = holder.effects;
        state.propose(at, Entry::Prepare(ticket, effects));
        Some(())
    }

    pub(super) fn acknowledge(&self, state: &mut State, txn: usize, shard: usize) -> Option<()> {
        let (log, leader) = (state.shards[shard].log, state.shards[shard].leader);
        let holder = leader.holders[txn]?;
        let is_logged =
            holder.stage == Stage::Prepared(state.ticket(txn)) && log.prepared[txn].is_some();
        let may_answer =
            self.may_lock(&leader) && state.has_outlasted_earlier_leases(Place::LeaderOf(shard));
        (is_logged && may_answer && state.awaits_a_promise(txn, shard)).then_some(())?;
        for (promise, effect) in state.txns[txn].promises.iter_mut().zip(holder.effects) {
            *promise = effect.map(|_| Promise::Logged).or(*promise);
        }
        Some(())
    }

    /// A leader that has lost the transaction's earlier writes refuses. Its answer replaces the promises
    /// of all those, and a mark covers them all.
    pub(super) fn write(
        &self,
        state: &mut State,
        txn: usize,
        at: Place,
        marks: bool,
    ) -> Option<()> {
        let (me, ticket) = (state.txns[txn], state.ticket(txn));
        let (earlier, rest) = self.scripts[txn].split_at(me.written.into());
        let write = *rest.first().filter(|_| !me.has_given_up)?;
        let has_outlasted =
            state.has_outlasted_earlier_leases(at) || self.has(Fault::MarkWithinAnEarlierLease);
        let leader = state.leader_mut(at);
        let (tenure, slots) = (leader.tenure, leader.tenure.slots);
        let may_mark = leader.carrying == Carrying::On
            && !leader.view.is_cut_off
            && has_outlasted
            && !ticket.is_second;
        let is_kept = |row: usize| leader.holders[txn].is_some_and(|it| it.effects[row].is_some());
        let is_possible = slots.0[write.row()]
            && self.may_lock(leader)
            && earlier
                .iter()
                .all(|it| !slots.0[it.row()] || is_kept(it.row()))
            && (marks == may_mark || !marks && self.mixes_promises);
        let holder = leader.change(txn, write).filter(|_| is_possible)?;
        holder.stage = if marks {
            Stage::Marked(ticket)
        } else {
            Stage::Writing
        };
        holder.was_marked = marks;
        let (effects, me) = (holder.effects, &mut state.txns[txn]);
        for (promise, effect) in me.promises.iter_mut().zip(effects) {
            let is_of_this_shard =
                matches!(promise, Some(Promise::Carried(it, _)) if it.leader.0 == tenure.leader.0);
            match effect {
                Some(effect) => *promise = marks.then_some(Promise::Carried(tenure, effect)),
                // The row still counts as promised, and is left out of the request.
                None if is_of_this_shard && self.has(Fault::ReplacePromisesByShard) => {
                    *promise = Some(Promise::Logged)
                }
                None => {}
            }
        }
        me.written += 1;
        me.has_written_all = rest.len() == 1;
        Some(())
    }

    /// A copy of a transaction's first write arrives after it has finished. A sound leader marks nothing.
    pub(super) fn write_again(&self, state: &mut State, txn: usize, shard: usize) -> Option<()> {
        let (write, ticket) = (self.scripts[txn][0], state.ticket(txn));
        let leader = &mut state.shards[shard].leader;
        let is_late = state.txns[txn].has_asked && leader.holders[txn].is_none();
        (self.has(Fault::MarkALateCopy) && is_late && leader.tenure.slots.0[write.row()])
            .then_some(())?;
        leader.change(txn, write)?.stage = Stage::Marked(ticket);
        Some(())
    }

    /// What the coordinator asks for, once every row has a promise.
    pub(super) fn request(&self, state: &State, txn: usize) -> Option<Request> {
        let (me, ticket) = (state.txns[txn], state.ticket(txn));
        let is_promised = self.scripts[txn]
            .iter()
            .all(|it| me.promises[it.row()].is_some());
        let promises = me.promises;
        (is_promised && !me.has_given_up).then_some(Request { ticket, promises })
    }

    /// The oracle declines one copy of a request, so the coordinator has every shard prepare.
    pub(super) fn decline(&self, state: &mut State, txn: usize) -> Option<()> {
        let (request, oracle) = (self.request(state, txn)?, state.oracle.appended());
        let has_rows = (request.promises.iter()).any(|it| matches!(it, Some(Promise::Carried(..))));
        let is_declined = self.has_budget || !self.would_carry(&oracle, request);
        (has_rows && is_declined && oracle.record(request.ticket).is_none()).then_some(())?;
        let me = &mut state.txns[txn];
        (me.has_asked, me.late_copy) = (true, Some(request));
        me.has_second_ticket |= self.has(Fault::FallBackUnderANewTicket);
        for promise in &mut me.promises {
            promise.take_if(|it| *it != Promise::Logged);
        }
        Some(())
    }

    /// A transaction that has been slow gives up its marks' ticket, which it has shown to no oracle.
    pub(super) fn take_second_ticket(&self, state: &mut State, txn: usize) -> Option<()> {
        let is_prepared = |it: usize| state.shards[it].leader.view.prepared[txn].is_some();
        let has_prepared = state.shard_numbers().any(is_prepared);
        let me = &mut state.txns[txn];
        let may_change = me.has_written_all && !me.has_asked && !me.has_given_up && !has_prepared;
        (self.sweeps && may_change && !me.has_second_ticket).then_some(())?;
        (me.has_second_ticket, me.promises) = (true, Default::default());
        Some(())
    }

    /// Its last request may still arrive, so that is kept unless the oracle has decided already.
    pub(super) fn give_up(&self, state: &mut State, txn: usize) -> Option<()> {
        let has_committed = state.oracle.appended().commits_of(txn).next().is_some();
        let request = self.request(state, txn);
        let me = &mut state.txns[txn];
        (me.written > 0 && !me.has_given_up && !has_committed).then_some(())?;
        me.has_given_up = true;
        me.has_aborted_alone =
            !me.has_asked || self.has(Fault::AbortAloneOnceDeclined) && request.is_none();
        me.late_copy = me.late_copy.or(request.filter(|_| me.has_asked));
        me.promises = Default::default();
        Some(())
    }
}
