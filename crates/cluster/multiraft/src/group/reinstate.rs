//! Letting a demoted member vote again on an operator's word, when there is no leader to promote it.
//!
//! Say that C is demoted and comes back, and A dies before C is promoted. B has every commit, since each
//! needed both A and B. So B and C could elect B. But if A returned and B had lost its disk, B would ask
//! only A, which knows nothing of that. So it takes the word of an operator that A is gone.
//!
//! B then counts the demoted as voters while it stands, and logs them as voters if it wins. So does C,
//! since A's last entries may have reached C alone, and then only C can win.

use super::Group;
use crate::Wait;
use crate::configuration::Configuration;

/// A voter that has said nothing for this long, to a replica that is standing, is missing.
const MISSING_TICKS: u32 = 10;

impl Group {
    pub(super) fn reinstate(&mut self) {
        if let Some(mut reinstated) = self.reinstated() {
            reinstated.number += 1;
            self.count_votes_of(&reinstated);
            self.reinstatement = Some(reinstated);
        }
    }

    /// The word is spent once another leads, since that one will see to it.
    pub(super) fn forget_reinstatement(&mut self) {
        if self.reinstatement.is_some() {
            self.adopt_configuration();
        }
    }

    pub(super) fn wait_for_voters(&self) -> Option<Wait> {
        self.reinstated().filter(|_| self.reinstatement.is_none())?;
        let mut missing = self.other_voters();
        missing.retain(|node| self.peers[node].quiet_ticks >= MISSING_TICKS);
        let is_short = !self.configuration.is_quorum(|it| !missing.contains(&it));
        is_short.then_some(Wait::Voters(missing))
    }

    /// Voters whose logs name different learners must not each be elected by its own.
    fn reinstated(&self) -> Option<Configuration> {
        if self.leader().is_some() {
            return None;
        }
        let (reinstated, committed) = (
            self.configuration.reinstated()?,
            self.committed_configuration(),
        );
        let is_agreed = (reinstated.voters.iter()).all(|it| committed.has_member(it.node));
        (is_agreed && reinstated.is_voter(self.context.node)).then_some(reinstated)
    }
}
