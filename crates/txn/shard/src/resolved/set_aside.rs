//! Keeps a lost history's copy of a shard, which must never be opened, and lists its changes.
//!
//! Such a copy may hold the only trace of acknowledged commits. But both histories have used the same terms,
//! so as a replica it could win an election or be taken for up to date. Before it makes way, all of it is
//! copied to a corner of the store that no replica reads, and the rest of its log is applied there:
//!
//! ```text
//! LABEL, name               whether it is whole, and whether a recovery has listed it
//! ITEM, name, space, key    the copy
//! PARTED, name              when its history parted from the cluster's, if that is known
//! ```
//!
//! Nothing ever deletes a copy that is whole. The model is in `testing/model/src/set_aside.rs`.

use std::ops::ControlFlow;
use std::time::Duration;

use base::{Generation, GroupId, Host, SlotRange, Timestamp, codec};
use bytes::Bytes;
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};
use storage::{Batch, Change, Disk, DiskError, Space, Store, Stretch, View, Visitor};

use super::export::{Bookmark, DiscardPage};
use super::walk::{Scope, Walk};
use crate::Settings;
use crate::machine::Replicated;

const CORNER: GroupId = GroupId::SET_ASIDE;
const LABEL: u8 = 0;
const ITEM: u8 = 1;
const PARTED: u8 = 2;
const PAGE_BYTES: usize = 1 << 20;
/// A copy that would leave less of the disk free is not made.
const LEAST_FREE_BYTES: u64 = 64 << 20;
/// The pause between looks at whether the store's flushes have caught up.
const PAUSE: Duration = Duration::from_millis(10);

/// Names a copy that is set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyName {
    /// Tells one lost history from another. It is a ticket that only this one issued, or else a mix of the
    /// node's last version of the map and the moment at which the histories parted.
    pub history: u64,
    pub group: GroupId,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Label {
    Unlisted,
    /// It was written to a file behind this fence. If that run of `recover` is interrupted, the next
    /// writes a whole file again.
    ListedIn(Generation),
    /// The recovery that listed it has ended, so its changes are in a file.
    Listed,
    /// It is not whole yet, so its replica has not been erased.
    Begun,
}

/// Asks a data node which of the copies that it has set aside are in no finished recovery's file.
#[derive(Serialize, Deserialize)]
pub struct AskSetAside;

impl Message for AskSetAside {
    const METHOD: Method = Method::SetAside;
}

impl Request for AskSetAside {
    type Reply = Vec<CopyName>;
}

/// Asks for the next changes of such a copy that had not committed by `cut`.
#[derive(Serialize, Deserialize)]
pub struct AskSetAsideDiscards {
    pub name: CopyName,
    pub cut: Timestamp,
    pub from: Bookmark,
}

impl Message for AskSetAsideDiscards {
    const METHOD: Method = Method::SetAsideDiscards;
}

impl Request for AskSetAsideDiscards {
    type Reply = Option<DiscardPage>;
}

/// Tells a data node that the changes of such a copy are in a durable file.
#[derive(Serialize, Deserialize)]
pub struct NoteListed(pub CopyName);

impl Message for NoteListed {
    const METHOD: Method = Method::SetAsideListed;
}

impl Request for NoteListed {
    type Reply = ();
}

/// The copies that one data node has set aside.
pub struct SetAside {
    host: Host,
    disk: Disk,
    settings: Settings,
}

impl SetAside {
    pub fn new(host: &Host, disk: &Disk, settings: &Settings) -> Self {
        Self {
            host: host.clone(),
            disk: disk.clone(),
            settings: settings.clone(),
        }
    }

    /// For a node that starts in this `generation`, as each does when a recovery ends.
    pub fn start_in(&self, generation: Generation) -> Result<(), DiskError> {
        for (name, label) in self.labels()? {
            if matches!(label, Label::ListedIn(it) if it < generation) && !generation.is_fenced() {
                self.label(name, Label::Listed)?;
            }
        }
        Ok(())
    }

    pub fn unlisted(&self) -> Result<Vec<CopyName>, DiskError> {
        let labels = self.labels()?.into_iter();
        let unlisted = labels.filter(|(_, label)| !matches!(label, Label::Listed | Label::Begun));
        Ok(unlisted.map(|(name, _)| name).collect())
    }

