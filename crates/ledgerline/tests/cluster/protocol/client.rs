//! A blocking session that sends exactly the messages it is told to, and puts the replies into words.

use std::ffi::CStr;
use std::io;
use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
use std::net::TcpStream;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use futures_lite::future::block_on;
use pgclient::{Connection, Error, Format};
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use rustls::{ClientConnection, StreamOwned};

use super::blocking::Blocking;
use crate::login::{PASSWORD, any_server};

pub const VERSION_3_0: u32 = 3 << 16;
pub const SSL_REQUEST: u32 = 1234 << 16 | 5679;
const SASL_OFFER: [u8; 4] = 10_u32.to_be_bytes();
/// Only so that a broken server fails its test instead of hanging it.
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Client {
    /// Over the socket, with or without TLS.
    connection: Connection<Blocking>,
    socket: TcpStream,
}

impl Client {
    /// Opens a socket, and says nothing.
    pub fn dial(address: &str) -> Self {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.set_nodelay(true).unwrap();
        Self {
            connection: Connection::new(Blocking::new(socket.try_clone().unwrap())),
            socket,
        }
    }

    /// Opens a socket, and encrypts it if the server will.
    pub fn open(address: &str) -> Self {
        let mut client = Self::dial(address);
        if client.packet(SSL_REQUEST, b"").byte() == Some(b'S') {
            let session = ClientConnection::new(any_server().config, "any".try_into().unwrap());
            let stream = StreamOwned::new(session.unwrap(), client.socket.try_clone().unwrap());
            client.connection = Connection::new(Blocking::new(stream));
        }
        client
    }

    pub fn connect(address: &str) -> Self {
        let mut client = Self::open(address);
        let isolation = ["default_transaction_isolation", "repeatable read"];
        let greeting = client.log_in(VERSION_3_0, &isolation).replies();
        assert!(greeting.ends_with("idle"), "{greeting}");
        client
    }

    pub fn log_in(&mut self, version: u32, parameters: &[&str]) -> &mut Self {
        self.packet(
            version,
            &strings(&[&["user", "postgres"], parameters, &[""]].concat()),
        )
    }

    pub fn packet(&mut self, code: u32, body: &[u8]) -> &mut Self {
        let length = body.len() as u32 + 8;
        self.raw(&length.to_be_bytes())
            .raw(&code.to_be_bytes())
            .raw(body)
    }

    pub fn message(&mut self, tag: u8, body: &[u8]) -> &mut Self {
        let length = body.len() as u32 + 4;
        self.raw(&[tag]).raw(&length.to_be_bytes()).raw(body)
    }

    pub fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.connection.outgoing().put_slice(bytes);
        self
    }

    fn add(&mut self, encode: impl FnOnce(&mut BytesMut) -> io::Result<()>) -> &mut Self {
        encode(self.connection.outgoing()).unwrap();
        self
    }

    pub fn simple(&mut self, text: &str) -> &mut Self {
        self.add(|out| frontend::query(text, out))
    }

    pub fn parse(&mut self, name: &str, text: &str) -> &mut Self {
        self.add(|out| frontend::parse(name, text, [], out))
    }

    pub fn bind(&mut self, portal: &str, statement: &str, parameters: &[&str]) -> &mut Self {
        let bound = (self.connection).bind(portal, statement, Format::Text, parameters);
        bound.unwrap();
        self
    }

    pub fn describe_statement(&mut self, name: &str) -> &mut Self {
        self.add(|out| frontend::describe(b'S', name, out))
    }

    pub fn describe_portal(&mut self, name: &str) -> &mut Self {
        self.add(|out| frontend::describe(b'P', name, out))
    }

    pub fn close_statement(&mut self, name: &str) -> &mut Self {
        self.add(|out| frontend::close(b'S', name, out))
    }

    pub fn execute(&mut self, portal: &str, row_limit: u32) -> &mut Self {
        self.add(|out| frontend::execute(portal, row_limit as i32, out))
    }

    /// Parse, Bind and Execute.
    pub fn statement(&mut self, text: &str) -> &mut Self {
        self.parse("", text).bind("", "", &[]).execute("", 0)
    }

    pub fn sync(&mut self) -> &mut Self {
        self.message(b'S', b"")
    }

    pub fn flush(&mut self) -> &mut Self {
        self.message(b'H', b"")
    }

    pub fn copy_data(&mut self, data: &str) -> &mut Self {
        self.message(b'd', data.as_bytes())
    }

    pub fn copy_done(&mut self) -> &mut Self {
        self.message(b'c', b"")
    }

    pub fn send(&mut self) {
        block_on(self.connection.flush()).unwrap();
    }

    pub fn query(&mut self, text: &str) -> String {
        self.simple(text).replies()
    }

    /// Runs a query that must not fail.
    pub fn run(&mut self, text: &str) {
        let replies = self.query(text);
        assert!(!replies.contains("ERROR"), "{text}: {replies}");
    }

    /// The balances in `table`, in the order of their accounts.
    pub fn balances(&mut self, table: &str) -> String {
        let replies = self.query(&format!("SELECT balance FROM {table} ORDER BY id"));
        let rows = replies.split(", ").filter(|reply| reply.starts_with('('));
        rows.map(|row| row.trim_matches(['(', ')']))
            .collect::<Vec<_>>()
            .join(" ")
    }

    /// The replies up to the one that says that the server is ready, or its hanging up.
    pub fn replies(&mut self) -> String {
        let mut replies = vec![self.reply()];
        while !["idle", "in block", "failed", "closed"].contains(&&*replies[replies.len() - 1]) {
            replies.push(self.reply());
        }
        replies.join(", ")
    }

    /// Like [`Self::replies`], but without those that only acknowledge a Parse or a Bind.
    pub fn outcomes(&mut self) -> String {
        self.replies()
            .replace("parsed, ", "")
            .replace("bound, ", "")
    }

    /// If a password is asked for, this gives it, and returns the reply that follows.
    pub fn reply(&mut self) -> String {
        match self.next_message() {
            None => "closed".to_owned(),
            Some((b'R', body)) if body.starts_with(&SASL_OFFER) => self.prove_password(),
            Some((tag, body)) => in_words(tag, &body),
        }
    }

    fn prove_password(&mut self) -> String {
        let scram = ScramSha256::new(PASSWORD.as_bytes(), ChannelBinding::unsupported());
        match block_on(self.connection.scram(SCRAM_SHA_256, scram)) {
            Err(Error::Fatal(error)) => return format!("FATAL {}", error.code),
            outcome => outcome.unwrap(),
        }
        self.reply()
    }

    /// Answers an offer of SCRAM with the message `first`, and returns the server's challenge.
    pub fn begin_scram(&mut self, first: &[u8]) -> String {
        let challenge = block_on(self.connection.begin_scram(SCRAM_SHA_256, first));
        String::from_utf8(challenge.unwrap()).unwrap()
    }

    /// `None` if the server has hung up, which it may do only between messages.
    pub fn next_message(&mut self) -> Option<(u8, Vec<u8>)> {
        let has_more = self.has_more();
        has_more.then(|| block_on(self.connection.next_frame()).unwrap())
    }

    /// `None` if the server has hung up.
    pub fn byte(&mut self) -> Option<u8> {
        let has_more = self.has_more();
        has_more.then(|| block_on(self.connection.next_byte()).unwrap())
    }

    fn has_more(&mut self) -> bool {
        self.send();
        match block_on(self.connection.await_bytes(1)) {
            Err(error) if [ConnectionReset, UnexpectedEof].contains(&error.kind()) => false,
            outcome => outcome.map(|()| true).unwrap(),
        }
    }

    /// Asks to cancel, and waits until the server has heard.
    pub fn cancel(&self) {
        let mut other = Self::dial(&self.socket.peer_addr().unwrap().to_string());
        let heard = other.raw(&self.connection.cancel_request()).reply();
        assert_eq!(heard, "closed");
    }

    /// The same, as newer drivers do it. It fails if the connection is merely cut.
    pub fn cancel_over_tls(&self) -> io::Result<()> {
        let mut other = Self::open(&self.socket.peer_addr()?.to_string());
        other.raw(&self.connection.cancel_request()).send();
        other.connection.into_stream().read_to_end()
    }

    /// Cancels until there is a reply, since a request that overtakes its statement is ignored.
    pub fn cancel_until_answered(&mut self) -> String {
        self.send();
        self.socket.set_nonblocking(true).unwrap();
        while block_on(self.connection.await_bytes(1)).is_err() {
            self.cancel();
        }
        self.socket.set_nonblocking(false).unwrap();
        self.outcomes()
    }
}

