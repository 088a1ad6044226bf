//! Sends one scan's requests, so that a selection of many megabytes holds up nobody else.
//!
//! The selection is encoded once, and off the thread if it is large. Large requests then take turns,
//! since every other client's messages queue behind them on the same links. A turn ends when its
//! request has arrived, however long the page then takes.

use std::cell::Cell;
use std::sync::Arc;

use base::effort::{self, BUDGET, Fault, SLICE};
use base::waiting::Observer;
use base::{ClusterVersion, Host, Timestamp};
use protocol::{PackedSelection, Page, Refusal, ScanNewest, ToShard, Verb};
use tokio::sync::OnceCell;
use types::{Selection, Selector, SqlError, Value};

use super::fetch::Request;
use crate::coordinator::Shared;
use crate::scan_terms::Scan;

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
        let is_large = self.fill_in(shared, request).await?;
        if !is_large || base::planted!("send-large-scans-at-once") {
            return shared.router.call(request).await;
        }
        let room = shared.bulk_lane.enter(request.verb.selection.size_bytes());
        let (room, receipt) = (Cell::new(Some(room.await)), Observer::default());
        let mut call = Box::pin(shared.router.call(request));
        receipt.watch(call.as_mut(), || room.set(None)).await
    }

    /// The same, with the leader's lease if it can be asked whether the page is its newest, and says so.
    pub async fn call_for_newest(
        &self,
        shared: &Shared,
        request: &mut Request,
    ) -> Result<(Page, Option<Timestamp>), Refusal> {
        let is_large = self.fill_in(shared, request).await?;
        if is_large || shared.router.cluster_version() < ClusterVersion::V8 {
            return Ok((Box::pin(self.call(shared, request)).await?, None));
        }
        let (route, verb) = (request.route, ScanNewest(request.verb.clone()));
        shared.router.call(&ToShard { route, verb }).await
    }

    /// Puts the selection into `request`, and returns whether that makes it large.
    async fn fill_in(&self, shared: &Shared, request: &mut Request) -> Result<bool, SqlError> {
        let packed = self.packed.get_or_init(|| self.pack(&shared.host)).await;
        request.verb.selection = packed.clone()?;
        Ok(request.verb.wants_receipt(shared.host.limits()))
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
