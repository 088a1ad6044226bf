//! One hostile connection, which plays episode after episode.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Options;
use super::catalog::Catalog;
use super::generator::Episode;
use super::report::{Board, Kind};
use super::request::{Conduct, Request, abridge};
use super::script::Script;
use crate::connection::Error;
use crate::random::Random;
use crate::{Target, TcpConnection};

/// A patient script's timeout is this many times the usual.
const PATIENT_FACTOR: u32 = 10;
/// Each statement of a request has a timeout of its own, but no script has more slow ones than this.
const MAX_SLOW_STATEMENTS: u32 = 4;
/// What each further statement may take.
const QUICK_STATEMENT: Duration = Duration::from_millis(20);
/// What an index build may take besides, since it is several transactions.
const INDEX_BUILD: Duration = Duration::from_millis(180);
const TIDYING_TIMEOUT: Duration = Duration::from_secs(120);
const RECONNECT_PAUSE: Duration = Duration::from_millis(200);
/// A server ends the connection, with this code, over a message that is too long for it.
const PROTOCOL_VIOLATION: &str = "08P01";
/// No server need take a longer message.
const MAX_MESSAGE_BYTES: usize = 16 << 20;
const SUMMARY_WIDTH: usize = 240;
const REPLAY_WIDTH: usize = 2000;

pub struct Attacker {
    pub number: usize,
    pub seed: u64,
    pub target: Target,
    pub options: Options,
    pub scripts: Arc<Vec<Script>>,
    pub catalog: Arc<Catalog>,
    pub board: Arc<Board>,
}

impl Attacker {
    pub async fn run(self) {
        let (mut kept, mut has_objects) = (None, true);
        while let Some(number) = self.board.next_episode() {
            let (random, timeout_ms) = (Random::new(self.seed, number), self.options.timeout_ms);
            let episode = Episode::new(&self.scripts, &self.catalog, random, timeout_ms);
            let script = episode.script;
            let factor = if script.is_patient { PATIENT_FACTOR } else { 1 };
            let limit = Duration::from_millis(timeout_ms.into()) * factor;
            let mut connection = self.start_afresh(kept.take(), has_objects, limit).await;
            has_objects = script.lines.iter().any(|it| it.source.contains("CREATE"));
            let title = format!("episode {number} ({})", script.name);
            let mut is_open = true;
            for request in episode {
                is_open = self.send(&mut connection, &request, &title, limit).await;
                if !is_open {
                    break;
                }
            }
            kept = is_open.then_some(connection);
        }
        if has_objects {
            self.start_afresh(kept, true, TIDYING_TIMEOUT).await;
        }
    }

