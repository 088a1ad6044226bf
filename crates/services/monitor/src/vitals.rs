//! Watches what runs out: the room on a node's disk, and its certificates.

use std::time::Duration;

use node::Node;
use placement::{DiskSpace, Vitals, Warning};
use tls::{Credentials, Expiry};

use crate::{Monitor, Setup};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A warning that still stands is logged again after this many looks.
const REMINDER_LOOKS: u64 = 3600;
/// A disk is nearly full below this share, in percent, and this many bytes. One compaction may need more.
const NEARLY_FULL: (u64, u64) = (5, 512 << 20);

impl Monitor {
    pub(crate) async fn watch_vitals(&self) {
        let mut logged = Vec::new();
        for look in 0u64.. {
            let vitals = self.setup.vitals();
            for warning in &vitals.warnings {
                if look % REMINDER_LOOKS == 0 || !logged.contains(warning) {
                    tracing::warn!("this node {}", warning.text);
                }
            }
            logged.clone_from(&vitals.warnings);
            let _unheard = self
                .node
                .ask(async |node: Node| node.reporter().note_vitals(vitals))
                .await;
            self.host.sleep(LOOK_EVERY).await;
        }
    }
}

impl Setup {
    pub(crate) fn disk_space(&self) -> Option<DiskSpace> {
        let found = rustix::fs::statvfs(self.folder.as_ref()?).ok()?;
        Some(DiskSpace {
            free_bytes: found.f_bavail.saturating_mul(found.f_frsize),
            total_bytes: found.f_blocks.saturating_mul(found.f_frsize),
        })
    }

    pub(crate) fn expiries(&self) -> Vec<Expiry> {
        self.credentials
            .as_ref()
            .map(Credentials::expiries)
            .unwrap_or_default()
    }

    fn vitals(&self) -> Vitals {
        let disk = self.disk_space();
        let near = self.expiries().into_iter().filter(Expiry::is_near);
        let of_certificates = near.map(|expiry| Warning {
            text: format!("has {expiry}; renew it, or new connections fail"),
            is_urgent: expiry.has_passed(),
        });
        Vitals {
            http_address: self.http_address.clone(),
            disk,
            warnings: of_certificates.chain(disk.and_then(lack_of_room)).collect(),
        }
    }
}

fn lack_of_room(disk: DiskSpace) -> Option<Warning> {
    let levels = [NEARLY_FULL, DiskSpace::FILLING];
    let level = levels.into_iter().find(|it| disk.is_below(*it))?;
    Some(Warning {
        text: format!(
            "has a disk that is over {}% full; make room, or it stops",
            100 - level.0
        ),
        is_urgent: level == NEARLY_FULL,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_warned_of_as_it_fills_and_is_urgent_only_when_little_is_left() {
        let urgency = |free_mib: u64, total_gib: u64| {
            let (free_bytes, total_bytes) = (free_mib << 20, total_gib << 30);
            lack_of_room(DiskSpace {
                free_bytes,
                total_bytes,
            })
            .map(|it| it.is_urgent)
        };
        assert_eq!(
            [400, 80, 10].map(|free| urgency(free, 1)),
            [None, Some(false), Some(true)]
        );
        assert_eq!(
            [70_000, 9_000, 500].map(|free| urgency(free, 4000)),
            [None, Some(false), Some(true)]
        );
    }
}
