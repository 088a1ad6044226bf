//! Against a real S3 server: SeaweedFS, on loopback. `./dev test --full` installs it, and runs this.

use std::net::{Ipv4Addr, TcpListener};
use std::process::{Child, Command, Output, Stdio};
use std::{array, fs};

use tempfile::TempDir;

use super::{Follower, ask, assert_is_furnished, await_coverage, furnish, larger_cluster};
use crate::bad_input::assert_refused;
use crate::commands::printed;
use crate::fixture::{BINARY, TestCluster, eventually};

const KEY_ID: &str = "test";
const SECRET: &str = "not-a-secret";
const PLACE: &str = "s3://backups/ledger/first";

struct Server {
    /// Ends the server when its input closes, which happens even if the tests are killed.
    keeper: Child,
    endpoint: String,
    _folder: TempDir,
}

impl Server {
    async fn start() -> Self {
        let folder = TempDir::new().unwrap();
        let identity = serde_json::json!({"identities": [{
            "name": KEY_ID,
            "credentials": [{"accessKey": KEY_ID, "secretKey": SECRET}],
            "actions": ["Admin"],
        }]});
        fs::write(folder.path().join("s3.json"), identity.to_string()).unwrap();
        let listeners: [_; 8] =
            array::from_fn(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
        let ports = listeners.map(|it| it.local_addr().unwrap().port());
        let mut keeper = Command::new("sh");
        let weed = "weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none \
                    -master.volumeSizeLimitMB=64 -volume.max=32 -volume.minFreeSpace=0 -filer.localSocket=filer.sock \
                    -s3 -s3.config=s3.json -s3.iam=false -s3.port.iceberg=0 -s3.localSocket=s3.sock";
        keeper.args([
            "-c",
            &format!(r#"{weed} "$@" >log 2>&1 & read -r _; kill -9 $!; wait"#),
            "sh",
        ]);
        for (part, pair) in ["s3", "master", "volume", "filer"]
            .iter()
            .zip(ports.chunks(2))
        {
            keeper.args([
                format!("-{part}.port={}", pair[0]),
                format!("-{part}.port.grpc={}", pair[1]),
            ]);
        }
        Command::new("weed")
            .arg("version")
            .output()
            .expect("SeaweedFS is on the PATH");
        let server = Self {
            keeper: keeper
                .current_dir(&folder)
                .stdin(Stdio::piped())
                .spawn()
                .unwrap(),
            endpoint: format!("http://127.0.0.1:{}", ports[0]),
            _folder: folder,
        };
        eventually("the bucket is made", || server.make_bucket().then_some(())).await;
        server
    }

    fn make_bucket(&self) -> bool {
        let mut curl = Command::new("curl");
        curl.args("--fail --max-time 10 --noproxy * --request PUT --aws-sigv4 aws:amz:us-east-1:s3 --user".split(' '));
        curl.args([
            format!("{KEY_ID}:{SECRET}"),
            format!("{}/backups", self.endpoint),
        ]);
        curl.output().unwrap().status.success()
    }

    /// Nothing of this machine's own AWS settings or proxies reaches the command.
    fn command(&self, secret: &str, words: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(words.split(' ')).env_clear().envs([
            ("AWS_ENDPOINT_URL", &*self.endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", KEY_ID),
            ("AWS_SECRET_ACCESS_KEY", secret),
        ]);
        command
    }

    fn run(&self, secret: &str, words: &str) -> Output {
        self.command(secret, words).output().unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        drop(self.keeper.wait());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_goes_to_s3_and_comes_back() {
    let (server, old) = (Server::start().await, TestCluster::start().await);
    let check = format!("backup --check --to {PLACE}");
    assert_refused(server.run(SECRET, &check), "there is no backup there");
    let back_up = format!("backup --to {PLACE} --dir {}", old.dir().display());
    let follower = Follower::start(&mut server.command(SECRET, &back_up));
    furnish(&old);
    await_coverage(&ask(&old, "SELECT ledgerline.now()"), || {
        server.run(SECRET, &check)
    })
    .await;
    drop((follower, old));
    assert!(printed(server.run(SECRET, &check)).contains("is sound"));
    assert_refused(server.run("wrong", &check), "403");

    let new = larger_cluster().await;
    printed(server.run(
        SECRET,
        &format!("restore --from {PLACE} --dir {}", new.dir().display()),
    ));
    assert_is_furnished(&new);
}
