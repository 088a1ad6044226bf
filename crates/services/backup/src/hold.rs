//! What a cluster keeps for a following backup: a durable hold on the history that has yet to be copied.
//!
//! The hold also notes how far the manifest is about to reach. That commits after all that the manifest will
//! cover. So a cluster which has lost any of those commits has lost the note too, and the backup is not continued.

use std::time::Duration;

use base::{ClusterVersion, Timestamp, codec};
use changes::{BACKUP_PREFIX, Hold, Holds};

use crate::{Error, Job, Manifest};

/// A backup is sound without its note, so it does not wait long for the cluster to take that.
const NOTE_TIMEOUT: Duration = Duration::from_secs(5);
/// A hold that is abandoned lapses much sooner. After this long it also gives up its place in the list.
const LIFE: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// The life of a hold until its follower has first advanced it. No manifest may name it before then, and so
/// nobody could release it if the follower died.
const FIRST_LIFE: Duration = Duration::from_secs(60 * 60);

impl Job<'_> {
    /// The hold begins at the present, which the backup has yet to reach.
    pub(crate) async fn create_hold(&self, manifest: &Manifest) -> Result<(), Error> {
        let describe = |hold: &mut Hold| renew(hold, hold.position + FIRST_LIFE, manifest.through);
        let create = async || {
            Ok(self
                .holds()
                .create_with(&name_of(manifest), describe)
                .await?)
        };
        self.transact(create).await.map(drop)
    }

    /// Lets go of what `written` covers, and notes that the next manifest will reach `next`. Returns the hold's position.
    pub(crate) async fn advance_hold(
        &self,
        written: &Manifest,
        next: Timestamp,
    ) -> Result<Timestamp, Error> {
        let advance = |holds: &mut [Hold], now| {
            let hold = holds
                .iter_mut()
                .find(|it| it.name == name_of(written))
                .ok_or(Error::NotHeld)?;
            if codec::decode(&hold.detail).ok() < Some(written.through)
                && !base::planted!("follow-a-cluster-that-went-back")
            {
                return Err(Error::WentBack);
            }
            hold.advance(
                match base::planted!("let-history-go-before-it-is-backed-up") {
                    true => next,
                    false => written.through,
                },
            );
            renew(hold, now + LIFE, next);
            Ok(hold.position)
        };
        self.transact(async || {
            self.holds()
                .edit(|holds, now| Ok(advance(holds, now)))
                .await?
        })
        .await
    }

    pub(crate) async fn release_hold(&self, manifest: &Manifest) -> Result<(), Error> {
        self.transact(async || Ok(self.holds().release(&name_of(manifest)).await?))
            .await
            .map(drop)
    }

    /// For a `manifest` that could not be published. Its write may have landed all the same, so the hold
    /// stays if the place now shows that manifest, or cannot be read.
    pub(crate) async fn release_unpublished_hold(&self, manifest: &Manifest) {
        if let Ok(found) = crate::read_manifest(self.repository).await
            && found.is_none_or(|it| name_of(&it) != name_of(manifest))
        {
            let releasing = self.release_hold(manifest);
            let _or_it_expires = self.cluster.host.timeout(NOTE_TIMEOUT, releasing).await;
        }
    }

    /// Tells the cluster how far a manifest reaches, once that has been written. If this fails, the cluster
    /// only takes its last backup for older than it is.
    pub(crate) async fn note_published(&self, manifest: &Manifest) {
        if manifest.cluster_version >= ClusterVersion::V8 {
            let note = async || {
                Ok(changes::note_backup(&self.cluster.coordinator, manifest.through).await?)
            };
            let _errs_on_the_safe_side = (self.cluster.host)
                .timeout(NOTE_TIMEOUT, self.transact(note))
                .await;
        }
    }

    /// Whether anything but a backup reads the cluster's changes.
    pub(crate) async fn has_feeds(&self) -> Result<bool, Error> {
        let holds = self.holds().list().await?;
        Ok(holds.iter().any(|it| !it.name.starts_with(BACKUP_PREFIX)))
    }

    fn holds(&self) -> Holds {
        Holds::new(&self.cluster.coordinator)
    }
}

fn name_of(manifest: &Manifest) -> String {
    format!("{BACKUP_PREFIX}{:016x}", manifest.rows.name)
}

fn renew(hold: &mut Hold, expiry: Timestamp, reach: Timestamp) {
    let noted = codec::decode(&hold.detail).unwrap_or_default();
    (hold.expires, hold.detail) = (Some(expiry), codec::encode(&reach.max(noted)));
}
