//! Renews the table tombstones that `recover --keep-later` has made void, or lost.
//!
//! Such a recovery may keep a table tombstone and lose its drop, or the reverse. So shards heed none from
//! before it, and only the catalog can tell which storage is unused. Storage that was once dropped or named,
//! and that no definition names now, is never named again.

use std::collections::BTreeSet;

use base::{KeySpan, TableId, Timestamp};
use catalog::Object;
use coordinator::{Coordinator, Reader, Scan};
use failure::Failure;
use types::{Selected, SqlError, SqlState, Value};

use super::news::announce;
use super::stored;

const MAX_TOMBSTONES_IN_A_WRITE: usize = 1024;

/// Has the shards reclaim whatever is now unused, of the storage that has a table tombstone or was in use at
/// the moment `earlier`.
pub async fn reclaim_dropped_storage(
    coordinator: &Coordinator,
    earlier: Option<Timestamp>,
) -> Result<(), Failure> {
    let mut unused = match earlier {
        Some(moment) => storage_as_of(coordinator, moment).await?,
        None => BTreeSet::new(),
    };
    let mut txn = coordinator.begin().await?;
    let reader = txn.reader().detached();
    let note = |id: Value| {
        let id = id
            .as_integer()
            .ok_or_else(|| stored::damaged("a tombstone names no storage"))?;
        unused.insert(TableId(id.cast_unsigned()));
        Ok(())
    };
    visit_column(&reader, TableId::TABLE_TOMBSTONES, 0, note).await?;
    let unused = Vec::from_iter(unused.difference(&storage(&reader).await?).copied());
    if unused.is_empty() {
        return Ok(());
    }
    let start = Some(txn.id().start());
    let epoch = txn.catalog_epoch();
    txn.changes_catalog();
    for ids in unused.chunks(MAX_TOMBSTONES_IN_A_WRITE) {
        txn.write(
            ids.iter()
                .map(|id| stored::table_tombstone(*id, epoch, start))
                .collect(),
        )
        .await?;
    }
    announce(&mut txn, []).await?;
    txn.commit().await?;
    Ok(())
}

/// Nothing is known of a moment that history no longer reaches.
async fn storage_as_of(
    coordinator: &Coordinator,
    moment: Timestamp,
) -> Result<BTreeSet<TableId>, Failure> {
    let mut txn = coordinator.begin().await?;
    txn.import_snapshot(moment);
    match storage(&txn.reader().detached()).await {
        Err(it) if it.error.state == SqlState::SNAPSHOT_TOO_OLD => Ok(BTreeSet::new()),
        found => found,
    }
}

/// All that any database's definitions name.
async fn storage(reader: &Reader) -> Result<BTreeSet<TableId>, Failure> {
    let mut named = BTreeSet::new();
    let note = |definition| {
        named.extend(
            stored::parse::<Object>(&definition)?
                .iter()
                .flat_map(Object::storage),
        );
        Ok(())
    };
    visit_column(
        reader,
        TableId::DEFINITIONS,
        stored::DEFINITION_COLUMN,
        note,
    )
    .await?;
    Ok(named)
}

async fn visit_column(
    reader: &Reader,
    table: TableId,
    column: usize,
    mut visit: impl FnMut(Value) -> Result<(), SqlError>,
) -> Result<(), Failure> {
    let mut pages = reader.scan(Scan::of_columns(KeySpan::table(table), [column]));
    while let Some(Selected::Rows(rows)) = pages.next().await? {
        rows.into_iter().flatten().try_for_each(&mut visit)?;
    }
    Ok(())
}
