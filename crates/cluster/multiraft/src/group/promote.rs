//! Giving a demoted member its vote back as soon as it answers.
//!
//! Until then the group needs every voter, or else a [reinstatement](super::reinstate), for which
//! more nodes must be up. So a promotion waits neither for the member to catch up nor for a tick, and
//! takes three commits. A voter that lags holds up no commit, since the quorum stays as it was.

use base::NodeId;

use super::Group;
use crate::message::{Condition, Message};

impl Group {
    /// An answer shows that a learner both hears and is heard, a heartbeat sooner than its reply would.
    pub(super) fn note_answer(&mut self, peer: NodeId) {
        if let Some(leader_state) = &mut self.leader_state
            && let Some(follower) = leader_state.followers.get_mut(&peer)
            && !follower.is_prompt()
            && !self.configuration.is_voter(peer)
        {
            follower.hear(&Message::Alive(Condition::Behind));
        }
    }

    pub(super) fn hasten_promotion(&mut self) {
        if (self.configuration.promotable()).any(|node| self.is_prompt(node)) {
            self.advance_configuration();
        }
    }

    /// Whether a leader sends its log to `peer` as a throttled copy. That goes on after a promotion
    /// until the member keeps up, unless the group cannot commit without it.
    pub(super) fn is_throttled(&self, peer: NodeId) -> bool {
        let Some(leader_state) = &self.leader_state else {
            return false;
        };
        let has_yet_to_keep_up =
            || (leader_state.followers.get(&peer)).is_some_and(|it| it.chase.is_from_afar());
        let helps = |node| node == self.context.node || node != peer && self.is_prompt(node);
        !self.configuration.is_voter(peer)
            || has_yet_to_keep_up() && self.configuration.is_quorum(helps)
    }

    fn is_prompt(&self, node: NodeId) -> bool {
        let follower = (self.leader_state.as_ref()).and_then(|it| it.followers.get(&node));
        follower.is_some_and(|it| it.is_prompt())
    }
}
