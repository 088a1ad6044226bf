//! Whoever logs in to the console gets a SQL session of their own, over a pipe in memory.
//!
//! So passwords are checked, throttled and logged just as on the SQL port, and none is kept. A login
//! that has been made lasts through an outage, during which no new one can be checked.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use hyper::StatusCode;
use node::Node;
use pgwire::Caller;
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio_postgres::{Client, Config, NoTls};

use super::Refusal;
use crate::Monitor;
use crate::http::Visitor;

const MAX_LOGINS: usize = 64;
/// Each hashes a password on the thread that also answers health checks.
const MAX_ATTEMPTS_AT_ONCE: usize = 8;
const LOGIN_TIMEOUT: Duration = Duration::from_secs(8);
/// The pause between looks at whether a role may still use the console.
const REVIEW_PAUSE: Duration = Duration::from_secs(5);
/// How long a request waits for such a look, before it takes the silence for an outage.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// A login ends once its page has been closed for this many pauses: a quarter of an hour.
const MAX_IDLE_REVIEWS: u32 = 180;
const PIPE_BYTES: usize = 64 << 10;

pub struct Logins {
    by_token: RefCell<HashMap<String, Rc<Login>>>,
    attempts: Semaphore,
}

pub struct Login {
    pub user: String,
    pub client: Client,
    token: String,
    idle_reviews: Cell<u32>,
    /// Whether the last look at its role got no verdict. Requests then wait for none, until a review gets one.
    is_in_outage: Cell<bool>,
}

#[derive(Deserialize)]
pub struct Claim {
    user: String,
    password: String,
    database: String,
}

impl Default for Logins {
    fn default() -> Self {
        Self {
            by_token: RefCell::default(),
            attempts: Semaphore::new(MAX_ATTEMPTS_AT_ONCE),
        }
    }
}

impl Logins {
    pub(super) fn find(&self, token: &str) -> Result<Rc<Login>, Refusal> {
        let found = self
            .by_token
            .borrow()
            .get(token)
            .filter(|it| !it.client.is_closed())
            .cloned();
        (found.inspect(|it| it.idle_reviews.set(0)))
            .ok_or_else(|| Refusal(StatusCode::UNAUTHORIZED, "log in first".into()))
    }

    pub(super) fn end(&self, login: &Login) {
        self.by_token.borrow_mut().remove(&login.token);
    }
}

impl Monitor {
    /// Returns the token that the page shows from then on.
    pub(super) async fn log_in(
        self: &Rc<Self>,
        claim: Claim,
        visitor: Visitor,
    ) -> Result<String, Refusal> {
        let attempt = async {
            let _turn = self.logins.attempts.acquire().await;
            let client = self.connect(&claim, visitor).await?;
            check_role(&client).await.map(|()| client)
        };
        let unchecked = |_| {
            Refusal::unavailable("no login can be checked just now; `ledgerline status` says why")
        };
        let client = self
            .host
            .timeout(LOGIN_TIMEOUT, attempt)
            .await
            .map_err(unchecked)??;
        let mut logins = self.logins.by_token.borrow_mut();
        if logins.len() >= MAX_LOGINS {
            let idlest = logins
                .values()
                .max_by_key(|it| it.idle_reviews.get())
                .cloned();
            idlest.inspect(|it| drop(logins.remove(&it.token)));
        }
        let token = [(); 4]
            .map(|()| format!("{:016x}", self.host.random()))
            .concat();
        let login = Login {
            user: claim.user,
            client,
            token: token.clone(),
            idle_reviews: Cell::default(),
            is_in_outage: Cell::default(),
        };
        logins.insert(token.clone(), Rc::new(login));
        self.host.spawn(self.clone().review(token.clone()));
        Ok(token)
    }

    async fn connect(
        &self,
        claim: &Claim,
        Visitor {
            address, source, ..
        }: Visitor,
    ) -> Result<Client, Refusal> {
        let ((near, far), authenticator) = (
            tokio::io::duplex(PIPE_BYTES),
            self.setup.authenticator.clone(),
        );
        assert_eq!(
            authenticator.is_some(),
            self.setup.credentials.is_some(),
            "a secure node checks passwords"
        );
        let hand_over = async move |node: Node| {
            let service = node.sql().expect("only a coordinator has a console");
            let Some(authenticator) = authenticator else {
                return service.serve_watched(far, None, Some(address));
            };
            let (end_point, eviction) = (None, Box::pin(pending()));
            service.serve_secure(
                far,
                None,
                Caller {
                    on_proof: Box::new(|| ()),
                    authenticator,
                    address,
                    source,
                    end_point,
                    certified_name: None,
                    eviction,
                },
            );
        };
        self.node
            .ask(hand_over)
            .await
            .map_err(Refusal::unavailable)?;
        let mut config = Config::new();
        config
            .user(&claim.user)
            .password(&claim.password)
            .dbname(&claim.database);
        config
            .application_name("console")
            .options("-c statement_timeout=6s -c search_path=pg_catalog");
        let (client, connection) = config.connect_raw(near, NoTls).await?;
        self.host.spawn(async { drop(connection.await) });
        Ok(client)
    }

    /// Fails, and ends the login, if its role has lost the right to the console.
    pub(super) async fn check_login(&self, login: &Login) -> Result<(), Refusal> {
        if login.is_in_outage.get() {
            return Ok(());
        }
        let check = check_role(&login.client);
        match self.host.timeout(CHECK_TIMEOUT, check).await {
            Ok(Ok(())) => {}
            Ok(Err(refusal)) if refusal.0.is_client_error() => {
                self.logins.end(login);
                return Err(refusal);
            }
            Ok(Err(_)) | Err(_) => login.is_in_outage.set(true),
        }
        Ok(())
    }

    async fn review(self: Rc<Self>, token: String) {
        loop {
            self.host.sleep(REVIEW_PAUSE).await;
            let Some(login) = self.logins.by_token.borrow().get(&token).cloned() else {
                return;
            };
            login.idle_reviews.update(|it| it + 1);
            let verdict = check_role(&login.client).await;
            login.is_in_outage.set(verdict.is_err());
            let is_refused = verdict.is_err_and(|it| it.0.is_client_error());
            if is_refused || login.idle_reviews.get() > MAX_IDLE_REVIEWS {
                return self.logins.end(&login);
            }
        }
    }
}

async fn check_role(client: &Client) -> Result<(), Refusal> {
    let question = "/* console */ SELECT WHERE pg_has_role('pg_monitor', 'USAGE')";
    match client.query_typed(question, &[]).await?.is_empty() {
        true => Err(Refusal(
            StatusCode::FORBIDDEN,
            "only superusers and members of pg_monitor may use the console".into(),
        )),
        false => Ok(()),
    }
}
