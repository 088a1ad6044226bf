//! Letting a demoted member vote again, when there is no leader to promote it.
//!
//! Say that C is demoted and comes back, and A is lost before C is promoted. B has every commit, since each
//! needed both A and B. So B counts the demoted as voters while it stands, and logs them as voters if it
//! wins. So does C, since A's last entries may have reached C alone, and then only C can win.
//!
//! But A knows nothing of that. If B then woke with an old disk and asked only A, those two would go on
//! without what B and C had committed. So the candidacy is first put on a [register](crate::register)
//! outside the group, and a restarted replica that finds it there asks the demoted too:
//!
//! ```text
//! pre-vote, counting C --> register the configuration's number --> stand --> log C as a voter
//! ```
//!
//! A log that has got past the candidacy shows who the voters are, so nothing is ever struck off.
//! If the register cannot be written, an operator's word that A is gone takes its place. That word is of
//! the present, so it lapses while the demoted are away too.

use std::sync::Arc;

use base::{NodeId, Term};

use super::Group;
use crate::Wait;
use crate::configuration::Configuration;
use crate::message::{Ballot, Message};
use crate::register::{Candidacy, Errand};

/// A voter that has said nothing for this long, to a replica that is standing, is missing.
const MISSING_TICKS: u32 = 10;
/// With no leader for this long, some voter is of no help though it answers.
const STALLED_TICKS: u32 = 50;

/// How far a replica that knows no leader has got towards counting the demoted.
#[derive(Default)]
pub enum Reinstatement {
    #[default]
    None,
    /// A pre-vote that `raft` does not count, since it would stand as soon as that was won.
    Canvassing(Term, Vec<NodeId>),
    Registering(Arc<Errand>),
    /// `raft` counts the demoted, until there is a leader or another configuration.
    Allowed,
    /// The same, on an operator's word and with nothing on the register.
    VouchedFor,
}

impl Reinstatement {
    pub fn is_allowed(&self) -> bool {
        matches!(self, Self::Allowed | Self::VouchedFor)
    }

    pub fn is_registered(&self) -> bool {
        let Self::Registering(errand) = self else {
            return false;
        };
        errand.found().is_some() || base::planted!("reinstate-off-the-register")
    }
}

impl Group {
    /// Asks whether this replica would win if the demoted counted. `raft` asks a voter's fellows.
    pub(super) fn canvass_the_demoted(&mut self) {
        let (Reinstatement::None | Reinstatement::Canvassing(..), Some(reinstated)) =
            (&self.reinstatement, self.own_reinstatement())
        else {
            return;
        };
        let term = Term(self.raft.term + 1);
        self.reinstatement = Reinstatement::Canvassing(term, vec![self.context.node]);
        for node in reinstated.members().map(|it| it.node) {
            let is_fellow = self.is_voter() && self.configuration.is_voter(node);
            if reinstated.is_voter(node) && !is_fellow {
                self.tell(
                    node,
                    term,
                    Message::Canvass(Ballot::PreVote, self.last_position()),
                );
            }
        }
    }

    /// Only a candidacy that wins by the demoted is registered, since no replica then restarts without them.
    pub(super) fn count_pre_vote(&mut self, peer: NodeId, term: Term) {
        let reinstated = self.own_reinstatement();
        if let Reinstatement::Canvassing(sought, backers) = &mut self.reinstatement
            && *sought == term
            && !backers.contains(&peer)
        {
            backers.push(peer);
            let wins_in = |it: &Configuration| it.is_quorum(|node| backers.contains(&node));
            if reinstated.as_ref().is_some_and(wins_in) && !wins_in(&self.configuration) {
                let candidacy = Candidacy {
                    configuration: self.configuration.number,
                };
                let errand = self.context.commons.errands().add(self.id, Some(candidacy));
                self.reinstatement = Reinstatement::Registering(errand);
            }
        }
    }

    /// Counts the demoted, on these `grounds`.
    pub(super) fn reinstate(&mut self, grounds: Reinstatement) {
        if let Some(reinstated) = self.own_reinstatement() {
            self.count_votes_of(&reinstated);
            self.reinstatement = grounds;
        }
    }

    pub(super) fn reinstate_on_a_word(&mut self) {
        if !self.reinstatement.is_allowed() {
            self.reinstate(Reinstatement::VouchedFor);
        }
    }

    /// Drops an operator's word that cannot be used, since too few answer even with the demoted.
    pub(super) fn drop_unusable_word(&mut self) {
        if !matches!(self.reinstatement, Reinstatement::VouchedFor)
            || base::planted!("keep-an-unused-word")
        {
            return;
        }
        let answers = |node| {
            node == self.context.node
                || (self.peers.get(&node)).is_some_and(|it| it.quiet_ticks < STALLED_TICKS)
        };
        if !self.reinstated().is_some_and(|it| it.is_quorum(answers)) {
            self.forget_reinstatement();
        }
    }

    /// Has a new leader log the voters that it counted.
    pub(super) fn log_reinstatement(&mut self) {
        if std::mem::take(&mut self.reinstatement).is_allowed() {
            let mut reinstated = self.configuration.reinstated().expect("it counted them");
            reinstated.number += 1;
            tracing::info!(group = %self.id, of = self.id.name(), "reinstates the demoted members");
            self.log_configuration(&reinstated);
        }
    }

    pub(super) fn forget_reinstatement(&mut self) {
        if std::mem::take(&mut self.reinstatement).is_allowed() {
            self.adopt_configuration();
        }
    }

    pub(super) fn wait_for_voters(&self) -> Option<Wait> {
        self.own_reinstatement()
            .filter(|_| !self.reinstatement.is_allowed())?;
        let mut missing = self.other_voters();
        missing.retain(|node| self.peers[node].quiet_ticks >= MISSING_TICKS);
        let is_short = !self.configuration.is_quorum(|it| !missing.contains(&it));
        (is_short || self.ambition.leaderless_ticks() >= STALLED_TICKS)
            .then_some(Wait::Voters(missing))
    }

    /// The configuration whose quorums may elect a leader, if that is not the latest.
    ///
    /// Rivals for one place in the log may name different learners, and must not each be elected by its
    /// own. So all who count must have their places in a configuration that is committed. The last but
    /// one is, even if a restart has made this replica forget that.
    pub(super) fn reinstated(&self) -> Option<Configuration> {
        let reinstated = self.configuration.reinstated()?;
        let proven = match base::planted!("reinstate-by-the-last-flush") {
            true => 0,
            false => self.log().index_of_previous_configuration(),
        };
        let agreed = self
            .log()
            .configuration_at(self.raft.raft_log.committed.max(proven));
        let has_place = |node| agreed.is_voter(node) || agreed.is_demoted(node);
        let is_agreed = reinstated.voters.iter().all(|it| has_place(it.node));
        is_agreed.then_some(reinstated)
    }

    /// The [reinstated](Self::reinstated) configuration, if this replica has cause and a right to stand in it.
    fn own_reinstatement(&self) -> Option<Configuration> {
        let reinstated = self.leader().is_none().then(|| self.reinstated())?;
        reinstated.filter(|it| it.is_voter(self.context.node))
    }
}
