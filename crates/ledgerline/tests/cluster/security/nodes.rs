//! Who may speak to a node's internal port, and what each may say.

use std::fs;
use std::time::Duration;

use base::{Address, BootId};
use placement::messages::{AskReport, Vouch};
use rpc::{CallError, Links, Request};
use tempfile::TempDir;
use tls::enrolment::{Applicant, Standing};
use tls::{Credentials, Kind, NODE_LIFETIME, OperatorFolder, Purpose, TOKEN_LIFETIME, files};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::bad_input::assert_refused;
use crate::commands::printed;
use crate::fixture::{TestCluster, eventually};

const SECOND: Duration = Duration::from_secs(1);

/// Sends one request, and tries again only while the machine is too busy for an answer.
fn call<R: Request<Reply: Send> + Send>(
    credentials: Option<&Credentials>,
    node: &Address,
    request: R,
) -> Result<R::Reply, CallError> {
    let node = node.clone();
    let call = async move |host| loop {
        match Links::new(&host).to(&node).call(&request, SECOND).await {
            Err(CallError::Silent | CallError::TimedOut) => {}
            outcome => return outcome,
        }
    };
    host::run(credentials.cloned(), call).unwrap()
}

fn applicant(folder: &TempDir) -> Applicant {
    Applicant {
        folder: folder.path().join("node"),
        name: "intruder".into(),
        hosts: Vec::new(),
        as_oracle: None,
    }
}

