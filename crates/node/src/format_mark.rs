//! Keeps a folder's format mark at least as high as the cluster version.
//!
//! An operator has every folder marked before the version rises. A folder that was empty or put back since
//! then is marked as soon as its node sees the map.

use std::rc::Rc;
use std::sync::Arc;

use base::{ClusterVersion, Host};
use placement::messages::MarkFormat;
use placement::{ClusterMap, Refusal, Reporter};
use rpc::Server;
use storage::FormatMark;

#[derive(Clone)]
pub(crate) struct Marker {
    host: Host,
    reporter: Reporter,
    mark: Arc<dyn FormatMark>,
}

impl Marker {
    /// Refuses a folder that this build must not open, and otherwise answers for it from now on.
    pub fn serve(
        host: &Host,
        server: &Server,
        reporter: &Reporter,
        mark: Arc<dyn FormatMark>,
    ) -> Result<Self, Refusal> {
        let (host, reporter, found) = (host.clone(), reporter.clone(), mark.get());
        let marker = Self {
            host,
            reporter,
            mark,
        };
        marker.check(found)?;
        marker.reporter.note_format(found);
        let this = marker.clone();
        server.serve(move |MarkFormat(version)| {
            let this = this.clone();
            async move { this.raise(version).await.is_ok() }
        });
        Ok(marker)
    }

    /// `later_than` waits for a map whose cluster version is above the one that it is given.
    pub fn follow(self, later_than: impl AsyncFn(ClusterVersion) -> Rc<ClusterMap> + 'static) {
        self.host.clone().spawn(async move {
            loop {
                let map = later_than(self.mark.get()).await;
                self.host.or_halt(self.raise(map.cluster_version()).await);
            }
        });
    }

    async fn raise(&self, version: ClusterVersion) -> Result<(), Refusal> {
        self.check(version)?;
        let mark = self.mark.clone();
        self.host
            .or_halt(self.host.offload(move || mark.raise(version)).await);
        self.reporter.note_format(version);
        Ok(())
    }

    fn check(&self, cluster: ClusterVersion) -> Result<(), Refusal> {
        match self.reporter.versions() {
            node if node.newest < cluster => Err(Refusal::Version { cluster, node }),
            _ => Ok(()),
        }
    }
}
