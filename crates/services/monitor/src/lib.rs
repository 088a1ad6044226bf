//! What a real node shows to whoever is on call: health checks, metrics, the console, and a log of
//! what has happened to the cluster.
//!
//! Invariants:
//! - It all runs on a thread of its own, and asks the node's thread only brief questions.
//! - What needs no login holds no user's data: no key, no statement, no name of a table or a role.
//! - The console is a SQL client of its own coordinator, so it can do only what its role can.
//!
//! None of this runs under the simulator, and the cluster depends on none of it.

mod cached;
mod console;
mod events;
mod handle;
mod http;
mod metrics;
mod readiness;
mod vitals;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use base::{Address, Host};
use node::{Admin, ClusterStatus, Node, Role, Unavailable};
use pgwire::Authenticator;
use tls::Credentials;

use self::cached::Cached;
pub use self::handle::NodeHandle;

/// What only the process knows of its node.
pub struct Setup {
    pub name: String,
    pub role: Role,
    pub oracles: Vec<Address>,
    pub credentials: Option<Credentials>,
    /// That of a secure coordinator.
    pub authenticator: Option<Arc<Authenticator>>,
    pub http_listen: Option<Address>,
    /// Where others reach that port.
    pub http_address: Option<Address>,
}

/// All that the monitor's thread keeps.
struct Monitor {
    host: Host,
    setup: Setup,
    node: NodeHandle,
    admin: Admin,
    /// The time since 1970 at which it started.
    started: Duration,
    survey: Cached<Result<Rc<ClusterStatus>, Unavailable>>,
    readiness: Cached<Result<(), String>>,
    events: events::Events,
    logins: console::Logins,
}

/// Starts the monitor's thread. It fails only if the HTTP port cannot be opened. The caller
/// [attaches](NodeHandle::attach) its node to the handle, once that has started.
pub fn start(setup: Setup) -> io::Result<NodeHandle> {
    let port = setup
        .http_listen
        .as_ref()
        .map(|it| http::open(it, setup.credentials.clone()));
    let (port, handle, credentials) = (
        port.transpose()?,
        NodeHandle::default(),
        setup.credentials.clone(),
    );
    let node = handle.clone();
    let run = async move |host: Host| {
        // Profiles tell threads apart by their names.
        let _unnamed = rustix::thread::set_name(c"monitor");
        let monitor = Rc::new(Monitor {
            admin: Admin::new(&host, &setup.oracles),
            started: host.wall_clock(),
            host: host.clone(),
            setup,
            node,
            survey: Cached::default(),
            readiness: Cached::default(),
            events: events::Events::default(),
            logins: console::Logins::default(),
        });
        if let Some(port) = port {
            host.spawn(monitor.clone().serve(port));
        }
        if monitor.setup.role == Role::Oracle {
            host.spawn(monitor.clone().keep_surveying());
        }
        monitor.watch_vitals().await;
    };
    thread::Builder::new().name("monitor".into()).spawn(|| {
        host::run(credentials, run).unwrap_or_else(|error| host::process::halt(&error.to_string()))
    })?;
    Ok(handle)
}

impl Monitor {
    /// The cluster's status. A larger one costs the oracles more to give, and so is kept for longer.
    async fn status(&self) -> Result<Rc<ClusterStatus>, Unavailable> {
        let survey = async {
            let known = self
                .node
                .ask(async |node: Node| node.map().map(|it| it.oracles()))
                .await;
            let status = self
                .admin
                .knowing(known.ok().flatten().unwrap_or_default())
                .status()
                .await;
            status.map(Rc::new).inspect(|it| self.note_changes(it))
        };
        self.survey.get(self.survey_period(), survey).await
    }

    fn survey_period(&self) -> Duration {
        Duration::from_millis(800 + 10 * self.events.nodes_seen() as u64)
    }

    async fn keep_surveying(self: Rc<Self>) {
        loop {
            self.host.sleep(self.survey_period()).await;
            drop(self.status().await);
        }
    }
}
