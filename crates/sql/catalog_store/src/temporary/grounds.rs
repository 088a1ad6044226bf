//! Publishes what a session's temporary objects rest on, so that other sessions' definitions can spare it.
//!
//! The row is committed with the objects, by a transaction that has locked each ground as the maker of any
//! dependent object does. So a definition that has its own locks, and then reads these rows, misses none.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Key, TableId};
use binder::definition::{Alteration, Ground};
use catalog::Catalog;
use coordinator::Change;
use failure::Failure;
use types::{SqlError, Value, key, row};

use super::lease;
use crate::{Catalogs, stored};

/// Every such row's key begins with this, so that one shard can list them.
const PREFIX: &str = "grounds";
/// A session that has just ended gives up its grounds in the background, so a refusal waits this often.
const MAX_PAUSES: usize = 10;
const PAUSE: Duration = Duration::from_millis(50);

/// The change that replaces those of the lease of `holder`.
pub fn publication(holder: i64, grounds: &BTreeSet<Ground>) -> (Key, Change) {
    let json = serde_json::to_string(grounds).expect("they are plain data");
    let row = (!grounds.is_empty()).then(|| row::encode(&[holder.into(), json.into()]));
    let key = key::encode(TableId::TEMPORARY_LEASES, &[PREFIX.into(), holder.into()]);
    (key, Change::Put(row))
}

impl Catalogs {
    /// Fails if `alteration` would harm the temporary objects of any session but that of `own_holder`.
    pub(crate) async fn spare_temporary(
        &self,
        before: &Catalog,
        alteration: &Alteration,
        own_holder: Option<i64>,
    ) -> Result<(), Failure> {
        let mut permanent = alteration.changed.iter().filter(|it| !it.is_temporary());
        if !permanent.any(|it| before.object(*it).is_some())
            || base::planted!("change-under-a-temporary-object")
        {
            return Ok(());
        }
        let mut pauses = 0;
        while let Some(refusal) = self.find_harm(before, alteration, own_holder).await? {
            if pauses == MAX_PAUSES {
                return Err(refusal.into());
            }
            pauses += 1;
            self.host.sleep(PAUSE).await;
        }
        Ok(())
    }

    async fn find_harm(
        &self,
        before: &Catalog,
        alteration: &Alteration,
        own_holder: Option<i64>,
    ) -> Result<Option<SqlError>, Failure> {
        let now = self.coordinator.begin_beside_locks().await?;
        let rows = stored::scan(&now.reader(), TableId::TEMPORARY_LEASES, PREFIX.into(), 2).await?;
        for row in rows {
            let (holder, grounds) = decode(&row)?;
            base::effort::progress(grounds.len());
            let refusal = (grounds.iter()).find_map(|it| it.check(before, alteration).err());
            if refusal.is_some()
                && Some(holder) != own_holder
                && !lease::end_if_expired(&self.coordinator, &now, holder).await?
            {
                return Ok(refusal);
            }
        }
        Ok(None)
    }
}

fn decode(row: &[Value]) -> Result<(i64, Vec<Ground>), SqlError> {
    match row {
        [Value::Integer(holder), Value::Text(json)] => Ok((
            *holder,
            serde_json::from_str(json).map_err(stored::damaged)?,
        )),
        _ => Err(stored::damaged("a session's grounds are malformed")),
    }
}