/// A node's certificate from `issuer`. Its holder trusts `cluster` too, so that any refusal is the
/// cluster's.
fn node_of(
    issuer: &OperatorFolder,
    cluster: &OperatorFolder,
    lifetime: Duration,
) -> (Credentials, Applicant, TempDir) {
    let folder = TempDir::new().unwrap();
    let node = applicant(&folder);
    node.help_itself(issuer.path(), lifetime).unwrap();
    let roots = [issuer, cluster].map(|it| fs::read_to_string(it.roots_path()).unwrap());
    files::write(&node.folder.join(files::ROOTS), &roots.concat()).unwrap();
    (
        Credentials::of_node(&node.folder, lifetime).unwrap(),
        node,
        folder,
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn every_internal_port_turns_away_all_but_this_clusters_nodes_and_operators() {
    let cluster = TestCluster::start().await;
    let (operator, elsewhere) = (cluster.operator().unwrap(), TempDir::new().unwrap());
    let other = OperatorFolder::at(elsewhere.path());
    other.furnish().unwrap();
    let (expired, holder, _folder) = node_of(&operator, &operator, 3 * SECOND);
    let has_expired = || (holder.standing().unwrap() == Standing::Expired).then_some(());
    eventually("it expires", has_expired).await;
    // A certificate's end is a whole second, all of which rustls allows.
    tokio::time::sleep(SECOND).await;
    let token = |kind| operator.token(kind, TOKEN_LIFETIME).unwrap().credentials();
    let strangers = [
        ("no credentials", None),
        ("a token", Some(token(Kind::Joiner).unwrap())),
        (
            "an oracle's token",
            Some(token(Kind::OracleJoiner).unwrap()),
        ),
        ("an expired certificate", Some(expired)),
        (
            "another cluster's node",
            Some(node_of(&other, &operator, NODE_LIFETIME).0),
        ),
        (
            "another cluster's operator",
            Some(other.credentials().unwrap()),
        ),
    ];
    let member = node_of(&operator, &operator, NODE_LIFETIME).0;
    for node in cluster.nodes() {
        for (who, credentials) in &strangers {
            let refusal = call(credentials.as_ref(), &node.address(), AskReport).err();
            let is_refused = matches!(refusal, Some(CallError::Unreachable | CallError::Severed));
            assert!(is_refused, "{who} at {}: {refusal:?}", node.name);
        }
        for welcome in [&member, &operator.credentials().unwrap()] {
            assert!(call(Some(welcome), &node.address(), AskReport).is_ok());
        }
        let log = fs::read_to_string(&node.log).unwrap();
        assert!(log.contains("refused a caller"), "{log}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_shakes_hands_with_no_certificate_is_turned_away() {
    let cluster = TestCluster::start().await;
    for node in cluster.nodes() {
        let socket = TcpStream::connect(node.address().as_str()).await.unwrap();
        let mut stream = crate::login::any_server()
            .call(socket, "any")
            .await
            .unwrap();
        let refusal = stream.read_u8().await.unwrap_err().to_string();
        assert!(refusal.contains("CertificateRequired"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_operator_gives_orders() {
    let cluster = TestCluster::start().await;
    let (operator, address) = (cluster.operator().unwrap(), cluster.nodes()[3].address());
    let vouch = |credentials| call(Some(&credentials), &address, Vouch { boot: BootId(0) }).err();
    let member = node_of(&operator, &operator, NODE_LIFETIME).0;
    assert_eq!(vouch(member), Some(CallError::Forbidden));
    assert_eq!(vouch(operator.credentials().unwrap()), None);
    for words in ["status", "node remove data-1", "vouch data-1", "split 0"] {
        assert_refused(
            cluster.command(&format!("{words} --insecure")),
            "no oracle answers",
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_operator_backs_up_or_restores() {
    let cluster = TestCluster::start().await;
    let (operator, oracles) = (cluster.operator().unwrap(), cluster.oracle_addresses());
    let (member, _, folder) = node_of(&operator, &operator, NODE_LIFETIME);
    let reach = async move |host| node::Admin::new(&host, &oracles).access().await.err();
    assert!(matches!(
        host::run(Some(member), reach).unwrap(),
        Some(node::AccessError::Forbidden)
    ));
    for words in ["backup --insecure --to", "restore --insecure --from"] {
        assert_refused(
            cluster.command(&format!("{words} {}", folder.path().display())),
            "no oracle answers",
        );
    }
}

/// A node refuses an expired token by itself, but a thief would not.
#[tokio::test(flavor = "multi_thread")]
async fn an_oracle_certifies_no_holder_of_an_expired_token_and_gives_no_node_the_authority() {
    let cluster = TestCluster::start().await;
    let (operator, folder) = (cluster.operator().unwrap(), TempDir::new().unwrap());
    let apply = async |credentials: Credentials, applicant: &Applicant| {
        let socket = TcpStream::connect(cluster.nodes()[0].address().as_str()).await?;
        let (mut stream, _) = credentials.call(socket, Purpose::Enrol).await?;
        applicant.apply(&mut stream).await
    };
    let token = |lifetime| operator.token(Kind::Joiner, lifetime).unwrap();
    let (brief, mut thief) = (token(SECOND), applicant(&folder));
    eventually("it expires", || brief.has_expired().then_some(())).await;
    tokio::time::sleep(SECOND).await;
    assert!(apply(brief.credentials().unwrap(), &thief).await.is_err());
    apply(token(TOKEN_LIFETIME).credentials().unwrap(), &thief)
        .await
        .unwrap();

    thief.as_oracle = Some(Vec::new());
    let member = Credentials::of_node(&thief.folder, NODE_LIFETIME).unwrap();
    assert!(apply(member, &thief).await.is_err() && !thief.has_authority());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_nodes_key_opens_no_port_and_is_not_renewed() {
    let (cluster, name) = (TestCluster::start().await, "coordinator-2");
    let folder = cluster.operator().unwrap().path().join(name);
    let stolen = Credentials::of_node(&folder, NODE_LIFETIME).unwrap();
    let oracle = cluster.nodes()[0].address();
    assert!(call(Some(&stolen), &oracle, AskReport).is_ok());
    printed(cluster.command(&format!("node remove {name}")));

    for node in cluster.nodes().iter().filter(|it| it.name != name) {
        let refusal = || call(Some(&stolen), &node.address(), AskReport).err();
        let is_barred = || refusal().filter(|it| *it == CallError::Barred);
        eventually("the key is barred", is_barred).await;
    }
    let thief = Applicant {
        folder,
        name: name.into(),
        hosts: Vec::new(),
        as_oracle: None,
    };
    let socket = TcpStream::connect(oracle.as_str()).await.unwrap();
    let (mut stream, _) = stolen.call(socket, Purpose::Enrol).await.unwrap();
    let refusal = thief.apply(&mut stream).await.unwrap_err().to_string();
    assert!(refusal.contains("has been removed"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_that_of_a_removed_oracle() {
    let (cluster, name) = (TestCluster::start().await, "oracle-1");
    let folder = cluster.operator().unwrap().path().join(name);
    let stolen = Credentials::of_node(&folder, NODE_LIFETIME).unwrap();
    printed(cluster.command("local add --role oracle"));
    printed(cluster.command(&format!("node remove {name}")));

    for node in cluster.nodes().iter().filter(|it| it.name != name) {
        let refusal = || call(Some(&stolen), &node.address(), AskReport).err();
        let is_barred = || refusal().filter(|it| *it == CallError::Barred);
        eventually("the key is barred", is_barred).await;
    }
}
