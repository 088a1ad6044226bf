//! Gathers the changes that a recovery gives up: from the copies that are set aside, and from the leaders.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use base::{Address, ClusterVersion, Timestamp, codec};
use futures_util::future::join_all;
use placement::messages::TIMEOUT;
use placement::{NodeInfo, Report, Role, ShardReport, Survey};
use protocol::Route;
use rpc::{CallError, Links, Request};
use shard::{AskDiscards, AskSetAside, AskSetAsideDiscards, Bookmark};
use shard::{CopyName, Discard, DiscardPage, NoteListed};
use xxhash_rust::xxh3::xxh3_128;

/// How long a node may take over one page of what is discarded. That doubles for one that is alive,
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// up to this.
const MAX_PAGE_TIMEOUT: Duration = Duration::from_secs(640);

/// Takes a copy of the changes that a recovery is about to discard.
pub trait Archive {
    /// Drops whatever an earlier attempt of the same command has written. It will be given every change
    /// of the commits up to `whole_through`, and perhaps only parts of later ones. With no `cut` the
    /// cluster does not go back, and all come from copies that were set aside.
    fn begin(&mut self, cut: Option<Timestamp>, whole_through: Timestamp) -> io::Result<()>;
    fn write(&mut self, discards: Vec<Discard>) -> io::Result<()>;
    /// Nothing is discarded until this has made the copy durable.
    fn finish(&mut self) -> io::Result<()>;
}

impl Archive for Vec<Discard> {
    fn begin(&mut self, _: Option<Timestamp>, _: Timestamp) -> io::Result<()> {
        self.clear();
        Ok(())
    }

    fn write(&mut self, discards: Vec<Discard>) -> io::Result<()> {
        self.extend(discards);
        Ok(())
    }

    fn finish(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The copies that running nodes have set aside, and that are in no file yet. `None` if a node has not said.
pub(super) async fn find_set_aside(
    survey: &Survey,
    links: &Links,
) -> Option<Vec<(Address, CopyName)>> {
    let map = survey.map.as_ref()?;
    let may_have_any = |it: &&NodeInfo| {
        map.cluster_version() >= ClusterVersion::V7
            && survey.of(it).is_some()
            && !map.has_removed(it.id)
    };
    let nodes = Vec::from_iter(map.nodes_of(Role::Data).filter(may_have_any));
    let asked = (nodes.iter()).map(|it| links.to(&it.address).call(&AskSetAside, TIMEOUT));
    let mut copies = Vec::new();
    for (node, names) in nodes.iter().zip(join_all(asked).await) {
        // A node that cannot start holds up no recovery. Its copies stay on offer for the next.
        let is_starting = survey.of(node)?.starting.is_some();
        let names = names.ok().or(is_starting.then(Vec::new))?;
        copies.extend(names.into_iter().map(|it| (node.address.clone(), it)));
    }
    Some(copies)
}

/// For copies that are in a finished file. A node that misses this offers its copies again.
pub(super) async fn note_listed(links: &Links, copies: &[(Address, CopyName)]) {
    let tell = |(node, name): &(Address, _)| links.to(node).call(&NoteListed(*name), PAGE_TIMEOUT);
    join_all(copies.iter().map(tell)).await;
}

/// One attempt to write down the changes that had not committed by a `cut`.
pub(super) struct Export<'a> {
    links: &'a Links,
    archive: &'a mut dyn Archive,
    cut: Timestamp,
    /// How often each change of a copy that was set aside has been written, by its fingerprint. Other copies
    /// have the same changes, and an operator would post each line again.
    written: BTreeMap<u128, u32>,
    changes: usize,
}

impl<'a> Export<'a> {
    pub fn new(links: &'a Links, archive: &'a mut dyn Archive, cut: Timestamp) -> Self {
        Self {
            links,
            archive,
            cut,
            written: BTreeMap::new(),
            changes: 0,
        }
    }

    /// Returns how many changes there are, if every node has answered.
    pub async fn run(
        mut self,
        set_aside: &[(Address, CopyName)],
        leaders: &[(&Report, &ShardReport)],
    ) -> io::Result<Option<usize>> {
        let cut = self.cut;
        for &(ref address, name) in set_aside {
            let request = |from| AskSetAsideDiscards { name, cut, from };
            let Some(found) = self.add_copy(address, request, true).await? else {
                return Ok(None);
            };
            for (change, count) in found {
                let written = self.written.entry(change).or_default();
                *written = count.max(*written);
            }
        }
        for (node, report) in leaders {
            let (shard, slots) = (report.shard, report.slots.expect("it serves"));
            let route = Route { shard, slots };
            let request = |from| AskDiscards { route, cut, from };
            let Some(_) = self.add_copy(&node.profile.address, request, false).await? else {
                return Ok(None);
            };
        }
        Ok(Some(self.changes))
    }

    /// Writes what one copy has beyond the `written` changes. Returns how often it has each of those,
    /// and each other too if it `is_set_aside`.
    async fn add_copy<R: Request<Reply = Option<DiscardPage>>>(
        &mut self,
        address: &Address,
        request: impl Fn(Bookmark) -> R,
        is_set_aside: bool,
    ) -> io::Result<Option<BTreeMap<u128, u32>>> {
        let (link, mut timeout) = (self.links.bulk_to(address), PAGE_TIMEOUT);
        let (mut next, mut found) = (Some(Bookmark::default()), BTreeMap::new());
        while let Some(request) = next.map(&request) {
            let mut page = loop {
                match link.call(&request, timeout).await {
                    Ok(Some(page)) => break page,
                    Err(CallError::TimedOut) if timeout < MAX_PAGE_TIMEOUT => timeout *= 2,
                    _ => return Ok(None),
                }
            };
            page.discards.retain(|it| {
                let change = fingerprint(it);
                let written = self.written.get(&change).copied();
                written.or(is_set_aside.then_some(0)).is_none_or(|written| {
                    *found.entry(change).and_modify(|it| *it += 1).or_insert(1) > written
                })
            });
            self.changes += page.discards.len();
            self.archive.write(page.discards)?;
            next = page.next;
        }
        Ok(Some(found))
    }
}

/// The row that was replaced does not count, since a parent may have dropped that after a split.
fn fingerprint(discard: &Discard) -> u128 {
    let Discard {
        key,
        fate,
        before: _,
        after,
        addition,
    } = discard;
    xxh3_128(&codec::encode(&(key, fate, after, addition)))
}
