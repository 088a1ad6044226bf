//! The attacker's judgment, against servers that misbehave on purpose.

use std::sync::Arc;

use bytes::BufMut;
use clap::Parser;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::attacker::Attacker;
use super::catalog::Catalog;
use super::generator::Episode;
use super::report::{Board, Kind};
use super::{Options, script};
use crate::random::Random;
use crate::{Login, Target};

const READY: &[u8] = b"Z\0\0\0\x05I";
const AUTHENTICATED: &[u8] = b"R\0\0\0\x08\0\0\0\0";

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    options: Options,
}

#[derive(Clone, Copy)]
enum Reaction {
    Fail(&'static str),
    Ignore,
    HangUp,
}

/// Serves one connection at a time, and reacts so to the statement `SELECT 'attack'`.
async fn serve(listener: TcpListener, reaction: Reaction) -> std::io::Result<()> {
    loop {
        let (mut socket, _) = listener.accept().await?;
        let length = socket.read_u32().await?;
        socket.read_exact(&mut vec![0; length as usize - 4]).await?;
        socket.write_all(&[AUTHENTICATED, READY].concat()).await?;
        while let Ok(tag) = socket.read_u8().await {
            let mut body = vec![0; socket.read_u32().await? as usize - 4];
            socket.read_exact(&mut body).await?;
            match reaction {
                _ if !String::from_utf8_lossy(&body).contains("attack") => {}
                Reaction::Fail(code) => socket.write_all(&error_message(code)).await?,
                Reaction::Ignore => std::future::pending().await,
                Reaction::HangUp => break,
            }
            if b"QS".contains(&tag) {
                socket.write_all(READY).await?;
            }
        }
    }
}

fn error_message(code: &str) -> Vec<u8> {
    let fields = format!("SERROR\0C{code}\0Mplanted\0\0");
    let mut message = vec![b'E'];
    message.put_u32(4 + fields.len() as u32);
    message.extend(fields.bytes());
    message
}

async fn findings(reaction: Reaction, arguments: &str) -> Vec<Kind> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(serve(listener, reaction));
    let words = format!("hostile --statements 1 {arguments}");
    let options = Command::parse_from(words.split_whitespace()).options;
    let catalog = Arc::new(Catalog::of_text_alone());
    let board = Arc::new(Board::new(&options, &catalog));
    let attacker = Attacker {
        number: 0,
        seed: 1,
        target: Target::new(vec![address], Login::default()),
        options,
        scripts: vec![script::Script::parse("one; weight 1\nSELECT 'attack'")].into(),
        catalog: catalog.clone(),
        board: board.clone(),
    };
    attacker.run().await;
    board.report(&catalog).counts.into_keys().collect()
}

#[tokio::test]
async fn a_statement_may_fail_but_not_with_an_internal_error() {
    assert_eq!(findings(Reaction::Fail("54000"), "").await, []);
    let found = findings(Reaction::Fail("XX000"), "").await;
    assert_eq!(found, [Kind::InternalError]);
}

#[tokio::test]
async fn a_server_that_hangs_up_or_never_answers_is_found_out() {
    assert_eq!(findings(Reaction::HangUp, "").await, [Kind::LostConnection]);
    let found = findings(Reaction::Ignore, "--timeout-ms 1 --grace-ms 1").await;
    assert_eq!(found, [Kind::Hang]);
}

#[test]
fn an_episode_depends_only_on_its_seed_and_number() {
    let (scripts, catalog) = (
        script::named("cursors", &[]).unwrap(),
        Catalog::of_text_alone(),
    );
    let episode =
        |number| Vec::from_iter(Episode::new(&scripts, &catalog, Random::new(7, number), 1));
    assert_eq!(episode(1), episode(1));
    assert_ne!(episode(1), episode(2));
}
