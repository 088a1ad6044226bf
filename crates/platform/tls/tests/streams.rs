//! Streams between two holders of one authority's certificates, over a pipe in memory.

use std::io::IoSlice;

use tempfile::TempDir;
use tls::enrolment::Applicant;
use tls::{Credentials, NODE_LIFETIME, OperatorFolder, Purpose, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

/// A node's credentials, from a new authority.
fn credentials() -> Credentials {
    let folder = TempDir::new().unwrap();
    OperatorFolder::at(folder.path()).furnish().unwrap();
    let node = Applicant {
        folder: folder.path().join("node"),
        name: "node".into(),
        hosts: Vec::new(),
        as_oracle: None,
    };
    node.help_itself(folder.path(), NODE_LIFETIME).unwrap();
    Credentials::of_node(&node.folder, NODE_LIFETIME).unwrap()
}

/// Both ends of a connection whose pipe holds `room` bytes.
async fn connect(room: usize) -> (Stream<DuplexStream>, Stream<DuplexStream>) {
    let (own, (near, far)) = (credentials(), duplex(room));
    let (near, far) = tokio::join!(own.call(near, Purpose::Link), own.answer(far));
    (near.unwrap().0, far.unwrap().0)
}

/// Takes the pipe from under a stream, and leaves it one whose other end is returned too.
fn intercept(stream: Stream<DuplexStream>) -> (Stream<DuplexStream>, DuplexStream) {
    let (near, tap) = duplex(1 << 20);
    (stream.map_socket(|_| Ok(near)).unwrap(), tap)
}

#[test]
fn channel_binding_is_by_sha_256_as_keys_on_p_256_give() {
    assert_eq!(credentials().sql_server().end_point.unwrap().len(), 32);
}

#[tokio::test]
async fn bytes_arrive_whole_however_the_pipe_and_the_reader_cut_them() {
    let sent: Vec<u8> = (0..300_000_u32).map(|at| (at % 251) as u8).collect();
    for (room, bite) in [(7, 100_000), (1000, 3), (20_000, 5000), (1 << 20, 1 << 20)] {
        let (mut near, mut far) = connect(room).await;
        let send = async {
            near.write_all(&sent).await.unwrap();
            near.shutdown().await.unwrap();
        };
        let (mut received, mut piece) = (Vec::new(), vec![0; bite]);
        let receive = async {
            while let length @ 1.. = far.read(&mut piece).await.unwrap() {
                received.extend_from_slice(&piece[..length]);
            }
        };
        tokio::join!(send, receive);
        assert!(received == sent);
    }
}

#[tokio::test]
async fn a_header_and_its_payload_leave_as_one_record_that_hides_them() {
    const RECORD_OVERHEAD_BYTES: usize = 22;
    let (mut near, mut tap) = intercept(connect(1 << 20).await.0);
    let pieces = [IoSlice::new(b"header"), IoSlice::new(b"payload")];
    assert_eq!(near.write_vectored(&pieces).await.unwrap(), 13);
    let mut record = Vec::with_capacity(1000);
    tap.read_buf(&mut record).await.unwrap();
    assert_eq!(record.len(), 13 + RECORD_OVERHEAD_BYTES);
    assert!(!record.windows(7).any(|it| it == b"payload"));
}

#[tokio::test]
async fn an_altered_record_ends_the_connection() {
    let (near, far) = connect(1 << 20).await;
    let ((mut near, mut from), (mut far, mut to)) = (intercept(near), intercept(far));
    near.write_all(b"pay 10").await.unwrap();
    let mut record = Vec::with_capacity(1000);
    from.read_buf(&mut record).await.unwrap();
    record[9] ^= 1;
    to.write_all(&record).await.unwrap();
    assert!(far.read_u8().await.is_err());
    assert!(far.write_all(b"paid").await.is_err());
}
