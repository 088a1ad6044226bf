//! Sends one scan's requests, so that a selection of many megabytes holds up nobody else.
//!
//! The selection is encoded once, and off the thread if it is large. Large requests then take turns,
//! since every other client's messages queue behind them on the same links.

use std::sync::Arc;

use base::Host;
use base::effort::{self, BUDGET, Fault, SLICE};
use shard::protocol::{PackedSelection, Page, Refusal};
use tokio::sync::OnceCell;
use value::{Selection, Selector, SqlError, Value};

use super::Scan;
use super::fetch::Request;
use crate::coordinator::Shared;

/// A request is large if it is more than this fraction of the largest frame: 256 KiB.
const LARGE_REQUESTS_IN_A_FRAME: usize = 256;

pub struct Sender {
    selection: Arc<Selection>,
    parameters: Arc<[Value]>,
    packed: OnceCell<Result<PackedSelection, SqlError>>,
}

impl Sender {
    pub fn new(scan: &Scan) -> Self {
        Self {
            selection: scan.selection.clone(),
            parameters: scan.parameters.clone(),
            packed: OnceCell::new(),
        }
    }

    /// Selects at the coordinator what the shards select.
    pub fn selector(&self) -> Selector<'_> {
        Selector::new(&self.selection, &self.parameters)
    }

    /// Puts the selection into `request`, and asks for its page.
    pub async fn call(&self, shared: &Shared, request: &mut Request) -> Result<Page, Refusal> {
        let packed = self.packed.get_or_init(|| self.pack(&shared.host)).await;
        request.verb.selection = packed.clone()?;
        let bytes = request.verb.selection.size_bytes();
        let is_large = bytes > shared.host.limits().frame_bytes / LARGE_REQUESTS_IN_A_FRAME;
        let _room = match is_large && !base::planted!("send-large-scans-at-once") {
            true => Some(shared.bulk_lane.enter(bytes).await),
            false => None,
        };
        shared.router.call(request).await
    }

    async fn pack(&self, host: &Host) -> Result<PackedSelection, SqlError> {
        let (selection, parameters) = (self.selection.clone(), self.parameters.clone());
        let pack = move || PackedSelection::new(&selection, &parameters);
        match effort::within(SLICE, &pack) {
            Err(Fault::TooCostly) => Box::pin(host.compute(BUDGET, pack)).await?,
            packed => packed?,
        }
    }
}
