//! A cluster that is started by hand, as on many machines: with `init`, a token and `start`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Output};

use local::LocalNode;
use tls::OperatorFolder;
use workload::{Login, Target};

use crate::commands::printed;
use crate::fixture::{BINARY, TestCluster, eventually};

pub struct Fleet {
    /// Never started. It only lends its ports and folders.
    pub plan: TestCluster,
    running: BTreeMap<String, Child>,
}

impl Fleet {
    pub async fn plan() -> Self {
        let plan = TestCluster::plan(4).await;
        fs::create_dir(plan.dir().join("logs")).unwrap();
        let running = BTreeMap::new();
        Self { plan, running }
    }

    /// As the README does it, with `flags` for every node. `data-4` is left for later.
    pub async fn found(flags: &str) -> Self {
        let mut fleet = Self::plan().await;
        fleet.begin_init();
        let token = fleet.operator().path().join("token");
        eventually("there is a token", || token.exists().then_some(())).await;
        for name in fleet.founders() {
            fleet.start(&name, &format!("--token-file {} {flags}", token.display()));
        }
        fleet.await_init();
        fleet.serving("coordinator-1").await;
        fleet.serving("coordinator-2").await;
        fleet
    }

    pub fn begin_init(&mut self) {
        let log = File::create(self.plan.dir().join("logs/init.log")).unwrap();
        let mut init = self.command("init --data-nodes 3 --wait 120");
        let init = init.stdout(log).spawn().unwrap();
        self.running.insert("init".into(), init);
    }

    pub fn await_init(&mut self) {
        let init = self.running.get_mut("init").unwrap();
        assert!(init.wait().unwrap().success());
    }

    pub fn founders(&self) -> Vec<String> {
        let names = self.plan.nodes().iter().map(|node| node.name.clone());
        names.filter(|name| name != "data-4").collect()
    }

    pub fn node(&self, name: &str) -> &LocalNode {
        self.plan.node(name).unwrap()
    }

    pub fn operator(&self) -> OperatorFolder {
        OperatorFolder::at(&self.path(".ledgerline/admin"))
    }

    /// A path in the operator's home.
    pub fn path(&self, name: &str) -> PathBuf {
        self.plan.dir().join(name)
    }

    pub fn target(&self) -> Target {
        let login = Login::superuser(Some(&self.operator())).unwrap();
        Target::new(self.plan.sql_addresses(), login)
    }

    /// `ledgerline WORDS`, knowing only the oracles and a home.
    pub fn command(&self, words: &str) -> Command {
        let oracles = self.plan.oracle_addresses();
        let oracles: Vec<_> = oracles.iter().map(ToString::to_string).collect();
        let mut command = Command::new(BINARY);
        command.args(words.split_whitespace()).env_clear();
        command.env("HOME", self.plan.dir());
        command.env("LEDGERLINE_JOIN", oracles.join(","));
        command
    }

    pub fn run(&self, words: &str) -> Output {
        self.command(words).output().unwrap()
    }

    /// Makes a token with `flags`, and returns the flag that gives it to a node.
    pub fn token(&self, flags: &str) -> String {
        let token = printed(self.run(&format!("token {flags}")));
        let path = self.path(&format!("token{}", flags.replace(' ', "")));
        tls::files::write(&path, &token).unwrap();
        format!("--token-file {}", path.display())
    }

    /// The words that start a node. A coordinator is given no folder.
    pub fn start_words(&self, name: &str, flags: &str) -> String {
        let node = self.node(name);
        let place = match node.sql_address() {
            Some(address) => format!("--sql-listen {address}"),
            None => format!("--dir {}", node.dir.display()),
        };
        let (role, address) = (node.role, node.address());
        format!("start --role {role} --name {name} --listen {address} {place} {flags}")
    }

    pub fn start(&mut self, name: &str, flags: &str) {
        self.kill(name);
        let log = File::create(&self.node(name).log).unwrap();
        let mut start = self.command(&self.start_words(name, flags));
        let process = start.stderr(log).spawn().unwrap();
        self.running.insert(name.into(), process);
    }

    pub fn kill(&mut self, name: &str) {
        if let Some(mut process) = self.running.remove(name) {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.running.values().map(Child::id)
    }

    /// Waits until a node has logged `words` that many `times` since it was last started.
    pub async fn has_logged(&self, name: &str, words: &str, times: usize) {
        let log = || fs::read_to_string(&self.node(name).log).unwrap();
        let has = || (log().matches(words).count() >= times).then_some(());
        eventually(&format!("{name} logs {words:?}"), has).await;
    }

    pub async fn serving(&self, coordinator: &str) {
        self.has_logged(coordinator, "serving SQL", 1).await;
    }

    /// Waits until `ledgerline status`, with `flags`, counts that many `nodes` and all are up.
    pub async fn all_up(&self, nodes: usize, flags: &str) {
        let words = format!("{nodes} of {nodes} nodes up");
        let status = || self.run(&format!("status {flags}")).stdout;
        let are_up = || {
            String::from_utf8_lossy(&status())
                .contains(&words)
                .then_some(())
        };
        eventually(&words, are_up).await;
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for process in self.running.values_mut() {
            drop(process.kill());
            drop(process.wait());
        }
    }
}
