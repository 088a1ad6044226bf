//! Runs a selection on many shards at once, a page at a time.
//!
//! Shards keep their rows in one order, so where one splits both halves go on from the same key.

use std::rc::Rc;
use std::sync::Arc;

use base::{KeySpan, LocalFuture, Slot, SlotRange};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use shard::protocol::{self, Page, Refusal, ToShard};
use value::{Selected, Selection, Selector, Value};

use crate::coordinator::Shared;
use crate::doubts::{Verdicts, rereading};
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
    slots: SlotRange,
    fetches: FuturesUnordered<LocalFuture<'static, Result<Fetched, TxnError>>>,
    ready: Vec<Selected>,
}

struct Fetched {
    selected: Vec<Selected>,
    rest: Option<ToShard<protocol::Scan>>,
}

impl Pages {
    pub(crate) fn new(transaction: &Transaction, scan: Scan) -> Self {
        let only = |slot| SlotRange {
            first: slot,
            last: slot,
        };
        let pages = Self {
            shared: transaction.shared.clone(),
            slots: scan.slot.map_or(SlotRange::ALL, only),
            fetches: FuturesUnordered::new(),
            ready: Vec::new(),
        };
        for route in pages.shared.router.routes(pages.slots) {
            let verb = protocol::Scan {
                caller: transaction.caller(route.slots),
                span: scan.span.clone(),
                selection: scan.selection.clone(),
                parameters: scan.parameters.clone(),
            };
            pages.request(&ToShard { route, verb });
        }
        pages
    }

    pub async fn next(&mut self) -> Result<Option<Selected>, TxnError> {
        while self.ready.is_empty()
            && let Some(fetched) = self.fetches.next().await.transpose()?
        {
            self.ready = fetched.selected;
            if let Some(rest) = fetched.rest {
                self.request(&rest);
            }
        }
        Ok(self.ready.pop())
    }

    /// Asks for the next page from each shard that now holds any of the slots that `scan` was for.
    fn request(&self, scan: &ToShard<protocol::Scan>) {
        let slots = SlotRange {
            first: scan.route.slots.first.max(self.slots.first),
            last: scan.route.slots.last.min(self.slots.last),
        };
        for route in self.shared.router.routes(slots) {
            let (shared, verb) = (self.shared.clone(), scan.verb.clone());
            let fetch = move || {
                let verb = verb.clone();
                fetch(shared.clone(), ToShard { route, verb })
            };
            self.fetches.push(Box::pin(rereading(fetch)));
        }
    }
}

async fn fetch(
    shared: Rc<Shared>,
    mut request: ToShard<protocol::Scan>,
) -> Result<Fetched, TxnError> {
    let Page {
        selected,
        doubts,
        resume,
    } = match shared.router.call(&request).await {
        Err(Refusal::Ceded(_)) => {
            base::rare!("txn: a scan goes on in both halves of a shard");
            let (selected, rest) = (Vec::new(), Some(request));
            return Ok(Fetched { selected, rest });
        }
        page => page?,
    };
    let scan = &request.verb;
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
        request.verb.span.start = start;
        request
    });
    Ok(Fetched { selected, rest })
}
