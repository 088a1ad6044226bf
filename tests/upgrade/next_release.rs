//! What the made-up next release adds: a message and a log command, neither of which this release can read.

use std::rc::Rc;
use std::sync::Once;
use std::time::Duration;

use base::{Slot, VersionRange};
use protocol::{Refusal, Verb};
use serde::{Deserialize, Serialize};

use crate::leader::Leader;
use crate::machine::Command;
use crate::shards::DataNode;

#[derive(Serialize, Deserialize)]
pub struct Greet;

impl Verb for Greet {
    type Answer = ();
    const METHOD: rpc::Method = rpc::Method::Greet;
}

/// With `IGNORE_CLUSTER_VERSION` set, it breaks the rule, so that the test can show that it would notice.
pub(crate) async fn keep_greeting(node: Rc<DataNode>) {
    let is_hasty = std::env::var_os("IGNORE_CLUSTER_VERSION").is_some();
    loop {
        node.host.sleep(Duration::from_millis(100)).await;
        if node.router.cluster_version() >= VersionRange::THIS_BUILD.newest || is_hasty {
            let _sent_again_soon = node.router.call_at(Slot(node.host.random() as u32), Greet).await;
        }
    }
}

pub(crate) async fn greet(leader: Rc<Leader>, _: Greet) -> Result<(), Refusal> {
    Ok(leader.log(&Command::Greet).await?)
}

pub(crate) fn apply() {
    static FIRST: Once = Once::new();
    FIRST.call_once(|| tracing::info!("applied a greeting"));
}
