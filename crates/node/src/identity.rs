//! Whose disk this is. The record lives in the log, so it is copied or lost along with the data.
//! The store is a folder of its own, and so bears its owner's mark too.

use std::rc::Rc;

use base::{GroupId, codec};
use placement::{ClusterMap, Membership, Profile, Role};
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Durability, Log, LogChange, Space, Store};

use crate::StartError;
use crate::bootstrap_record::BootstrapRecord;

/// The version of the encodings on the disk, which new kinds of command or key leave as it is. It comes
/// first in the record, in every version.
const FORMAT: u32 = 2;
const OWNER_KEY: &[u8] = b"owner";

#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    pub membership: Membership,
    role: Role,
    name: String,
    /// Only an oracle keeps one.
    pub bootstrap_record: Option<BootstrapRecord>,
    /// Only a data node keeps one: the latest that it has acted on. It names the oracles, should those
    /// of `--join` be gone, and may be newer than what the last oracle has.
    pub map: Option<Rc<ClusterMap>>,
}

impl Identity {
    pub fn new(
        profile: &Profile,
        membership: Membership,
        bootstrap_record: Option<BootstrapRecord>,
    ) -> Self {
        Self {
            membership,
            role: profile.role,
            name: profile.name.clone(),
            bootstrap_record,
            map: None,
        }
    }

    /// Reads the identity, if the disk has one, and checks that it is that of the node `profile`.
    pub fn load(log: &dyn Log, profile: &Profile) -> Result<Option<Self>, StartError> {
        let Some(record) = log.recover(GroupId::NODE)?.record else {
            return Ok(None);
        };
        let damaged = |error| DiskError(format!("the node's identity holds {error}"));
        let mut record = &record[..];
        let format = codec::take(&mut record).map_err(damaged)?;
        if format != FORMAT {
            return Err(StartError::OtherFormat(format));
        }
        let identity: Self = codec::decode(record).map_err(damaged)?;
        if (identity.role, &identity.name) != (profile.role, &profile.name) {
            let Self { role, name, .. } = identity;
            return Err(StartError::OtherNode { role, name });
        }
        Ok(Some(identity))
    }

    pub async fn save(&self, log: &dyn Log) -> Result<(), DiskError> {
        let record = LogChange::SetRecord(codec::encode(&(FORMAT, self)).into());
        let changes = vec![(GroupId::NODE, record)];
        log.write(changes, Durability::Synced).await
    }
}

/// Marks a store that is new, and refuses another node's. A crash keeps no later batch without this.
pub(crate) fn claim_store(store: &dyn Store, membership: Membership) -> Result<(), StartError> {
    let mark = codec::encode(&membership);
    match store.get(GroupId::NODE, Space::State, OWNER_KEY)? {
        Some(found) if found == mark => Ok(()),
        Some(_) => Err(StartError::OtherStore),
        None => {
            let mut batch = Batch::default();
            batch.put(GroupId::NODE, Space::State, &[OWNER_KEY], &[&mark]);
            Ok(store.write(&batch)?)
        }
    }
}
