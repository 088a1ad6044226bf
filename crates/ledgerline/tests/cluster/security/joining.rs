//! Founding a cluster, and adding to it, with tokens.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tls::{Kind, TOKEN_LIFETIME, Token, files};

use super::fleet::Fleet;
use crate::bad_input::assert_refused;
use crate::commands::printed;
use crate::fixture::{BINARY, TestCluster, eventually};

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let within = |path: PathBuf| match path.is_dir() {
        true => [files_under(&path), vec![path]].concat(),
        false => vec![path],
    };
    let entries = fs::read_dir(folder).unwrap();
    entries.flat_map(|it| within(it.unwrap().path())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_token_founds_a_cluster_whose_nodes_restart_without_it() {
    let mut fleet = Fleet::found("").await;
    let holds_authority = |name| fleet.node(name).dir.join("certs/authority.pem").exists();
    assert!(holds_authority("oracle-2") && !holds_authority("data-1"));
    assert_refused(fleet.run("init"), "already founded");
    assert_refused(
        fleet.run("init --join 127.0.0.1:1"),
        "its own --credentials",
    );

    for name in fleet.founders() {
        fleet.kill(&name);
    }
    for name in fleet.founders() {
        fleet.start(&name, "");
    }
    fleet.all_up(8, "").await;
    fleet.serving("coordinator-1").await;
    fleet.target().connect(0, &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_joins_only_with_a_live_token_of_this_cluster() {
    let mut fleet = Fleet::found("").await;
    let join = |flags: &str| fleet.run(&fleet.start_words("data-4", flags));
    assert_refused(join(""), "no join token");

    let (brief, path) = (
        fleet.token("--valid-for 1s"),
        fleet.path("token--valid-for1s"),
    );
    let token = Token::parse(&files::read_secret(&path).unwrap()).unwrap();
    eventually("it expires", || token.has_expired().then_some(())).await;
    assert_refused(join(&brief), "has expired");
    files::write(&path, &token.expose()[..200]).unwrap();
    assert_refused(join(&brief), "malformed");
    fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
    assert_refused(join(&brief), "other users can read it");

    let foreign = fleet
        .plan
        .operator()
        .unwrap()
        .token(Kind::Joiner, TOKEN_LIFETIME);
    files::write(&path, &foreign.unwrap().expose()).unwrap();
    fleet.start("data-4", &brief);
    fleet.has_logged("data-4", "UnknownIssuer", 1).await;

    fleet.start("data-4", &fleet.token(""));
    fleet.all_up(9, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_oracles_token_obtains_the_authority() {
    let mut fleet = Fleet::found("").await;
    fleet.kill("oracle-1");
    let folder = fleet.node("oracle-1").dir.clone();
    fs::remove_dir_all(&folder).unwrap();
    fleet.start("oracle-1", &fleet.token(""));
    fleet
        .has_logged("oracle-1", "does not admit an oracle", 1)
        .await;
    assert!(!folder.join("certs/authority.pem").exists());

    fleet.start("oracle-1", &fleet.token("--oracle"));
    fleet.all_up(8, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn init_gives_no_plain_token_the_authority_of_a_founded_cluster() {
    let mut fleet = Fleet::found("").await;
    fleet.kill("oracle-1");
    let folder = fleet.node("oracle-1").dir.clone();
    fs::remove_dir_all(&folder).unwrap();
    fleet.start("oracle-1", &fleet.token(""));
    fleet
        .has_logged("oracle-1", "waiting for a certificate", 1)
        .await;

    // First only the other oracles can say so, and then only the operator's folder.
    fs::remove_file(fleet.operator().founded_path()).unwrap();
    assert_refused(fleet.run("init"), "already founded");
    fleet.kill("oracle-2");
    fleet.kill("oracle-3");
    assert_refused(fleet.run("init"), "already founded");
    // And then only the token, as if the folder had been restored from its first backup.
    fs::remove_file(fleet.operator().founded_path()).unwrap();
    assert_refused(fleet.run("init --wait 5"), "already founded");
    assert!(!folder.join("certs/authority.pem").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_from_an_old_backup_while_the_other_oracles_are_down() {
    let mut fleet = Fleet::found("").await;
    for name in ["oracle-1", "oracle-2", "oracle-3"] {
        fleet.kill(name);
    }
    fs::remove_file(fleet.operator().founded_path()).unwrap();
    let folder = fleet.node("oracle-1").dir.clone();
    fs::remove_dir_all(&folder).unwrap();
    fleet.start("oracle-1", &fleet.token(""));
    fleet
        .has_logged("oracle-1", "waiting for a certificate", 1)
        .await;
    assert_refused(fleet.run("init --wait 2"), "gave up");
    assert!(!folder.join("certs/authority.pem").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_to_impostors_at_every_address_from_a_backup_that_predates_the_founding() {
    let mut fleet = Fleet::plan().await;
    printed(fleet.run("init --secrets-only"));
    let (token, backup) = (fleet.token(""), fleet.path("backup"));
    let mut copy = Command::new("cp");
    printed(
        copy.arg("-a")
            .arg(fleet.operator().path())
            .arg(&backup)
            .output()
            .unwrap(),
    );
    for name in fleet.founders() {
        fleet.start(&name, &token);
    }
    let init = format!("init --credentials {}", backup.display());
    assert_refused(fleet.run(&init), "never from a copy");
    let oracles = ["oracle-1", "oracle-2", "oracle-3"];
    for name in oracles {
        assert!(!fleet.node(name).dir.join("certs/authority.pem").exists());
    }

    // If it was a new cluster after all, the hint founds it.
    let token = fleet.token("--oracle");
    for name in oracles {
        fleet.kill(name);
        fleet.start(name, &token);
    }
    printed(fleet.run(&init));
}

#[tokio::test(flavor = "multi_thread")]
async fn init_comes_back_to_an_oracle_that_could_not_keep_its_grant() {
    let mut fleet = Fleet::plan().await;
    printed(fleet.run("init --secrets-only"));
    let token = fleet.token("");
    for name in fleet.founders() {
        fleet.start(&name, &token);
    }
    fleet
        .has_logged("oracle-1", "waiting for a certificate", 1)
        .await;
    let certs = fleet.node("oracle-1").dir.join("certs");
    let obstacle = certs.join(files::VERIFIER);
    fs::create_dir_all(&obstacle).unwrap();
    fleet.begin_init();
    fleet.has_logged("oracle-1", files::VERIFIER, 1).await;
    fs::remove_dir(obstacle).unwrap();
    fleet.await_init();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_oracle_that_is_removed_deletes_its_copy_of_the_authority() {
    let cluster = TestCluster::start().await;
    let folder = cluster.operator().unwrap().path().to_owned();
    let holds_authority = |name| folder.join(name).join(files::AUTHORITY).exists();
    assert!(holds_authority("oracle-1"));
    printed(cluster.command("local add --role oracle"));
    // Given the cluster's folder, the command would kill the process before it had heard.
    let mut removal = cluster.with_environment(BINARY);
    printed(
        removal
            .args(["node", "remove", "oracle-1"])
            .output()
            .unwrap(),
    );
    let is_gone = || (!holds_authority("oracle-1")).then_some(());
    eventually("it is deleted", is_gone).await;
    assert!(holds_authority("oracle-2") && holds_authority("oracle-4") && holds_authority(""));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_cannot_found_a_cluster_whose_nodes_are_waiting() {
    let mut fleet = Fleet::plan().await;
    printed(fleet.run("init --secrets-only"));
    let token = fleet.token("");
    for name in [fleet.founders(), vec!["data-4".into()]].concat() {
        fleet.start(&name, &token);
        fleet
            .has_logged(&name, "waiting for a certificate", 1)
            .await;
    }
    let own_authority = format!("--credentials {}", fleet.path("stranger").display());
    for flags in [&own_authority, "--insecure"] {
        assert_refused(fleet.run(&format!("init --wait 1 {flags}")), "gave up");
    }
    let founded = printed(fleet.run("init --shards 4"));
    assert!(founded.contains(" 4 of 4 shards led"), "{founded}");
    fleet.all_up(9, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_secret_reaches_a_log_or_ps_or_another_user() {
    let fleet = Fleet::found("--log-level trace").await;
    fleet.target().connect(0, &[]).await.unwrap();
    let mut files = files_under(&fleet.path(".ledgerline"));
    files.extend(files_under(&fleet.node("oracle-1").dir.join("certs")));
    files.extend(files_under(&fleet.path("secrets")));

    let logs = files_under(&fleet.path("logs")).into_iter();
    let commands = fleet
        .pids()
        .map(|pid| format!("/proc/{pid}/cmdline").into());
    let public: String = logs.chain(commands).flat_map(fs::read_to_string).collect();
    assert!(public.contains("logged in") && public.contains("--token-file"));

    let mut secrets = 0;
    for file in files {
        let mode = file.metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{file:?}");
        let text = fs::read_to_string(&file).unwrap_or_default();
        if !file.ends_with("founders") {
            let lines = text
                .lines()
                .filter(|line| line.len() > 20 && !line.starts_with("---"));
            for line in lines {
                assert!(!public.contains(&line[line.len() - 20..]), "{file:?}");
                secrets += 1;
            }
        }
    }
    assert!(secrets > 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_insecure_cluster_needs_saying_so_everywhere_and_can_be_made_secure() {
    let mut fleet = Fleet::plan().await;
    for name in fleet.founders() {
        fleet.start(&name, "--insecure");
    }
    printed(fleet.run("init --insecure --data-nodes 3"));
    assert_refused(fleet.run("status"), "--insecure");
    fleet.serving("coordinator-1").await;
    let anyone = workload::Target::new(fleet.plan.sql_addresses(), Default::default());
    let mut client = anyone.connect(0, &[]).await.unwrap();
    client.query("CREATE TABLE kept (id int)").await.unwrap();

    printed(fleet.run("init --secrets-only"));
    for name in fleet.founders() {
        fleet.start(&name, &fleet.token("--oracle"));
    }
    assert_refused(fleet.run("init"), "already founded");
    fleet.all_up(8, "").await;
    fleet.serving("coordinator-1").await;
    assert!(anyone.connect(0, &[]).await.is_err());
    let mut client = fleet.target().connect(0, &[]).await.unwrap();
    client.query("TABLE kept").await.unwrap();
}
