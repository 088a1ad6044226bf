//! How slots get a new leader, and how that one catches up with the oracle.

use super::oracle::Held;
use super::state::{
    Carrying, Deposed, Effect, Effects, Entry, Holder, Leader, Place, Queue, ROWS, Replica, Shard,
    Slots, Stage, State, TXNS, Tenure, Ticket, Time,
};
use super::{Fault, Scenario};

impl Shard {
    /// Starts the next leader, which finds the prepares that it was not `handed` in the log.
    fn start_leader(&mut self, handed: [Option<Holder>; TXNS]) {
        let Tenure {
            leader: (shard, term),
            slots,
        } = self.leader.tenure;
        let inherit = |(ticket, effects)| Holder {
            stage: Stage::Inherited(ticket),
            effects,
            was_marked: false,
        };
        self.queue = Queue::default();
        self.leader = Leader {
            tenure: Tenure {
                leader: (shard, term + 1),
                slots,
            },
            carrying: if self.log.may_carry {
                Carrying::Behind
            } else {
                Carrying::Off
            },
            view: self.log,
            holders: std::array::from_fn(|txn| handed[txn].or(self.log.prepared[txn].map(inherit))),
        };
    }

    /// Logs all that is queued, and returns the locks. A leader that has not caught up hands on none.
    fn pause(&mut self) -> [Option<Holder>; TXNS] {
        self.commit(self.queue.len());
        (self.leader.holders).map(|it| it.filter(|_| self.leader.carrying != Carrying::Behind))
    }
}

impl Scenario {
    pub(super) fn crash(&self, state: &mut State, shard: usize, logged: usize) -> Option<()> {
        state.left.crashes = state.left.crashes.checked_sub(1)?;
        let me = &mut state.shards[shard];
        let (leader, lease_end) = (me.leader, None);
        state.deposed = self
            .has_deposed_leaders
            .then_some(Deposed { leader, lease_end });
        me.commit(logged);
        me.start_leader([None; TXNS]);
        Some(())
    }

    pub(super) fn hand_over(&self, state: &mut State, shard: usize) -> Option<()> {
        state.left.handovers = state.left.handovers.checked_sub(1)?;
        let me = &mut state.shards[shard];
        let (handed, carrying) = (me.pause(), me.leader.carrying);
        me.start_leader(handed);
        if self.has(Fault::LoseMarksInAHandover) && carrying == Carrying::On {
            // It does not take over either, so the oracle goes on accepting those marks.
            me.leader.holders = me.leader.holders.map(|it| it.filter(|it| !it.is_marked()));
            me.leader.carrying = Carrying::Off;
        }
        Some(())
    }

    pub(super) fn split(&self, state: &mut State) -> Option<()> {
        let mut whole = state.shards[0];
        (whole.leader.tenure.slots == Slots::ALL && whole.leader.carrying != Carrying::Behind)
            .then_some(())?;
        let handed = whole.pause();
        for (row, half) in state.shards.iter_mut().enumerate() {
            *half = whole;
            half.log.narrow(row);
            half.leader.tenure.slots = Slots::only(row);
            if row > 0 {
                half.leader.tenure.leader = (row as u8, 0);
                self.lose_on_the_way_to_the_child(&mut half.log);
            }
            let narrow = |holder: Holder| Holder {
                effects: std::array::from_fn(|it| holder.effects[it].filter(|_| it == row)),
                ..holder
            };
            half.start_leader(handed.map(|it| it.map(narrow)));
        }
        Some(())
    }

    fn lose_on_the_way_to_the_child(&self, log: &mut Replica) {
        if self.has(Fault::ChildForgetsWhatIsLogged) {
            log.carried = Default::default();
        }
        log.may_carry &= !self.has(Fault::ChildForgetsThatItMayCarry);
    }

    /// Proposes every carried commit that the log lacks, oldest first. It is not possible while a
    /// prepare that stands in the way has no record.
    pub(super) fn catch_up(&self, state: &mut State, at: Place) -> Option<()> {
        let leader = *state.leader(at);
        let is_recorded =
            matches!(at, Place::LeaderOf(shard) if state.shards[shard].queue.len() == 0);
        let is_starting = leader.carrying == Carrying::Starting && is_recorded;
        (leader.carrying == Carrying::Behind || is_starting).then_some(())?;
        let answer = self.answer_takeover(&state.oracle, leader.tenure)?;
        let is_lacking = |it: &Held| {
            let is_logged =
                leader.view.carried[usize::from(it.at)] && !self.has(Fault::ReplayWhatIsLogged);
            it.at > leader.view.resolved && !is_logged && !is_starting
        };
        let mut commits = Vec::from_iter(answer.held.into_iter().filter_map(|rows| {
            let own =
                |row: usize| rows[row].filter(|it| leader.tenure.slots.0[row] && is_lacking(it));
            let Held { ticket, at, .. } = (0..ROWS).find_map(own)?;
            Some((
                at,
                ticket,
                std::array::from_fn(|row| Some(own(row)?.effect)),
            ))
        }));
        commits.sort_by_key(|it| it.0);
        if self.has(Fault::ReplayNewestFirst) {
            commits.reverse();
        }
        for commit in commits {
            self.replay(state, at, commit)?;
        }
        state.leader_mut(at).carrying = Carrying::On;
        Some(())
    }

    fn replay(
        &self,
        state: &mut State,
        at: Place,
        (committed, ticket, effects): (Time, Ticket, Effects),
    ) -> Option<()> {
        let txn = ticket.txn();
        let known = state.leader(at).holders[txn];
        if known.is_some_and(|it| matches!(it.stage, Stage::Inherited(_))) {
            // Some of its parts may be missing from the log.
            self.finish(state, txn, at, None);
        }
        if state.leader(at).holders[txn].is_none() {
            for (row, effect) in effects.into_iter().enumerate() {
                effect.map_or(Some(()), |it| self.make_way(state, at, row, it))?;
            }
        }
        let (stage, was_marked) = (Stage::Marked(ticket), true);
        let holder = state.leader_mut(at).holders[txn].get_or_insert(Holder {
            stage,
            effects,
            was_marked,
        });
        holder.was_marked = true;
        self.finish(state, txn, at, Some(committed));
        Some(())
    }

    /// Whatever conflicts with a commit that the log lacks had ended before it, and its finish was lost.
    fn make_way(&self, state: &mut State, at: Place, row: usize, effect: Effect) -> Option<()> {
        for txn in (0..TXNS).filter(|_| !self.has(Fault::ReplayAheadOfAPrepare)) {
            let conflicts = |it: &Holder| {
                it.effects[row].is_some_and(|it| (it, effect) != (Effect::Add, Effect::Add))
            };
            if let Some(holder) = state.leader(at).holders[txn].filter(conflicts) {
                let committed = match holder.stage {
                    Stage::Writing => None,
                    _ => Self::outcome(state, holder, at)?,
                };
                self.finish(state, txn, at, committed);
            }
        }
        if effect != Effect::Add && state.leader(at).view.has_unfolded(row) {
            state.propose(at, Entry::Fold(row as u8));
        }
        Some(())
    }
}
