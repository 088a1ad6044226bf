//! Watches a node's certificates, and logs all that the node warns of.

use std::time::Duration;

use node::Node;
use placement::{Vitals, Warning};
use tls::{Credentials, Expiry};

use crate::{Monitor, Setup};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A warning that still stands is logged again after this many looks.
const REMINDER_LOOKS: u64 = 3600;

impl Monitor {
    pub(crate) async fn watch_vitals(&self) {
        let mut logged = Vec::new();
        for look in 0u64.. {
            let vitals = self.setup.vitals();
            let own = vitals.warnings.clone();
            let all = self.node.ask(async |node: Node| {
                node.reporter().note_vitals(vitals);
                node.reporter().report().await.vitals.warnings
            });
            let warnings = all.await.unwrap_or(own);
            for warning in &warnings {
                if look % REMINDER_LOOKS == 0 || !logged.contains(warning) {
                    tracing::warn!("this node {}", warning.text);
                }
            }
            logged = warnings;
            self.host.sleep(LOOK_EVERY).await;
        }
    }
}

impl Setup {
    pub(crate) fn expiries(&self) -> Vec<Expiry> {
        self.credentials
            .as_ref()
            .map(Credentials::expiries)
            .unwrap_or_default()
    }

    fn vitals(&self) -> Vitals {
        let near = self.expiries().into_iter().filter(Expiry::is_near);
        let of_certificates = near.map(|expiry| Warning {
            text: format!("has {expiry}; renew it, or new connections fail"),
            is_urgent: expiry.has_passed(),
        });
        Vitals {
            http_address: self.http_address.clone(),
            warnings: of_certificates.collect(),
            ..Vitals::default()
        }
    }
}