fn strings(texts: &[&str]) -> Vec<u8> {
    texts
        .iter()
        .flat_map(|text| text.bytes().chain([0]))
        .collect()
}

fn in_words(tag: u8, mut body: &[u8]) -> String {
    let text = String::from_utf8_lossy(body).into_owned();
    let field = |code| {
        text.split('\0')
            .find_map(|field| field.strip_prefix(code))
            .unwrap()
    };
    match (tag, body) {
        (b'R', _) => "welcome".to_owned(),
        (b'A', _) => format!(
            "heard {}",
            String::from_utf8_lossy(&body[4..body.len() - 1]).replace('\0', ":")
        ),
        (b'K', _) => "key".to_owned(),
        (b'v', _) => format!("version 3.{}", body.get_u32() & 0xffff),
        (b'1', _) => "parsed".to_owned(),
        (b'2', _) => "bound".to_owned(),
        (b'3', _) => "forgotten".to_owned(),
        (b'n', _) => "no rows".to_owned(),
        (b's', _) => "suspended".to_owned(),
        (b'I', _) => "empty".to_owned(),
        (b'G', _) => "copy in".to_owned(),
        (b'H', _) => "copy out".to_owned(),
        (b'c', _) => "copy done".to_owned(),
        (b'Z', b"I") => "idle".to_owned(),
        (b'Z', b"T") => "in block".to_owned(),
        (b'Z', b"E") => "failed".to_owned(),
        (b'C' | b'd', _) => text.trim_end_matches(['\0', '\n']).to_owned(),
        (b'S', _) => text[..text.len() - 1].replace('\0', "="),
        (b'E' | b'N', _) => format!("{} {}", field('V'), field('C')),
        (b't', _) => format!("takes [{}]", list(body, |body| body.get_u32().to_string())),
        (b'T', _) => format!("[{}]", list(body, column_name)),
        (b'D', _) => format!("({})", list(body, value)),
        _ => panic!("unexpected reply {}", char::from(tag)),
    }
}

fn list(mut body: &[u8], item: fn(&mut &[u8]) -> String) -> String {
    let items: Vec<_> = (0..body.get_u16()).map(|_| item(&mut body)).collect();
    assert!(body.is_empty());
    items.join(" ")
}

fn column_name(body: &mut &[u8]) -> String {
    const TYPE_AND_FORMAT_BYTES: usize = 18;
    let name = CStr::from_bytes_until_nul(body).unwrap().to_str().unwrap();
    body.advance(name.len() + 1 + TYPE_AND_FORMAT_BYTES);
    name.to_owned()
}

fn value(body: &mut &[u8]) -> String {
    match usize::try_from(body.get_i32()) {
        Ok(length) => String::from_utf8(body.copy_to_bytes(length).to_vec()).unwrap(),
        Err(_) => "null".to_owned(),
    }
}
