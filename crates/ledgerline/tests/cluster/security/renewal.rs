//! Certificates change while the cluster serves.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tls::{OperatorFolder, files};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use workload::{Login, Target};

use super::fleet::Fleet;
use crate::bad_input::assert_refused;
use crate::bank::Bank;
use crate::commands::printed;
use crate::fixture::eventually;
use crate::login::any_server;
use crate::protocol::client::SSL_REQUEST;

const RENEWED: &str = "renewed this node's certificate";
const RELOADED: &str = "took up the changed certificates";

fn certs(fleet: &Fleet, name: &str) -> PathBuf {
    match fleet.node(name).sql_port {
        Some(_) => fleet.path(".ledgerline/nodes").join(name),
        None => fleet.node(name).dir.join("certs"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_renew_themselves_under_load_and_outlast_the_first() {
    let mut fleet = Fleet::found("--certificate-lifetime 12s").await;
    let bank = Bank::open_at(fleet.target()).await;
    // Each renewal comes a quarter of a lifetime after the last.
    for name in fleet.founders() {
        fleet.has_logged(&name, RENEWED, 6).await;
    }
    bank.carries_on().await;
    fleet.start("data-1", "");
    fleet.all_up(8, "").await;
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_keeps_its_names_and_only_a_token_adds_one() {
    let mut fleet = Fleet::found("--certificate-lifetime 20s").await;
    let (name, flags) = ("coordinator-1", "--host-names db.bank.example");
    let certificate = certs(&fleet, name).join(files::NODE.certificate);
    let names_it = || {
        let mut openssl = Command::new("openssl");
        openssl
            .args(["x509", "-noout", "-text", "-in"])
            .arg(&certificate);
        printed(openssl.output().unwrap()).contains("db.bank.example")
    };
    fleet.start(name, flags);
    fleet.has_logged(name, RENEWED, 1).await;
    assert!(!names_it());
    fleet.start(name, &format!("{flags} {}", fleet.token("")));
    fleet.serving(name).await;
    assert!(names_it());
}

/// The steps of docs/operating/security.md.
#[tokio::test(flavor = "multi_thread")]
async fn the_authority_is_replaced_under_load_and_the_old_one_is_then_refused() {
    let mut fleet = Fleet::found("").await;
    let (old, new) = (fleet.operator(), OperatorFolder::at(&fleet.path("new")));
    let with_new = format!("--credentials {}", new.path().display());
    printed(fleet.run(&format!("init --secrets-only {with_new}")));
    let [old_root, new_root] = [&old, &new].map(|it| fs::read_to_string(it.roots_path()).unwrap());
    files::write(&old.roots_path(), &format!("{old_root}{new_root}")).unwrap();
    let bank = Bank::open_at(fleet.target()).await;
    let everywhere = async |roots: String, words, times| {
        for name in fleet.founders() {
            files::write(&certs(&fleet, &name).join(files::ROOTS), &roots).unwrap();
        }
        for name in fleet.founders() {
            fleet.has_logged(&name, words, times).await;
        }
    };
    everywhere(format!("{old_root}{new_root}"), RELOADED, 1).await;
    for oracle in ["oracle-1", "oracle-2", "oracle-3"] {
        let authority = files::read_secret(&new.path().join(files::AUTHORITY)).unwrap();
        files::write(&certs(&fleet, oracle).join(files::AUTHORITY), &authority).unwrap();
    }
    everywhere(format!("{new_root}{old_root}"), RENEWED, 1).await;
    everywhere(new_root.clone(), RELOADED, 2).await;

    let is_refused = || (!fleet.run("status").status.success()).then_some(());
    eventually("the old authority is refused", is_refused).await;
    bank.carries_on().await;
    let old_token = format!("--token-file {}", old.path().join("token").display());
    for name in ["data-1", "oracle-1"] {
        fleet.start(name, &old_token);
        fleet.has_logged(name, "ignoring the join token", 1).await;
        fleet.all_up(8, &with_new).await;
    }
    bank.close().await;

    fleet.start("coordinator-1", &old_token);
    fleet.serving("coordinator-1").await;
    let logs_in = async |operator| {
        let login = Login::superuser(Some(operator)).unwrap();
        Target::new(fleet.plan.sql_addresses(), login)
            .connect(0, &[])
            .await
            .is_ok()
    };
    assert!(logs_in(&new).await);
    assert!(!logs_in(&old).await);
}

/// Has OpenSSL sign an RSA certificate for `unit`, as `file.crt` and `file.key`.
fn issue(authority: &Path, file: &Path, unit: &str) {
    let script = r#"
        umask 077; mkdir -p "$0" "${1%/*}"
        [ -f "$0/ca.key" ] || openssl req -x509 -nodes -newkey rsa:2048 -subj /CN=Bank -keyout "$0/ca.key" -out "$0/ca.crt"
        openssl req -x509 -nodes -newkey rsa:2048 -sha384 -CA "$0/ca.crt" -CAkey "$0/ca.key" -subj "/OU=$2/CN=any" \
            -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1 -keyout "$1.key" -out "$1.crt"
        [ -f "${1%/*}/ca.crt" ] || cp "$0/ca.crt" "${1%/*}""#;
    let mut shell = Command::new("sh");
    shell
        .args(["-ec", script])
        .args([authority, file])
        .arg(unit);
    printed(shell.output().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_own_certificates_serve_and_are_replaced_under_load() {
    let mut fleet = Fleet::plan().await;
    let (authority, operator) = (fleet.path("bank"), fleet.operator());
    issue(
        &authority,
        &operator.path().join("admin"),
        "ledgerline-admin",
    );
    printed(fleet.run("init --secrets-only"));
    let verifier = files::read_secret(&operator.path().join(files::VERIFIER)).unwrap();
    for name in fleet.founders() {
        issue(
            &authority,
            &certs(&fleet, &name).join("node"),
            "ledgerline-node",
        );
        files::write(&certs(&fleet, &name).join(files::VERIFIER), &verifier).unwrap();
        fleet.start(&name, "");
    }
    printed(fleet.run("init --data-nodes 3"));
    assert!(!operator.has_authority());
    fleet.serving("coordinator-1").await;
    fleet.serving("coordinator-2").await;
    let bank = Bank::open_at(fleet.target()).await;

    let coordinator = certs(&fleet, "coordinator-1");
    files::write(&coordinator.join("node.crt"), "half a file").unwrap();
    fleet
        .has_logged("coordinator-1", "keeping the old", 1)
        .await;
    let shown = async || {
        let socket = TcpStream::connect(&fleet.plan.sql_addresses()[0]).await;
        let mut socket = socket.unwrap();
        socket
            .write_u64(8 << 32 | u64::from(SSL_REQUEST))
            .await
            .unwrap();
        socket.read_u8().await.unwrap();
        tls::sql_client::end_point(&any_server().call(socket, "any").await.unwrap())
    };
    let before = shown().await;
    for name in fleet.founders() {
        issue(
            &authority,
            &certs(&fleet, &name).join("node"),
            "ledgerline-node",
        );
        fleet.has_logged(&name, RELOADED, 1).await;
    }
    assert_ne!(shown().await, before);
    fleet.target().connect(0, &[]).await.unwrap();
    fleet.all_up(8, "").await;
    bank.carries_on().await;
    bank.close().await;

    issue(&authority, &certs(&fleet, "data-4").join("node"), "payroll");
    assert_refused(
        fleet.run(&fleet.start_words("data-4", "")),
        "OU=ledgerline-node",
    );
}

/// Has OpenSSL make a `sql.crt` and its key in `folder`, valid from 2020 until `end`, as `date` reads that.
fn issue_for_sql(folder: &Path, end: &str, extensions: &str) {
    let script = r#"
        umask 077; mkdir -p "$0/made"; cd "$0/made"; : >index
        printf '[ca]\ndefault_ca=own\n[own]\ndatabase=index\nserial=serial\nnew_certs_dir=.\ndefault_md=sha256\npolicy=names\n' >config
        printf '[names]\ncommonName=supplied\n[more]\n%s\n' "$2" >>config
        openssl req -new -nodes -subj /CN=any -keyout sql.key -out request
        openssl ca -batch -notext -config config -create_serial -selfsign -keyfile sql.key -in request -out sql.crt \
            -extensions more -startdate 20200101000000Z -enddate "$(date -u -d "$1" +%Y%m%d%H%M%SZ)"
        mv sql.key sql.crt .."#;
    let mut shell = Command::new("sh");
    shell
        .args(["-ec", script])
        .arg(folder)
        .args([end, extensions]);
    printed(shell.output().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_certificate_is_not_taken_up_and_one_that_soon_will_be_is_warned_of() {
    let fleet = Fleet::found("").await;
    let (name, hosts) = ("coordinator-1", "subjectAltName=IP:127.0.0.1");
    issue_for_sql(&certs(&fleet, name), "yesterday", hosts);
    fleet
        .has_logged(name, "hint: put a current one in its place", 1)
        .await;
    fleet.target().connect(0, &[]).await.unwrap();

    issue_for_sql(&certs(&fleet, name), "tomorrow", hosts);
    let warning = "has a certificate in sql.crt that expires at";
    fleet.has_logged(name, warning, 1).await;
    let is_told = || {
        printed(fleet.run("status"))
            .contains(&format!("{name} {warning}"))
            .then_some(())
    };
    eventually("status warns of the certificate", is_told).await;
}
