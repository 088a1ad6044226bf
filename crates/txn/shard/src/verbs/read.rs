//! Reads rows by key, at the caller's snapshot or as they are now.

use std::rc::Rc;

use base::Key;
use base::effort::memory::afford;
use protocol::{Caller, Found, Newest, Read, ReadNewest, Refusal};
use types::SqlError;

use crate::leader::Leader;
use crate::mvcc::uncommitted::NEWEST;
use crate::mvcc::versions::Version;
use crate::mvcc::visibility::Visibility;

pub async fn read(leader: Rc<Leader>, Read { caller, keys }: Read) -> Result<Vec<Found>, Refusal> {
    let wide_rows = &leader.node.wide_rows;
    wide_rows.await_turn(&leader.node.host, &keys).await;
    leader.admit(caller).await?;
    let visibility = leader.visibility(caller);
    let (mut page, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    for key in &keys {
        let found = leader.find(caller, &visibility, key)?;
        let row_bytes = match &found {
            Found::Certain(row) => row.as_ref().map_or(0, |row| row.len()),
            Found::InDoubt(doubt) => doubt.size_bytes(),
        };
        wide_rows.note(key, row_bytes);
        bytes += row_bytes;
        page.push(found);
        if bytes >= leader.node.settings.page_bytes {
            break;
        }
    }
    // It may wait long to be sent, behind others.
    afford(bytes).map_err(SqlError::from)?;
    Ok(page)
}

pub async fn read_newest(
    leader: Rc<Leader>,
    ReadNewest { caller, key }: ReadNewest,
) -> Result<Option<Newest>, Refusal> {
    let wide_rows = &leader.node.wide_rows;
    (wide_rows.await_turn(&leader.node.host, std::slice::from_ref(&key))).await;
    leader.admit(caller).await?;
    let latest = leader.latest_stored(&key);
    let find_at = |snapshot| {
        let reader = Caller { snapshot, ..caller };
        leader.find_over(latest.clone(), reader, &leader.visibility(reader), &key)
    };
    let now = match base::planted!("take-a-recent-row-for-the-newest") {
        true => caller.snapshot,
        false => NEWEST,
    };
    // A row that is newer than the caller's snapshot may be of a later schema than its plan.
    let (Found::Certain(row), Found::Certain(earlier)) = (find_at(now)?, find_at(caller.snapshot)?)
    else {
        return Ok(None);
    };
    let row_bytes = row.as_ref().map_or(0, |row| row.len());
    wide_rows.note(&key, row_bytes);
    afford(row_bytes).map_err(SqlError::from)?;
    let lease = leader.lease.until();
    Ok((row == earlier).then_some(Newest { row, lease }))
}

impl Leader {
    pub fn find(
        &self,
        reader: Caller,
        visibility: &Visibility,
        key: &Key,
    ) -> Result<Found, Refusal> {
        self.find_over(self.latest_stored(key), reader, visibility, key)
    }

    fn find_over(
        &self,
        latest: Option<Version>,
        reader: Caller,
        visibility: &Visibility,
        key: &Key,
    ) -> Result<Found, Refusal> {
        let locks = self.locks.borrow();
        let locked = locks.get(key).and_then(|lock| lock.as_seen_by(reader));
        let spilled =
            |latest: &Version| visibility.uncommitted(latest.committed, latest.row.as_deref());
        let mut uncommitted = locked.or_else(|| spilled(latest.as_ref()?));
        if let Some(view) = uncommitted.as_ref().and_then(|_| self.read_view(reader)) {
            self.check_cutoff(reader.txn)?;
            let earlier = uncommitted.map(|now| view.of(self.versions(), key.as_bytes(), now));
            uncommitted = self.node.host.or_halt(earlier.transpose());
        }
        let stored = self.versions().visible_row(key, latest, visibility);
        let stored = self.node.host.or_halt(stored);
        Ok(match uncommitted {
            Some(uncommitted) => uncommitted.over(stored)?,
            None => Found::Certain(stored.map(|(_, row)| row)),
        })
    }
}