    /// Whether a whole copy of `group` was set aside for a history that had reached `moment`.
    pub fn has_copy_from(&self, group: GroupId, moment: Timestamp) -> Result<bool, DiskError> {
        for (name, label) in self.labels()? {
            if name.group == group && label != Label::Begun && self.parted(name)? >= Some(moment) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Drops the copies that a crash or a full disk cut short. Their replicas have not been erased.
    pub async fn drop_unfinished(&self) -> Result<(), DiskError> {
        for (name, _) in self.labels()?.into_iter().filter(|it| it.1 == Label::Begun) {
            self.clear(name, &Space::ALL).await?;
            let mut batch = Batch::default();
            batch.delete(CORNER, Space::State, &[&codec::encode(&(LABEL, name))]);
            self.disk.store.write(&batch)?;
            self.disk.store.flush().await?;
        }
        Ok(())
    }

    /// Makes a durable copy of the replica of `name.group`, which must not be open, unless that is done.
    pub async fn keep(&self, name: CopyName, parted: Option<Timestamp>) -> Result<(), DiskError> {
        if !(self.labels()?.iter()).any(|it| it.0 == name && it.1 != Label::Begun) {
            self.label(name, Label::Begun)?;
            self.disk.store.flush().await?;
            self.clear(name, &Space::ALL).await?;
            if let Err(error) = self.copy_store(name).await {
                self.clear(name, &Space::ALL).await?;
                return Err(error);
            }
            self.apply_log(name).await?;
            let (key, mut batch) = (codec::encode(&(PARTED, name)), Batch::default());
            batch.put(CORNER, Space::State, &[&key], &[&codec::encode(&parted)]);
            self.disk.store.write(&batch)?;
            self.label(name, Label::Unlisted)?;
            tracing::warn!(of = name.group.name(), "set aside a lost history's copy");
        }
        self.disk.store.flush().await
    }

    /// Answers for a node that is in this `generation`.
    pub async fn discards(
        &self,
        AskSetAsideDiscards { name, cut, from }: AskSetAsideDiscards,
        generation: Generation,
    ) -> Result<Option<DiscardPage>, DiskError> {
        if !generation.is_fenced() || !self.unlisted()?.contains(&name) {
            return Ok(None);
        }
        let (view, mut state) = (self.view(name), Replicated::new(name.group));
        state.load(&view)?;
        // The recovery that knew this moment may have ended without the copy.
        let cut = self.parted(name)?.map_or(cut, |it| it.min(cut));
        // Rows that it has given to a child count too, since the child's disks may have gone back.
        let scope = Scope::later_than(cut, SlotRange::ALL);
        let walk = Walk::of(Box::new(view), name.group, scope, &self.settings)?;
        let page = match from.prepared_page(&state, &self.settings)? {
            ControlFlow::Break(page) => page,
            ControlFlow::Continue(from) => {
                let page = self.host.offload(move || walk.page(&from));
                page.await?.into()
            }
        };
        if page.next.is_none() && base::planted!("take-a-draft-for-a-file") {
            self.note_listed(name, generation).await?;
        }
        Ok(Some(page.without_change_log()))
    }

    /// For a node that is in this `generation`.
    pub async fn note_listed(
        &self,
        name: CopyName,
        generation: Generation,
    ) -> Result<(), DiskError> {
        if generation.is_fenced() && self.unlisted()?.contains(&name) {
            self.label(name, Label::ListedIn(generation))?;
            self.disk.store.flush().await?;
        }
        Ok(())
    }

    fn parted(&self, name: CopyName) -> Result<Option<Timestamp>, DiskError> {
        let saved = (self.disk.store).get(CORNER, Space::State, &codec::encode(&(PARTED, name)))?;
        Ok(saved.map_or(Ok(None), |it| codec::decode(&it))?)
    }

    async fn copy_store(&self, name: CopyName) -> Result<(), DiskError> {
        let store = &*self.disk.store;
        for space in Space::ALL {
            let (prefix, mut next) = (name.prefix(space), Some(Vec::new()));
            while let Some(start) = next {
                if (store.medium().space()).is_some_and(|it| it.free_bytes < LEAST_FREE_BYTES) {
                    return Err(DiskError(format!(
                        "it has no room to set aside its copy of {}, which may have commits that the \
                         cluster has lost\n\
                         hint: make room without touching this folder, and start the node again",
                        name.group.name()
                    )));
                }
                let copy = |key: &[u8], value: &[u8], batch: &mut Batch| {
                    batch.put(CORNER, Space::State, &[&prefix, key], &[value]);
                };
                next = rewrite_page(store, (name.group, space), (&start, None), copy)?;
                self.await_room().await;
            }
        }
        Ok(())
    }

    /// Entries that never committed are applied too. They can only prepare, or finish as an oracle decided.
    async fn apply_log(&self, name: CopyName) -> Result<(), DiskError> {
        let mut state = Replicated::new(name.group);
        state.load(&self.view(name))?;
        let indexes = multiraft::entries_that_follow_the_store(&self.disk, name.group)?;
        for index in indexes.filter(|_| !base::planted!("set-aside-without-the-log")) {
            let mut batch = Batch::default();
            multiraft::read_commands(&self.disk, name.group, index, |commands| {
                let mut results = commands.iter().map(|it| state.apply(it, &mut batch));
                results.try_for_each(|it| it.map_err(|error| DiskError(error.to_string())))
            })?;
            self.write(name, &batch).await?;
        }
        let mut batch = Batch::default();
        state.save(&mut batch);
        self.write(name, &batch).await
    }

    /// Makes in the copy the `changes` that were meant for its replica.
    async fn write(&self, name: CopyName, changes: &Batch) -> Result<(), DiskError> {
        let mut batch = Batch::default();
        for (_, space, change) in changes.changes() {
            let prefix = name.prefix(space);
            match change {
                Change::Put { key, value } => {
                    batch.put(CORNER, Space::State, &[&prefix, key], &[value]);
                }
                Change::Delete { key } => batch.delete(CORNER, Space::State, &[&prefix, key]),
                Change::Clear => {
                    self.disk.store.write(&std::mem::take(&mut batch))?;
                    self.clear(name, &[space]).await?;
                }
            }
        }
        self.disk.store.write(&batch)?;
        self.await_room().await;
        Ok(())
    }

    /// Only for a copy that is not whole.
    async fn clear(&self, name: CopyName, spaces: &[Space]) -> Result<(), DiskError> {
        let delete = |key: &[u8], _: &[u8], batch: &mut Batch| {
            batch.delete(CORNER, Space::State, &[key]);
        };
        for &space in spaces {
            let (mut next, end) = (Some(name.prefix(space)), name.end(space));
            while let Some(start) = next {
                let keys = (&start[..], Some(&end[..]));
                next = rewrite_page(&*self.disk.store, (CORNER, Space::State), keys, delete)?;
                self.await_room().await;
            }
        }
        Ok(())
    }

    async fn await_room(&self) {
        self.host.give_way().await;
        while !self.disk.store.has_room_to_spare() {
            self.host.sleep(PAUSE).await;
        }
    }

    fn view(&self, name: CopyName) -> CopyView {
        let corner = self.disk.store.freeze(CORNER);
        CopyView { corner, name }
    }

    fn labels(&self) -> Result<Vec<(CopyName, Label)>, DiskError> {
        let mut labels = Vec::new();
        let mut collect = |key: &[u8], value: &[u8]| {
            labels.push(codec::decode(&[&key[1..], value].concat()));
            ControlFlow::Continue(())
        };
        (self.disk.store).scan(CORNER, Space::State, &[LABEL], Some(&[ITEM]), &mut collect)?;
        Ok(labels.into_iter().collect::<Result<_, _>>()?)
    }

    fn label(&self, name: CopyName, label: Label) -> Result<(), DiskError> {
        let (key, mut batch) = (codec::encode(&(LABEL, name)), Batch::default());
        batch.put(CORNER, Space::State, &[&key], &[&codec::encode(&label)]);
        self.disk.store.write(&batch)
    }
}

/// Writes what `rewrite` makes of the first keys from `start`. Returns the next key, if there is one.
fn rewrite_page(
    store: &dyn Store,
    (group, space): (GroupId, Space),
    (start, end): (&[u8], Option<&[u8]>),
    rewrite: impl Fn(&[u8], &[u8], &mut Batch),
) -> Result<Option<Vec<u8>>, DiskError> {
    let (mut batch, mut next) = (Batch::default(), None);
    store.scan(group, space, start, end, &mut |key, value| {
        if batch.size_bytes() >= PAGE_BYTES {
            next = Some(key.to_vec());
            return ControlFlow::Break(());
        }
        rewrite(key, value, &mut batch);
        ControlFlow::Continue(())
    })?;
    store.write(&batch).map(|()| next)
}

impl CopyName {
    fn prefix(self, space: Space) -> Vec<u8> {
        codec::encode(&(ITEM, self, space as u8))
    }

    fn end(self, space: Space) -> Vec<u8> {
        codec::encode(&(ITEM, self, space as u8 + 1))
    }
}

/// Shows one copy under the keys that it had as a replica.
struct CopyView {
    corner: Box<dyn View + Send + Sync>,
    name: CopyName,
}

impl View for CopyView {
    fn get(&self, _: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let key = [&self.name.prefix(space), key].concat();
        self.corner.get(CORNER, Space::State, &key)
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        let prefix = self.name.prefix(stretch.space);
        let prefixed = |key: &[u8]| [&prefix, key].concat();
        let end = (stretch.end).map_or_else(|| self.name.end(stretch.space), prefixed);
        let stretch = Stretch {
            group: CORNER,
            space: Space::State,
            start: &prefixed(stretch.start),
            end: Some(&end),
            direction: stretch.direction,
        };
        let mut visit = |key: &[u8], value: &[u8]| visitor(&key[prefix.len()..], value);
        self.corner.walk(stretch, &mut visit)
    }
}
