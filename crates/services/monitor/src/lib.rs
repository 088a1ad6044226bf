//! What a real node shows to whoever is on call.
//!
//! Nothing here can change what the cluster does, and none of it runs under the simulator.

mod vitals;

use std::cell::OnceCell;
use std::path::PathBuf;
use std::rc::Rc;

use base::Host;
use node::Node;
use tls::Credentials;

/// What only the process knows of its node.
#[derive(Clone)]
pub struct Setup {
    /// Where it keeps its rows or its log, if it has any.
    pub folder: Option<PathBuf>,
    pub credentials: Option<Credentials>,
}

/// Starts watching a node, on the node's own thread. It may be long before that has `started`.
pub fn start(host: &Host, setup: Setup, started: Rc<OnceCell<Node>>) {
    host.spawn(vitals::watch(host.clone(), setup, started));
}
