//! The connection against a server whose every answer is written beforehand.

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

use super::*;

const CREDIT: Statement = Statement {
    name: "credit",
    sql: "UPDATE accounts SET balance = balance + $1",
    parameters: 1,
};

/// A connection that has logged in, and the server's end with nothing yet sent to it.
async fn connect(answers: &[(u8, &[u8])]) -> (Connection<DuplexStream>, DuplexStream) {
    let (client, mut server) = duplex(1 << 16);
    let welcome: [(u8, &[u8]); 2] = [(b'R', &[0; 4]), (b'Z', b"I")];
    for (kind, body) in welcome.iter().chain(answers) {
        server.write_u8(*kind).await.unwrap();
        server.write_u32(body.len() as u32 + 4).await.unwrap();
        server.write_all(body).await.unwrap();
    }
    let connection = Connection::open(client, &Login::default()).await.unwrap();
    server.read_buf(&mut Vec::with_capacity(999)).await.unwrap();
    (connection, server)
}

#[tokio::test]
async fn a_pipeline_has_one_sync() {
    let updated: (u8, &[u8]) = (b'C', b"UPDATE 1\0");
    let (mut connection, mut server) = connect(&[updated, updated, (b'Z', b"I")]).await;
    connection.enqueue(&CREDIT, &[5]).unwrap();
    connection.enqueue(&CREDIT, &[-5]).unwrap();
    assert_eq!(connection.sync().await.unwrap().tags, ["UPDATE 1"; 2]);
    drop(connection);

    let mut kinds = Vec::new();
    while let Ok(kind) = server.read_u8().await {
        let mut body = vec![0; server.read_u32().await.unwrap() as usize - 4];
        server.read_exact(&mut body).await.unwrap();
        kinds.push(kind);
    }
    assert_eq!(kinds, b"BEBES");
}

#[tokio::test]
async fn a_failed_statement_leaves_the_connection_ready_for_a_rollback() {
    let conflict: (u8, &[u8]) = (b'E', b"SERROR\0C40001\0Mconflict\0\0");
    let answers = [conflict, (b'Z', b"E"), (b'C', b"ROLLBACK\0"), (b'Z', b"I")];
    let (mut connection, _server) = connect(&answers).await;
    assert!(connection.sync().await.unwrap_err().has_code("40001"));
    assert!(connection.in_transaction());
    connection.query("ROLLBACK").await.unwrap();
    assert!(!connection.in_transaction());
}

#[tokio::test]
async fn a_reply_cut_short_is_not_a_success() {
    let (mut connection, mut server) = connect(&[(b'C', b"BEGIN\0")]).await;
    server.shutdown().await.unwrap();
    assert!(matches!(connection.sync().await, Err(Error::Io(_))));
}

#[tokio::test]
async fn a_server_of_another_protocol_is_refused() {
    let (client, mut server) = duplex(1 << 16);
    server.write_all(b"HTTP/1.1 400 Bad").await.unwrap();
    assert!(Connection::open(client, &Login::default()).await.is_err());
}
