//! A driver that we did not write, which speaks the binary formats.

use std::pin::pin;

use futures_util::TryStreamExt;
use tokio_postgres::Client;
use tokio_postgres::binary_copy::{BinaryCopyInWriter, BinaryCopyOutStream};
use tokio_postgres::types::Type;

use super::server::Server;
use crate::login;

pub async fn connect(server: &Server) -> Client {
    let url = format!("postgresql://postgres@{}", server.address);
    login::open(&url).await.unwrap().0
}

#[tokio::test]
async fn parameters_and_results_travel_in_binary() {
    let server = Server::shared();
    let client = connect(&server).await;
    let text = "SELECT $1::smallint, $2::integer, $3::bigint, $4::text, $5::boolean, $6::text";
    let row = client
        .query_one(
            text,
            &[&-1i16, &2i32, &i64::MIN, &"né", &true, &None::<&str>],
        )
        .await
        .unwrap();
    assert_eq!(
        (row.get(0), row.get(1), row.get(2)),
        (-1i16, 2i32, i64::MIN)
    );
    assert_eq!(
        (row.get(3), row.get(4), row.get(5)),
        ("né", true, None::<&str>)
    );
}

#[tokio::test]
async fn an_error_names_its_table_and_constraint() {
    let server = Server::shared();
    server.with_accounts("named");
    let client = connect(&server).await;
    let error = client
        .execute("UPDATE named SET balance = $1", &[&-1i64])
        .await
        .unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!(error.table(), Some("named"));
    assert_eq!(error.constraint(), Some("named_balance_check"));
}

#[tokio::test]
async fn many_rows_stream_in_and_out_by_binary_copy() {
    const ROWS: i64 = 50_000;
    let server = Server::shared();
    server.with_accounts("streamed").run("DELETE FROM streamed");
    let client = connect(&server).await;
    let types = [Type::INT8, Type::INT8];

    let sink = client
        .copy_in("COPY streamed FROM STDIN BINARY")
        .await
        .unwrap();
    let mut writer = pin!(BinaryCopyInWriter::new(sink, &types));
    for id in 1..=ROWS {
        writer.as_mut().write(&[&id, &(2 * id)]).await.unwrap();
    }
    assert_eq!(writer.finish().await.unwrap(), ROWS as u64);

    let stream = client
        .copy_out("COPY streamed TO STDOUT BINARY")
        .await
        .unwrap();
    let rows: Vec<_> = BinaryCopyOutStream::new(stream, &types)
        .try_collect()
        .await
        .unwrap();
    let total: i64 = rows.iter().map(|row| row.get::<i64>(1)).sum();
    assert_eq!(total, ROWS * (ROWS + 1));
}

#[tokio::test]
async fn copy_leaves_out_generated_columns_so_that_its_rows_can_be_copied_back() {
    let server = Server::shared();
    let client = connect(&server).await;
    let table = "CREATE TABLE doubled (a int, b int GENERATED ALWAYS AS (a * 2) STORED, c int);
                 INSERT INTO doubled (a, c) VALUES (1, 3)";
    client.batch_execute(table).await.unwrap();

    let stream = client.copy_out("COPY doubled TO STDOUT").await.unwrap();
    let chunks: Vec<_> = stream.try_collect().await.unwrap();
    assert_eq!(chunks.concat(), b"1\t3\n");
}
