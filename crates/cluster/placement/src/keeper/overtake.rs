//! Takes the map past a generation that nodes have heard of, and whose own map is lost.
//!
//! Word of a generation spreads to every node, and none then takes a timestamp until its map has
//! got as far. But oracles that were given up hear that word too, and must stay behind. Only an oracle
//! of this council can have restored the map without this leader, so it asks every one of them.

use std::rc::Rc;
use std::time::Duration;

use base::Generation;
use futures_util::future::join_all;

use super::State;
use crate::map::Change;
use crate::messages::{AskReport, AskView, PATIENCE};
use crate::{ClusterMap, NodeInfo, Role};

const PAUSE: Duration = Duration::from_millis(500);

impl State {
    pub(super) async fn overtake_lost_generations(self: Rc<Self>) {
        // A map of the very generation that was heard of may yet turn up, and must then be behind. But
        // two clusters that have given each other up must not outbid each other for ever.
        let mut lead = 1;
        loop {
            let superseded = || {
                let (leader, map) = (self.leader().ok()?, self.map().ok()?);
                let heard = self.links.generation().get();
                (heard > map.generation()).then_some((leader, map, heard))
            };
            let (leader, map, heard) = self.news.wait_for(superseded).await;
            if (self.is_the_latest(&map).await || base::planted!("overtake-unasked"))
                && !base::planted!("await-a-lost-generation")
                // This would make up for that one.
                && !base::planted!("restore-below-a-generation")
            {
                let next = Generation(heard.0.saturating_add(lead));
                leader.propose_all(&[Change::Overtake(next)]).await;
                lead = 0;
            }
            self.host.sleep(PAUSE).await;
        }
    }

    /// Whether every oracle answers, and neither they nor any data node that does has a later map.
    async fn is_the_latest(&self, map: &ClusterMap) -> bool {
        let oracles = map.oracles();
        let views = (oracles.iter()).map(|it| self.links.to(it).call(&AskView, PATIENCE));
        let is_no_later = |theirs: Rc<ClusterMap>| {
            theirs.cluster() == map.cluster()
                && theirs.version() <= map.version()
                && theirs.council_version() <= map.council_version()
        };
        let mut views = join_all(views).await.into_iter();
        if !views.all(|view| view.is_ok_and(|it| it.map.is_some_and(is_no_later))) {
            return false;
        }
        let ask = |it: &NodeInfo| self.links.to(&it.address).call(&AskReport, PATIENCE);
        let witnesses = (map.nodes_of(Role::Data)).filter(|it| !map.has_removed(it.id));
        let mut reports = join_all(witnesses.map(ask)).await.into_iter().flatten();
        reports.all(|it| it.cluster != Some(map.cluster()) || it.map_version <= map.version())
    }
}
