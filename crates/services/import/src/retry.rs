//! Which failures pass by themselves, and trying again after those.

use std::io;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::Import;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

/// A failure that the importer has found itself, and that another attempt may not meet.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Transient(pub String);

/// Lost connections, conflicts, lack of resources, shutdowns, and objects that are in use.
pub fn is_transient_code(code: &str) -> bool {
    ["08", "40", "53", "57", "55006", "55P03"]
        .iter()
        .any(|it| code.starts_with(it))
}

pub fn is_transient(error: &anyhow::Error) -> bool {
    let is_lost = |error: &io::Error| error.kind() != io::ErrorKind::InvalidData;
    error.chain().any(|cause| {
        if let Some(error) = cause.downcast_ref::<tokio_postgres::Error>() {
            return error.is_closed()
                || error.code().is_some_and(|it| is_transient_code(it.code()));
        }
        match cause.downcast_ref() {
            Some(pgclient::Error::Server(it) | pgclient::Error::Fatal(it)) => {
                is_transient_code(&it.code)
            }
            Some(pgclient::Error::Io(error)) => is_lost(error),
            _ => cause.is::<Transient>() || cause.downcast_ref().is_some_and(is_lost),
        }
    })
}

impl Import<'_> {
    /// Runs `work` until it ends without a transient failure, or has been tried `attempts` times.
    pub(crate) async fn retry<T>(
        &self,
        attempts: usize,
        mut work: impl AsyncFnMut() -> Result<T>,
    ) -> Result<T> {
        let (mut pause, mut last_told) = (SHORTEST_PAUSE, String::new());
        for _ in 1..attempts {
            let began = Instant::now();
            let failure = match work().await {
                Err(error) if is_transient(&error) => format!("{error:#}"),
                outcome => return outcome,
            };
            if began.elapsed() > LONGEST_PAUSE {
                (pause, last_told) = (SHORTEST_PAUSE, String::new());
            }
            if failure != last_told {
                self.warn(format!("trying again after this: {failure}"));
            }
            tokio::time::sleep(pause).await;
            (pause, last_told) = (LONGEST_PAUSE.min(2 * pause), failure);
        }
        work().await
    }
}