    /// Returns a connection on which nothing is left of the last episode, trying until it has one.
    async fn start_afresh(
        &self,
        mut kept: Option<TcpConnection>,
        has_objects: bool,
        limit: Duration,
    ) -> TcpConnection {
        loop {
            let doing = "tidying up".to_owned();
            self.board.begin(self.number, doing);
            let tidied = timeout(TIDYING_TIMEOUT, self.tidy(kept.take(), has_objects, limit)).await;
            self.board.end(self.number);
            match tidied {
                Ok(Ok(connection)) => return connection,
                // A cancel can arrive late, and an abandoned transaction can still hold its tables.
                Ok(Err(error))
                    if ["57014", "40001", "40P01"]
                        .iter()
                        .any(|it| error.has_code(it)) => {}
                Ok(Err(error)) => self.judge_failure(&error, "tidying up"),
                Err(_) => self.board.find(Kind::Hang, "tidying up".to_owned()),
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn tidy(
        &self,
        kept: Option<TcpConnection>,
        has_objects: bool,
        limit: Duration,
    ) -> Result<TcpConnection, Error> {
        let mut connection = match kept {
            Some(connection) => connection,
            None => self.target.connect(self.coordinator(), &[]).await?,
        };
        if connection.in_transaction() {
            connection.query("ROLLBACK").await?;
        }
        connection.query("DISCARD ALL").await?;
        let own = format!("hostile_{}", self.number);
        if has_objects {
            let remake = format!("DROP SCHEMA IF EXISTS {own} CASCADE; CREATE SCHEMA {own}");
            connection.query(&remake).await?;
        }
        let limit_ms = limit.as_millis();
        let set = format!("SET search_path = {own}, hostile; SET statement_timeout = {limit_ms}");
        connection.query(&set).await?;
        Ok(connection)
    }

    fn coordinator(&self) -> usize {
        self.number % self.target.coordinators().len()
    }

    /// Sends one request and judges the answer. Returns whether the connection is still good.
    async fn send(
        &self,
        connection: &mut TcpConnection,
        request: &Request,
        title: &str,
        limit: Duration,
    ) -> bool {
        let doing = format!("{title}: {}", request.summary(SUMMARY_WIDTH));
        let statements = request.statements.len() as u32;
        let texts = request.statements.iter().map(|it| it.sql.trim_start());
        let builds = texts.filter(|it| it.starts_with("CREATE INDEX")).count() as u32;
        let deadline = limit * statements.min(MAX_SLOW_STATEMENTS)
            + QUICK_STATEMENT * statements
            + INDEX_BUILD * builds
            + Duration::from_millis(self.options.grace_ms.into());
        let began = Instant::now();
        self.board.begin(self.number, doing.clone());
        let outcome = timeout(deadline, self.exchange(connection, request)).await;
        self.board.end(self.number);
        if !self.options.replay.is_empty() {
            let (shown, took) = (request.summary(REPLAY_WIDTH), began.elapsed());
            let outcome = abridge(&format!("{outcome:?}"), SUMMARY_WIDTH);
            eprintln!("{title}: {shown}\n    {took:.1?}: {outcome}");
        }
        let (label, is_open) = match &outcome {
            Ok(Ok(())) if matches!(request.conduct, Conduct::Abandon(_)) => ("abandoned", false),
            Ok(Ok(())) => {
                self.board.count_successes(&request.routines);
                ("succeeded", true)
            }
            Ok(Err(error @ Error::Server(refusal))) => {
                if refusal.code.starts_with("XX") {
                    self.judge_failure(error, &doing);
                }
                (refusal.code.as_str(), true)
            }
            Ok(Err(error)) => {
                let is_too_long = request.messages.len() > MAX_MESSAGE_BYTES;
                let is_told = matches!(error, Error::Fatal(it) if it.code == PROTOCOL_VIOLATION);
                // A reset can overtake the server's reason.
                if !(is_too_long && (is_told || matches!(error, Error::Io(_)))) {
                    self.judge_failure(error, &doing);
                }
                ("disconnected", false)
            }
            Err(_) => {
                let what = format!("no answer in {deadline:.1?} to {doing}");
                self.board.find(Kind::Hang, what);
                ("unanswered", false)
            }
        };
        self.board.count_statement(label);
        is_open && self.leave_failed_block(connection, request).await
    }

    /// Ends the block that a failed `BEGIN; ...; COMMIT` has left open, lest all that follows fail.
    async fn leave_failed_block(&self, connection: &mut TcpConnection, request: &Request) -> bool {
        let last = request.statements.last().map(|it| it.sql.trim());
        if last != Some("COMMIT") || !connection.in_transaction() {
            return true;
        }
        let rollback = timeout(TIDYING_TIMEOUT, connection.query("ROLLBACK")).await;
        matches!(rollback, Ok(Ok(_)))
    }

    async fn exchange(
        &self,
        connection: &mut TcpConnection,
        request: &Request,
    ) -> Result<(), Error> {
        match request.conduct {
            Conduct::Wait => connection.exchange_raw(&request.messages).await,
            Conduct::Abandon(delay) => {
                let linger = async {
                    let _either_way = connection.send_raw(&request.messages).await;
                    std::future::pending::<()>().await;
                };
                let _elapsed = timeout(delay, linger).await;
                Ok(())
            }
            Conduct::Cancel(delay) => {
                let message = connection.cancel_request();
                let address = &self.target.coordinators()[self.coordinator()];
                let cancel = async {
                    sleep(delay).await;
                    if let Ok(mut socket) = TcpStream::connect(address).await {
                        let _the_timeout_remains = socket.write_all(&message).await;
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    outcome = connection.exchange_raw(&request.messages) => outcome,
                    never = cancel => never,
                }
            }
        }
    }

    fn judge_failure(&self, error: &Error, doing: &str) {
        let kind = match error {
            Error::Server(it) | Error::Fatal(it) if it.code.starts_with("XX") => {
                Kind::InternalError
            }
            _ => Kind::LostConnection,
        };
        let error = abridge(&error.to_string(), SUMMARY_WIDTH);
        self.board.find(kind, format!("{error}, in {doing}"));
    }
}
