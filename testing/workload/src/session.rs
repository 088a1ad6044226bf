//! One client's connection to whichever coordinator is answering.
//!
//! Clients are spread evenly over the coordinators. When a client's own dies or hangs, the client
//! moves to another, and comes back once its own answers again. They spread over the others, as behind a
//! load balancer.

use std::io;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::connection::{Error, Statement};
use crate::random::Random;
use crate::target::{Target, TcpConnection};

/// A conflict is usually over by the time it is reported, so the first retries do not wait.
const IMMEDIATE_RETRIES: u32 = 2;
const MAX_RETRY_PAUSE: Duration = Duration::from_millis(50);
const RETURN_INTERVAL: Duration = Duration::from_secs(1);
/// How long [`Session::persist`] goes on starting new attempts.
const PERSISTENCE: Duration = Duration::from_secs(120);

/// Why an attempt failed, and so what may be done next.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// It certainly had no effect, and another attempt may succeed.
    #[error(transparent)]
    Aborted(Error),
    /// It may have committed, or may yet.
    #[error(transparent)]
    InDoubt(Error),
    /// Another attempt would get the same answer.
    #[error(transparent)]
    Refused(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match &error {
            Error::Io(_) => Self::InDoubt(error),
            Error::Unexpected(_) => Self::Refused(error),
            Error::Server(server) | Error::Fatal(server) => match server.code.as_bytes() {
                b"40001" | b"40P01" | b"53000" => Self::Aborted(error),
                b"40003" => Self::InDoubt(error),
                // Trouble with connections, resources, an operator, the system or an old snapshot.
                [b'0', b'8', ..] | [b'5', b'3' | b'7' | b'8', ..] | b"72000" => {
                    Self::InDoubt(error)
                }
                _ => Self::Refused(error),
            },
        }
    }
}

pub struct Session {
    target: Target,
    statements: &'static [Statement],
    own: usize,
    current: usize,
    /// Its place among its own coordinator's clients, which says where it goes first.
    place: usize,
    /// How often it has moved since it was last at its own.
    moves: usize,
    connection: Option<TcpConnection>,
    /// At most one task, which reconnects to `own` in the background.
    returning: JoinSet<TcpConnection>,
    failures_in_a_row: u32,
    jitter: Random,
}

impl Session {
    pub fn new(target: &Target, client: usize, statements: &'static [Statement]) -> Self {
        let own = client % target.coordinators().len();
        Self {
            target: target.clone(),
            statements,
            own,
            current: own,
            place: client / target.coordinators().len(),
            moves: 0,
            connection: None,
            returning: JoinSet::new(),
            failures_in_a_row: 0,
            jitter: Random::new(client as u64, 0),
        }
    }

    /// The index of the coordinator in use.
    pub fn coordinator(&self) -> usize {
        self.current
    }

    /// Connects ahead of the first attempt, which tries again if this fails.
    pub async fn warm_up(&mut self) {
        self.connection = self.take_connection().await.ok();
    }

    /// Does `work` once, after a pause if earlier attempts keep failing.
    pub async fn attempt<T>(
        &mut self,
        time_limit: Duration,
        work: impl AsyncFnOnce(&mut TcpConnection) -> Result<T, Error>,
    ) -> Result<T, Failure> {
        self.pause().await;
        self.failures_in_a_row += 1;
        let mut connection = self.take_connection().await?;
        let result = timeout(time_limit, work(&mut connection))
            .await
            .unwrap_or_else(|elapsed| Err(io::Error::from(elapsed).into()));
        if let Err(error) = &result {
            self.target.report(self.current, error);
        }

        let mut is_sound = matches!(result, Ok(_) | Err(Error::Server(_)));
        if is_sound && connection.in_transaction() {
            let rollback = timeout(time_limit, connection.query("ROLLBACK")).await;
            is_sound = matches!(rollback, Ok(Ok(_)));
        }
        if is_sound {
            self.connection = Some(connection);
        } else {
            self.move_on();
        }

        let result = result.map_err(Failure::from);
        if matches!(result, Ok(_) | Err(Failure::Refused(_))) {
            self.failures_in_a_row = 0;
        }
        result
    }

    /// Attempts `work`, which must be safe to repeat, until it succeeds or is refused.
    pub async fn persist<T>(
        &mut self,
        time_limit: Duration,
        work: impl AsyncFnOnce(&mut TcpConnection) -> Result<T, Error> + Clone,
    ) -> Result<T, Error> {
        let started = Instant::now();
        loop {
            match self.attempt(time_limit, work.clone()).await {
                Ok(value) => return Ok(value),
                Err(Failure::Aborted(_) | Failure::InDoubt(_))
                    if started.elapsed() < PERSISTENCE => {}
                Err(
                    Failure::Aborted(error) | Failure::InDoubt(error) | Failure::Refused(error),
                ) => {
                    return Err(error);
                }
            }
        }
    }

    async fn pause(&mut self) {
        if self.failures_in_a_row > IMMEDIATE_RETRIES {
            let longest = Duration::from_millis(self.failures_in_a_row.into()).min(MAX_RETRY_PAUSE);
            sleep(longest.mul_f64(self.jitter.fraction())).await;
        }
    }

    async fn take_connection(&mut self) -> Result<TcpConnection, Failure> {
        if let Some(Ok(connection)) = self.returning.try_join_next() {
            (self.current, self.moves) = (self.own, 0);
            self.connection = Some(connection);
        }
        if let Some(connection) = self.connection.take() {
            return Ok(connection);
        }
        let connected = self.target.connect(self.current, self.statements).await;
        connected.map_err(|error| {
            self.target.report(self.current, &error);
            self.move_on();
            match Failure::from(error) {
                Failure::InDoubt(error) => Failure::Aborted(error),
                certain => certain,
            }
        })
    }

    fn move_on(&mut self) {
        let count = self.target.coordinators().len();
        self.moves = (self.moves + 1) % count;
        self.current = match self.moves {
            0 => self.own,
            moves => (self.own + 1 + (self.place + moves - 1) % (count - 1)) % count,
        };
        if self.current == self.own {
            self.returning = JoinSet::new();
        } else if self.returning.is_empty() {
            let (target, own, statements) = (self.target.clone(), self.own, self.statements);
            self.returning.spawn(async move {
                loop {
                    sleep(RETURN_INTERVAL).await;
                    if let Ok(connection) = target.connect(own, statements).await {
                        return connection;
                    }
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::Login;

    #[tokio::test]
    async fn one_coordinators_clients_spread_over_the_others_and_each_tries_all() {
        let login = Login::from_environment().unwrap();
        let target = Target::new(vec!["127.0.0.1:0".into(); 4], login);
        let tours = [1, 5, 9].map(|client| {
            let mut session = Session::new(&target, client, &[]);
            [(); 4].map(|()| {
                session.move_on();
                session.coordinator()
            })
        });
        assert_eq!(tours, [[2, 3, 0, 1], [3, 0, 2, 1], [0, 2, 3, 1]]);
    }
}
