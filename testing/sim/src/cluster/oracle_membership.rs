//! The oracles of a simulated cluster, and an operator who replaces them.

use std::time::Duration;

use node::Spread;

use super::{Cluster, Member};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// The operator interrupts a removal that takes this long, and begins it or another again.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(3);

impl Cluster {
    /// The founders and the spares that are enlisted and not buried.
    pub fn living_oracles(&self) -> impl Iterator<Item = &Member> {
        self.all_oracles().filter(|member| member.is_living())
    }

    pub(crate) fn all_oracles(&self) -> impl Iterator<Item = &Member> {
        self.oracles.iter().chain(&*self.spare_oracles)
    }

    /// Starts every spare. Each waits until a seat is free.
    pub fn enlist_spare_oracles(&self) {
        self.spare_oracles.iter().for_each(Member::enlist);
    }

    /// Starts a spare, and has it replace `old`, which is then buried. That goes on in the
    /// background, whatever happens, and [`Cluster::caught_up`] waits for it.
    ///
    /// Does nothing if there is no spare, or another replacement is under way.
    pub fn replace_oracle(&self, old: &Member) {
        let is_unused = |it: &&Member| !it.is_living() && !it.is_buried();
        let spare = self.spare_oracles.iter().find(is_unused);
        let Some(spare) = spare.filter(|_| !self.is_replacing_oracle.get()) else {
            return;
        };
        tracing::info!("{} replaces {}", spare.name(), old.name());
        self.is_replacing_oracle.set(true);
        spare.enlist();
        let (cluster, old) = (self.clone(), old.clone());
        self.host().spawn(async move {
            while !cluster.has_removed(&old) {
                let (admin, unwanted) = (cluster.admin(), cluster.revenant().unwrap_or(&old));
                let removal = admin.remove(unwanted.name(), Spread::Keep, |_| {});
                _ = cluster.host().timeout(LOOK_AGAIN_AFTER, removal).await;
                cluster.host().sleep(RETRY_PAUSE).await;
            }
            old.bury();
            cluster.is_replacing_oracle.set(false);
        });
    }

    /// An oracle that was removed, woke with an empty disk, and joined as a new spare before it was
    /// buried. It may be given the next seat, so the operator must remove it again.
    fn revenant(&self) -> Option<&Member> {
        let map = self.map();
        let is_member = |name| map.members().any(|node| node.name == name);
        (self.all_oracles()).find(|it| it.is_buried() && is_member(it.name()))
    }

    fn has_removed(&self, member: &Member) -> bool {
        (self.id_of(member)).is_some_and(|id| self.map().has_removed(id))
    }
}
