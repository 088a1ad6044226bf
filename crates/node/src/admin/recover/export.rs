//! Gathers the changes that a recovery gives up: from the copies that are set aside, and from the leaders.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use base::{Address, Timestamp, codec};
use futures_util::future::join_all;
use placement::messages::TIMEOUT;
use placement::{NodeInfo, Report, Role, ShardReport, Survey};
use protocol::Route;
use rpc::{CallError, Link, Links, Request};
use shard::{AskDiscards, AskSetAside, AskSetAsideDiscards, Bookmark};
use shard::{CopyName, Discard, DiscardPage, Fate, NoteListed};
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
    let may_have_any = |it: &&NodeInfo| survey.of(it).is_some() && !map.has_removed(it.id);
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
    /// have the same changes, and an operator would post each line again. One that stands counts as written.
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

    /// Returns how many changes there are, if every node has answered. What the `leaders` have beyond the
    /// cut is among them if the cluster `goes_back`.
    pub async fn run(
        mut self,
        set_aside: &[(Address, CopyName)],
        leaders: &[(&Report, &ShardReport)],
        goes_back: bool,
    ) -> io::Result<Option<usize>> {
        let cut = self.cut;
        let kept_through = if goes_back { cut } else { Timestamp(u64::MAX) };
        if !base::planted!("list-a-commit-that-stands") {
            let Some(standing) = self.find_standing(set_aside, leaders, kept_through).await else {
                return Ok(None);
            };
            self.written = standing.into_iter().map(|it| (it, u32::MAX)).collect();
        }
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
        for (node, report) in leaders.iter().filter(|_| goes_back) {
            let request = |from| ask_leader(report, cut, from);
            let Some(_) = self.add_copy(&node.profile.address, request, false).await? else {
                return Ok(None);
            };
        }
        Ok(Some(self.changes))
    }

    /// The changes of those copies that the `leaders` have too, and will keep. A copy may have been set aside
    /// though it was of their history.
    async fn find_standing(
        &self,
        set_aside: &[(Address, CopyName)],
        leaders: &[(&Report, &ShardReport)],
        kept_through: Timestamp,
    ) -> Option<Vec<u128>> {
        let (mut in_doubt, mut earliest, cut) = (BTreeSet::new(), kept_through, self.cut);
        for &(ref address, name) in set_aside {
            let mut pages = Pages::of(self.links, address);
            while let Some(from) = pages.next.take() {
                for change in pages.read(&AskSetAsideDiscards { name, cut, from }).await? {
                    if let Fate::Committed(at) = change.fate
                        && at <= kept_through
                    {
                        earliest = earliest.min(at);
                        in_doubt.insert(fingerprint(&change));
                    }
                }
            }
        }
        let (before, mut standing) = (Timestamp(earliest.0.saturating_sub(1)), Vec::new());
        for (node, report) in leaders {
            let mut pages = Pages::of(self.links, &node.profile.address);
            while let Some(from) = pages.next.take().filter(|_| !in_doubt.is_empty()) {
                let changes = pages.read(&ask_leader(report, before, from)).await?;
                standing.extend((changes.iter().map(fingerprint)).filter(|it| in_doubt.remove(it)));
            }
        }
        Some(standing)
    }

    /// Writes what one copy has beyond the `written` changes. Returns how often it has each of those,
    /// and each other too if it `is_set_aside`.
    async fn add_copy<R: Request<Reply = Option<DiscardPage>>>(
        &mut self,
        address: &Address,
        request: impl Fn(Bookmark) -> R,
        is_set_aside: bool,
    ) -> io::Result<Option<BTreeMap<u128, u32>>> {
        let (mut pages, mut found) = (Pages::of(self.links, address), BTreeMap::new());
        while let Some(from) = pages.next.take() {
            let Some(mut discards) = pages.read(&request(from)).await else {
                return Ok(None);
            };
            discards.retain(|it| {
                let change = fingerprint(it);
                let written = self.written.get(&change).copied();
                written.or(is_set_aside.then_some(0)).is_none_or(|written| {
                    *found.entry(change).and_modify(|it| *it += 1).or_insert(1) > written
                })
            });
            self.changes += discards.len();
            self.archive.write(discards)?;
        }
        Ok(Some(found))
    }
}

/// How far one copy's changes have been read.
struct Pages {
    link: Link,
    timeout: Duration,
    next: Option<Bookmark>,
}

impl Pages {
    fn of(links: &Links, address: &Address) -> Self {
        Self {
            link: links.bulk_to(address),
            timeout: PAGE_TIMEOUT,
            next: Some(Bookmark::default()),
        }
    }

    /// `None` if the node gives no page.
    async fn read(
        &mut self,
        request: &impl Request<Reply = Option<DiscardPage>>,
    ) -> Option<Vec<Discard>> {
        loop {
            match self.link.call(request, self.timeout).await {
                Ok(Some(page)) => {
                    self.next = page.next;
                    return Some(page.discards);
                }
                Err(CallError::TimedOut) if self.timeout < MAX_PAGE_TIMEOUT => self.timeout *= 2,
                _ => return None,
            }
        }
    }
}

fn ask_leader(report: &ShardReport, cut: Timestamp, from: Bookmark) -> AskDiscards {
    let (shard, slots) = (report.shard, report.slots.expect("it serves"));
    let route = Route { shard, slots };
    AskDiscards { route, cut, from }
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
