//! A slot's changes, as its consumer takes them.

use std::convert::Infallible;
use std::rc::Rc;

use base::LocalFuture;
use catalog::Catalog;
use coordinator::{Transaction, TxnError};
use futures_lite::future::or;
use tokio::sync::mpsc;
use types::time::Style;
use types::{Lsn, SqlError};

use crate::decoder::Decoder;
use crate::output::Output;
use crate::published::Subscription;
use crate::{Chunk, Lease, Options};

/// What a feed needs of the SQL engine.
pub trait History {
    /// The slot's database, as `txn` sees it.
    fn catalog<'a>(
        &'a self,
        txn: &'a Transaction,
    ) -> LocalFuture<'a, Result<Rc<Catalog>, SqlError>>;
}

pub struct Feed<'a> {
    lease: &'a Lease,
    decoding: LocalFuture<'a, Result<Infallible, TxnError>>,
    chunks: mpsc::Receiver<Chunk>,
}

impl<'a> Feed<'a> {
    /// Gives the commits from `from` on that the slot has not passed.
    pub async fn open(
        lease: &'a Lease,
        from: Lsn,
        options: Options,
        style: Rc<Style>,
        history: Rc<dyn History>,
    ) -> Result<Self, TxnError> {
        if options.plugin == crate::Plugin::TestDecoding {
            // The slot may be older than change logs.
            lease
                .slots()
                .settle_logging(lease.slots().client.database)
                .await?;
        }
        let (start, (sender, chunks)) = (lease.start(from).await?, mpsc::channel(1));
        let publications = options.publications.clone();
        let output = Output::new(options, style, start, sender);
        let decoder = Decoder::open(
            Subscription {
                lease,
                history,
                publications,
            },
            start,
            output,
        )
        .await?;
        let decoding = Box::pin(decoder.run());
        Ok(Self {
            lease,
            decoding,
            chunks,
        })
    }

    /// Waits until there are messages, or time has moved on. Dropping the call loses nothing, but it
    /// must not be made again after an error. It may [pause](base::effort::pause).
    pub async fn next(&mut self) -> Result<Chunk, TxnError> {
        let sent = async { Ok(self.chunks.recv().await.expect("it has not failed")) };
        let chunk = or(sent, async {
            self.decoding.as_mut().await.map(|never| match never {})
        })
        .await?;
        self.lease.note_sent(chunk.resolved);
        Ok(chunk)
    }

    /// Awaits `wait`, which may be long, while the decoder runs on until it has no room for its output.
    /// Left anywhere else, it might hold what other sessions need, such as the loading of a catalog.
    pub async fn meanwhile<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let decoding = async {
            let failure = self.decoding.as_mut().await;
            self.decoding = Box::pin(std::future::ready(failure));
            std::future::pending().await
        };
        or(wait, decoding).await
    }
}
