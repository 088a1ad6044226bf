//! Reads stored rows from every shard at once, through failovers and splits.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;

use base::{Key, KeySpan, Slot, SlotRange, TableId};
use bytes::Bytes;
use coordinator::{Reader, TxnError};
use engine::Image;
use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use protocol::{Export, Exported, Refusal, Route, ToShard};

use crate::{Error, Job};

/// Takes the rows of one shard, nearly in order.
pub trait Sink {
    fn push(&mut self, key: Key, row: &[u8]);
    async fn end_page(&mut self) -> Result<(), Error>;
    async fn close(self) -> Result<(), Error>;
}

/// The rows of some slots that have yet to be read.
struct Rest {
    slots: SlotRange,
    span: KeySpan,
}

/// The storage to read.
pub struct Tables {
    named: BTreeSet<TableId>,
    /// Storage that no definition names yet.
    pub unnamed: Range<TableId>,
}

impl From<BTreeSet<TableId>> for Tables {
    fn from(named: BTreeSet<TableId>) -> Self {
        let unnamed = TableId(0)..TableId(0);
        Self { named, unnamed }
    }
}

impl Tables {
    fn contains(&self, table: TableId) -> bool {
        self.unnamed.contains(&table) || self.named.contains(&table)
    }

    fn first_from(&self, table: TableId) -> Option<TableId> {
        let unnamed = Some(table.max(self.unnamed.start)).filter(|it| self.unnamed.contains(it));
        unnamed
            .iter()
            .chain(self.named.range(table..).next())
            .min()
            .copied()
    }

    fn last(&self) -> Option<TableId> {
        let unnamed = (!self.unnamed.is_empty()).then(|| TableId(self.unnamed.end.0 - 1));
        unnamed.max(self.named.last().copied())
    }
}

/// Some tables, as of a reader's snapshot.
#[derive(Clone, Copy)]
struct Wanted<'a> {
    reader: &'a Reader,
    tables: &'a Tables,
}

impl Job<'_> {
    pub(crate) async fn export_catalog(&self, reader: &Reader) -> Result<Image, Error> {
        let own = (0..Image::FIRST_USER_TABLE.0).map(TableId);
        let (tables, image) = (
            BTreeSet::from_iter(own.filter(|it| Image::includes(*it))).into(),
            RefCell::default(),
        );
        self.export(reader, &tables, || &image).await?;
        Ok(image.into_inner())
    }

    /// Gives each row of `tables` that `reader` sees to one of the sinks that it opens.
    pub(crate) async fn export<S: Sink>(
        &self,
        reader: &Reader,
        tables: &Tables,
        open: impl Fn() -> S,
    ) -> Result<(), Error> {
        let (Some(first), Some(last)) = (tables.first_from(TableId(0)), tables.last()) else {
            return Ok(());
        };
        let (start, end) = (KeySpan::table(first).start, KeySpan::table(last).end);
        let (slots, span) = (SlotRange::ALL, KeySpan { start, end });
        let (mut waiting, mut running) = (vec![Rest { slots, span }], FuturesUnordered::new());
        loop {
            while running.len() < self.settings.parallelism
                && let Some(mut rest) = waiting.pop()
            {
                let route = self.cluster.coordinator.router().route(rest.slots.first);
                waiting.extend(rest.split_after(route.slots.last));
                running.push(self.export_shard(Wanted { reader, tables }, route, rest, open()));
            }
            match running.try_next().await? {
                Some(rest) => waiting.extend(rest),
                None => return Ok(()),
            }
        }
    }

    /// Returns what is left, if the shard has given up some of its slots.
    async fn export_shard(
        &self,
        wanted: Wanted<'_>,
        route: Route,
        mut rest: Rest,
        mut sink: impl Sink,
    ) -> Result<Option<Rest>, Error> {
        let Wanted { reader, tables } = wanted;
        let left = loop {
            let (snapshot, span) = (reader.snapshot(), rest.span.clone());
            let Some(mut page) = self.page(route, Export { snapshot, span }).await? else {
                base::rare!("backup: a shard splits while it is exported");
                break Some(rest);
            };
            let is_wanted =
                |key: &Key| rest.slots.contains(key.slot()) && tables.contains(key.table());
            for row in page.rows() {
                let (key, row) = row.map_err(|it| Error::Refused(format!("a shard sent {it}")))?;
                if is_wanted(&key) {
                    sink.push(key, row);
                }
            }
            page.unsettled.retain(is_wanted);
            let rows = self
                .insist(async || Ok(reader.get(&page.unsettled).await?))
                .await?;
            for (key, row) in page.unsettled.into_iter().zip(rows) {
                row.inspect(|row| sink.push(key, row));
            }
            sink.end_page().await?;
            match page.next.and_then(|it| first_wanted_from(it, tables)) {
                Some(start) => rest.span.start = start,
                None => break None,
            }
        };
        sink.close().await?;
        Ok(left)
    }

    /// `None` if the route is out of date.
    async fn page(&self, route: Route, verb: Export) -> Result<Option<Exported>, Error> {
        let request = ToShard { route, verb };
        self.insist(
            async || match self.cluster.coordinator.router().call(&request).await {
                Ok(page) => Ok(Some(page)),
                Err(Refusal::SplitOff(_)) => Ok(None),
                Err(refusal) => Err(TxnError::from(refusal).into()),
            },
        )
        .await
    }
}

/// Steps over the rows of dropped tables, which may be many.
fn first_wanted_from(key: Vec<u8>, tables: &Tables) -> Option<Vec<u8>> {
    let table = Key::from_bytes(&key).map_or(TableId(0), |it| it.table());
    Some(key.max(KeySpan::table(tables.first_from(table)?).start))
}

impl Rest {
    /// Gives up any slots above `last`.
    fn split_after(&mut self, last: Slot) -> Option<Self> {
        (last < self.slots.last).then(|| {
            let (first, last) = (
                Slot(last.0 + 1),
                std::mem::replace(&mut self.slots.last, last),
            );
            Self {
                slots: SlotRange { first, last },
                span: self.span.clone(),
            }
        })
    }
}

impl Sink for &RefCell<Image> {
    fn push(&mut self, key: Key, row: &[u8]) {
        self.borrow_mut()
            .set(key, Some(Bytes::copy_from_slice(row)));
    }

    async fn end_page(&mut self) -> Result<(), Error> {
        Ok(())
    }

    async fn close(self) -> Result<(), Error> {
        Ok(())
    }
}
