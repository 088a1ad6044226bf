//! Whether a node should be restarted, and whether it should be given work.

use std::time::Duration;

use node::Node;
use placement::Report;

use crate::Monitor;
use crate::handle::NoAnswer;

const VERDICT_LIFE: Duration = Duration::from_millis(200);

impl Monitor {
    /// A node that waits for others is alive, since a restart would not help it.
    pub(crate) async fn liveness(&self) -> Result<(), String> {
        match self.node.ask(async |_| ()).await {
            Ok(()) | Err(NoAnswer::Starting) => Ok(()),
            Err(stuck) => Err(stuck.to_string()),
        }
    }

    pub(crate) async fn readiness(&self) -> Result<(), String> {
        let question = async |node: Node| match node.front() {
            Some(front) => front.readiness().await.map_err(String::from),
            None => of_replicas(&node.reporter().report().await),
        };
        let verdict = async { self.node.ask(question).await.map_err(|it| it.to_string())? };
        self.readiness.get(VERDICT_LIFE, verdict).await
    }
}

/// An oracle or a data node is ready once each of its replicas takes part in a group that is led.
fn of_replicas(report: &Report) -> Result<(), String> {
    report.replicas.iter().try_for_each(|replica| {
        let group = replica.group.name();
        match (&replica.waiting, &replica.leader) {
            (Some(_), _) => Err(format!("its replica of {group} has yet to catch up")),
            (_, None) => Err(format!("it knows of no leader of {group}")),
            _ => Ok(()),
        }
    })
}
