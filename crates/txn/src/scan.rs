//! Runs a selection on many shards at once, a page at a time.

use std::rc::Rc;
use std::sync::Arc;

use base::{KeySpan, LocalFuture, ShardId, Slot};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use shard::protocol::{self, Page};
use value::{Selected, Selection, Selector, Value};

use crate::coordinator::Shared;
use crate::doubts::Verdicts;
use crate::{Transaction, TxnError};

pub struct Scan {
    pub span: KeySpan,
    /// The slot of every key in the span, if they have but one.
    pub slot: Option<Slot>,
    pub selection: Arc<Selection>,
    pub parameters: Arc<[Value]>,
}

/// What the selection made of each page, in no order. At most one page from each shard is on its
/// way. With a limit, the pages hold more than the answer, which the caller sorts and cuts.
pub struct Pages {
    shared: Rc<Shared>,
    fetches: FuturesUnordered<LocalFuture<'static, Result<Fetched, TxnError>>>,
    ready: Vec<Selected>,
}

struct Fetched {
    selected: Vec<Selected>,
    rest: Option<(ShardId, protocol::Scan)>,
}

impl Pages {
    pub(crate) fn new(transaction: &Transaction, scan: Scan) -> Self {
        let pages = Self {
            shared: transaction.shared.clone(),
            fetches: FuturesUnordered::new(),
            ready: Vec::new(),
        };
        let router = &pages.shared.router;
        let one_shard = |slot| vec![router.shard_for(slot)];
        for shard in scan.slot.map_or_else(|| router.shards(), one_shard) {
            let request = protocol::Scan {
                caller: transaction.caller(shard),
                span: scan.span.clone(),
                selection: scan.selection.clone(),
                parameters: scan.parameters.clone(),
            };
            pages.request(shard, request);
        }
        pages
    }

    pub async fn next(&mut self) -> Result<Option<Selected>, TxnError> {
        if self.ready.is_empty()
            && let Some(fetched) = self.fetches.next().await.transpose()?
        {
            self.ready = fetched.selected;
            if let Some((shard, rest)) = fetched.rest {
                self.request(shard, rest);
            }
        }
        Ok(self.ready.pop())
    }

    fn request(&self, shard: ShardId, scan: protocol::Scan) {
        let fetch = fetch(self.shared.clone(), shard, scan);
        self.fetches.push(Box::pin(fetch));
    }
}

async fn fetch(
    shared: Rc<Shared>,
    shard: ShardId,
    mut scan: protocol::Scan,
) -> Result<Fetched, TxnError> {
    let Page {
        selected,
        doubts,
        resume,
    } = shared.router.call(shard, scan.clone()).await?;
    let mut selected = vec![selected];
    if !doubts.is_empty() {
        base::rare!("txn: a scan meets prepared rows");
        let snapshot = scan.caller.snapshot;
        let verdicts = Verdicts::ask(&shared.router, snapshot, doubts.iter()).await?;
        let mut selector = Selector::new(&scan.selection, &scan.parameters);
        for doubt in doubts {
            if let Some(row) = verdicts.settle(doubt)?
                && !selector.is_satisfied()
            {
                selector.feed(&row)?;
            }
        }
        selected.push(selector.finish());
    }
    let rest = resume.map(|start| {
        scan.span.start = start;
        (shard, scan)
    });
    Ok(Fetched { selected, rest })
}
