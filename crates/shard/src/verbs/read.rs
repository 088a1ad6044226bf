//! Reads rows by key, at the caller's snapshot.

use std::rc::Rc;

use crate::leader::Leader;
use crate::protocol::{Found, Read, Refusal};
use crate::versions::Version;

pub async fn read(leader: Rc<Leader>, Read { caller, keys }: Read) -> Result<Vec<Found>, Refusal> {
    leader.admit(caller).await?;
    let (locks, sight) = (leader.locks.borrow(), leader.sight(caller));
    let (mut page, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    for key in &keys {
        let latest = leader.node.host.or_halt(leader.versions().latest(key));
        let locked = locks.get(key).and_then(|lock| lock.as_seen_by(caller));
        let spilled = |latest: &Version| sight.uncommitted(latest.committed, latest.row.as_deref());
        let uncommitted = locked.or_else(|| spilled(latest.as_ref()?));
        let stored = leader.versions().row_in_sight(key, latest, &sight);
        let stored = leader.node.host.or_halt(stored);
        let found = match uncommitted {
            Some(uncommitted) => uncommitted.over(stored)?,
            None => Found::Certain(stored.map(|(_, row)| row)),
        };
        bytes += match &found {
            Found::Certain(row) => row.as_ref().map_or(0, |row| row.len()),
            Found::InDoubt(doubt) => doubt.size_bytes(),
        };
        page.push(found);
        if bytes >= leader.node.settings.page_bytes {
            break;
        }
    }
    Ok(page)
}
