//! Cutting the log: only what the store has flushed, and of that, only what no member needs or
//! what lies before the bounded tail that is kept for laggards. That tail gives way when the disk is
//! [short of room](LogRoom).

use super::Group;
use super::apply::Contents;
use crate::log::GroupLog;
use crate::log_room::LogRoom;
use crate::message::Position;

/// This much log from earlier boots is worth a flush at once. A node that kept restarting before the
/// next flush was due would otherwise never cut its log.
pub const MAX_INHERITED_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Retention {
    /// See [`Writes::inherited_bytes`](super::Writes::inherited_bytes), to which this is yet to be added.
    pub inherited_bytes: usize,
    /// What the store held when the flush under way began.
    flushing: Option<Position>,
    /// A crash cannot take the store back before this index.
    flushed: u64,
    /// The leader's last word on how much of the log every member has.
    pub held_by_all: u64,
}

impl Retention {
    pub fn at_opening(log: &GroupLog, contents: Contents) -> Self {
        let applied = contents.applied().unwrap_or(log.base());
        Self {
            inherited_bytes: log.measure_through(applied.index, MAX_INHERITED_BYTES),
            ..Self::default()
        }
    }
}

impl Group {
    pub fn flush_began(&mut self) {
        self.retention.flushing = match self.contents {
            Contents::Whole { saved, .. } | Contents::Received(saved) => Some(saved),
            Contents::Useless => None,
        };
    }

    pub fn flush_ended(&mut self) {
        let Some(flushed) = self.retention.flushing.take() else {
            return;
        };
        self.retention.flushed = flushed.index;
        if matches!(self.contents, Contents::Received(position) if position == flushed) {
            self.finish_install(flushed);
        }
    }

    pub(super) fn cut_log(&mut self) {
        let Some(applied) = self.contents.applied() else {
            return;
        };
        let saved = if base::planted!("cut-log-past-flush") {
            applied.index
        } else {
            self.retention.flushed
        };
        let index = saved.min(self.unneeded()).min(self.raft.raft_log.persisted);
        if index > self.log().base().index {
            base::rare!("replica: the log was cut");
            self.raft.mut_store().cut_through(index);
        }
    }

    /// On a leader, how much of the log every follower has.
    pub(super) fn held_by_all(&self) -> u64 {
        let followers = self
            .leader_state
            .iter()
            .flat_map(|leader_state| leader_state.followers.keys());
        let matched = followers.map(|&peer| self.progress(peer).matched);
        matched.min().unwrap_or(0)
    }

    /// The index up to which the log is kept for nobody.
    fn unneeded(&self) -> u64 {
        let room = self.context.log_room.get();
        let Some(leader_state) = &self.leader_state else {
            return match room {
                LogRoom::Ample => self.unneeded_by(self.retention.held_by_all, 0),
                LogRoom::Short | LogRoom::Exhausted => u64::MAX,
            };
        };
        let followers = (leader_state.followers.iter())
            .filter(|(_, follower)| room == LogRoom::Ample || !follower.is_silent());
        let unneeded = followers.map(|(&peer, follower)| match &follower.shipment {
            Some(shipment) => shipment.position.index,
            None => self.unneeded_by(self.progress(peer).matched, follower.grace_bytes),
        });
        let unneeded = unneeded.min().unwrap_or(u64::MAX);
        match room {
            LogRoom::Ample | LogRoom::Short => unneeded,
            // A follower that is only moments behind must not need a snapshot on so full a disk.
            LogRoom::Exhausted => {
                unneeded.max(self.log().start_of_tail(self.context.settings.cache_bytes))
            }
        }
    }

    /// The same for a member that is known to have the log up to `matched`.
    ///
    /// A long tail is kept only while it spares that member a snapshot. A new leader knows nothing of
    /// one that is away, and takes it to need all that is left.
    fn unneeded_by(&self, matched: u64, grace_bytes: usize) -> u64 {
        let (log, context) = (self.log(), &self.context);
        let settings = &context.settings;
        let most_bytes = (settings.log_tail_bytes).saturating_mul(settings.max_log_tail_growth);
        let most_entries = settings.max_kept_entries / context.group_count.get().max(1);
        let needs_from = matched.max(log.base().index);
        let is_worth_keeping = (matched == 0 || matched >= log.base().index)
            && log.bytes_after(needs_from)
                <= most_bytes.min(context.commons.allowed_log_tail_bytes())
            && log.last().saturating_sub(needs_from) <= most_entries as u64;
        match is_worth_keeping {
            true => matched,
            false => (log.start_of_tail(settings.log_tail_bytes + grace_bytes)).max(matched),
        }
    }
}
