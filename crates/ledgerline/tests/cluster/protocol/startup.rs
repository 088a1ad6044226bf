//! Logging in, and what becomes of a client that does not speak the protocol.

use super::client::{Client, VERSION_3_0};
use super::server::Server;

#[test]
fn the_greeting_reports_the_sessions_variables() {
    let server = Server::shared();
    let mut client = Client::open(&server.address);
    let greeting = client
        .log_in(VERSION_3_0, &["application_name", "till"])
        .replies();
    for expected in [
        "application_name=till",
        "client_encoding=UTF8",
        "server_version=15.",
    ] {
        assert!(greeting.contains(expected), "{greeting}");
    }
}

#[test]
fn a_newer_minor_version_is_negotiated_down_and_another_major_refused() {
    let server = Server::shared();
    let greeting = Client::open(&server.address)
        .log_in(VERSION_3_0 + 2, &[])
        .replies();
    assert!(greeting.starts_with("version 3.0, welcome") && greeting.ends_with("idle"));
    let refusal = Client::open(&server.address).log_in(4 << 16, &[]).replies();
    assert_eq!(refusal, "FATAL 0A000, closed");
}

#[test]
fn variables_set_at_login_are_honoured_or_refused() {
    let server = Server::shared();
    let mut client = Client::open(&server.address);
    let options = [
        "options",
        r"-c application_name=a\ b --statement-timeout=60000",
    ];
    client.log_in(VERSION_3_0, &options).replies();
    client.run("RESET ALL");
    assert!(client.query("SHOW application_name").contains("(a b)"));
    assert!(client.query("SHOW statement_timeout").contains("(1min)"));
    let refusal = Client::open(&server.address)
        .log_in(VERSION_3_0, &["nonsense", "1"])
        .replies();
    assert!(refusal.ends_with("FATAL 42704, closed"), "{refusal}");
}

#[test]
fn garbage_and_oversized_frames_end_only_their_own_connection() {
    let server = Server::shared();
    let mut bystander = server.connect();
    let browser = Client::dial(&server.address)
        .raw(b"GET / HTTP/1.1\r\n\r\n")
        .replies();
    assert!(browser.ends_with("closed"));
    assert_eq!(
        server.connect().message(b'?', b"").replies(),
        "FATAL 08P01, closed"
    );
    for header in [b"Q\x7f\xff\xff\xff", b"Q\xff\xff\xff\xff", b"Q\0\0\0\0"] {
        assert!(server.connect().raw(header).replies().ends_with("closed"));
    }
    bystander.run("SELECT 1");
}

#[test]
fn a_malformed_body_in_a_sound_frame_is_only_an_error() {
    let server = Server::shared();
    let mut client = server.connect();
    let parameter_longer_than_its_frame = b"\0\0\0\0\0\x01\x7f\xff\xff\xff1";
    client
        .parse("", "SELECT $1::text")
        .message(b'B', parameter_longer_than_its_frame);
    assert_eq!(client.sync().replies(), "parsed, ERROR 08P01, idle");
    assert_eq!(
        client.message(b'Q', b"SELECT 1").replies(),
        "ERROR 08P01, idle"
    );
    assert_eq!(
        client.message(b'Q', b"SELECT '\xff'\0").replies(),
        "ERROR 22021, idle"
    );
    client.run("SELECT 1");
}

/// libpq reports a cancel as failed if its connection is cut without TLS's `close_notify`.
#[test]
fn a_cancel_over_tls_is_answered_by_an_orderly_close() {
    let server = Server::shared();
    server.connect().cancel_over_tls().unwrap();
}
