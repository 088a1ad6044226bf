//! A data node's rounds: it tells the safe-point services what has settled, and has its leaders raise their
//! bounds as far as every safe-point service that answers allows. It tells the oracle what to forget.

use std::mem;
use std::rc::Rc;
use std::time::Duration;

use base::{SlotRange, Timestamp};
use oracle::{Stamp, Ticket};

use super::leaps::Witness;
use super::named_holds::NamedHolds;
use super::safe_point::{GetSafePoint, SafePoint};
use super::tickets::TicketBounds;
use crate::mvcc::bounds::Bounds;
use crate::replica::Replica;
use crate::shards::DataNode;

/// How long a safe-point service has to answer, and the pause after a round in which none did.
const TIMEOUT: Duration = Duration::from_secs(1);

pub async fn go_round(node: Rc<DataNode>, replicas: impl Fn() -> Vec<Rc<Replica>>) {
    let (mut news, mut reached, mut has_changed) =
        (GetSafePoint::default(), Bounds::default(), true);
    let (mut forgotten, holds) = (Timestamp::ZERO, NamedHolds::default());
    let mut witness = Witness::default();
    // A recovery picks its moment by the history that is there. The node restarts afterwards.
    while !node.bulletin.is_fenced() {
        // Looked at first, so that the timestamp is above all that has changed.
        for replica in replicas() {
            has_changed |= mem::take(&mut replica.state.borrow_mut().has_changed);
            replica.tidy_changes();
        }
        if has_changed || reached.horizon.min(reached.watermark).min(forgotten) < news.goal {
            let Ok(now) = node.oracle.now().await else {
                continue;
            };
            news.now = now;
        }
        if mem::take(&mut has_changed) {
            news.goal = news.now.timestamp;
        }
        note_progress(&mut news, &replicas());
        news.is_disk_filling = node.bulletin.is_disk_filling();

        let answers = ask_safe_point_services(&node, &news).await;
        let answers = tell_of_any_leap(&node, &mut witness, answers).await;
        (answers.iter()).for_each(|answer| node.bulletin.want(answer.goal));
        if let Some(bounds) = allowed(&node, &answers, &holds, reached, &replicas()).await {
            reached = bounds;
            replicas().iter().for_each(|replica| replica.raise(bounds));
        }
        let tickets = answers.iter().filter_map(|it| it.tickets);
        if let Some(TicketBounds { cutoff, watermark }) = tickets.reduce(TicketBounds::cautious) {
            let leaders = replicas()
                .into_iter()
                .filter_map(|replica| replica.leader());
            leaders.for_each(|leader| leader.cut_off_tickets(cutoff));
            if watermark > forgotten && has_forgotten(&node, watermark).await {
                forgotten = watermark;
            }
        }
        if let Some(now) = answers
            .iter()
            .map(|it| it.now)
            .max_by_key(|it| it.timestamp)
        {
            let cleared = answers
                .iter()
                .map(|it| it.cleared)
                .max()
                .unwrap_or_default();
            has_changed = node
                .table_tombstones
                .refresh(&node.router, now, cleared)
                .await;
            let outlived = answers.iter().map(|it| it.outlived).max();
            news.cleared =
                tend_table_tombstones(&replicas(), cleared, outlived.unwrap_or_default()).await;
        }
        let pause = answers.iter().map(|answer| answer.repeat_after).min();
        node.links.pause(pause.unwrap_or(TIMEOUT)).await;
    }
}

/// How far the bounds may rise from those that this node has `reached`.
async fn allowed(
    node: &DataNode,
    answers: &[SafePoint],
    holds: &NamedHolds,
    reached: Bounds,
    replicas: &[Rc<Replica>],
) -> Option<Bounds> {
    let now = answers
        .iter()
        .map(|it| it.now)
        .max_by_key(|it| it.timestamp)?;
    let lapsed = answers.iter().map(|it| it.lapsed).max()?;
    let slot = protocol::gc::NamedHold::key().slot();
    let warns = (replicas.iter().filter_map(|it| it.leader())).any(|it| it.slots.contains(slot));
    let limit = holds
        .limit(node, now, [lapsed, reached.horizon], warns)
        .await;
    let mut bounds = answers.iter().filter_map(|it| it.bounds).reduce(cautious)?;
    bounds.horizon = bounds.horizon.min(limit);
    Some(bounds)
}

fn note_progress(news: &mut GetSafePoint, replicas: &[Rc<Replica>]) {
    let each = || replicas.iter();
    news.settled = each().filter_map(|it| it.settled()).collect();
    news.finished_tickets = each().filter_map(|it| it.finished_tickets()).collect();
    news.resolved = each().filter_map(|it| it.resolved_everywhere()).collect();
    news.cutoffs = each().filter_map(|it| it.cutoff()).collect();
}

async fn has_forgotten(node: &DataNode, watermark: Timestamp) -> bool {
    let forgetting = node.oracle.forget(Ticket(watermark));
    matches!(node.host.timeout(TIMEOUT, forgetting).await, Ok(Ok(())))
}

/// Returns how far the slots of this node's leaders are cleared.
async fn tend_table_tombstones(
    replicas: &[Rc<Replica>],
    cleared: Timestamp,
    outlived: Timestamp,
) -> Vec<(SlotRange, Timestamp)> {
    let mut reached = Vec::new();
    for replica in replicas {
        replica.delete_table_tombstones(cleared);
        replica.finish_purges().await;
        reached.extend(replica.clear_dropped_tables(outlived).await);
    }
    reached
}

async fn ask_safe_point_services(node: &DataNode, news: &GetSafePoint) -> Vec<SafePoint> {
    let links = node.oracle.links();
    let calls: Vec<_> = links.iter().map(|link| link.call(news, TIMEOUT)).collect();
    let mut answers = Vec::new();
    for call in calls {
        answers.extend(call.await);
    }
    answers
}

/// A safe-point service that has just started may have missed a leap. If so, returns better `answers`.
async fn tell_of_any_leap(
    node: &DataNode,
    witness: &mut Witness,
    answers: Vec<SafePoint>,
) -> Vec<SafePoint> {
    let latest = answers.iter().max_by_key(|it| it.now.timestamp);
    let unleapt =
        latest.and_then(|it| witness.note(it.now.timestamp, node.host.now(), it.repeat_after));
    let Some(timestamp) = unleapt.filter(|_| answers.iter().any(|it| it.bounds.is_none())) else {
        return answers;
    };
    let now = Stamp {
        timestamp,
        ..Stamp::default()
    };
    ask_safe_point_services(
        node,
        &GetSafePoint {
            now,
            ..GetSafePoint::default()
        },
    )
    .await
}

/// Either safe-point service may have heard of a snapshot that the other has not. Both watermarks are true.
fn cautious(one: Bounds, other: Bounds) -> Bounds {
    Bounds {
        horizon: one.horizon.min(other.horizon),
        cutoff: one.cutoff.min(other.cutoff),
        watermark: one.watermark.max(other.watermark),
    }
}

impl Replica {
    fn raise(&self, mut to: Bounds) {
        let Some(leader) = self.leader() else {
            return;
        };
        to.cutoff = to.cutoff.min(leader.oldest_marks().0);
        if leader.bounds.get().raised_to(to) != leader.bounds.get() {
            drop(leader.advance(to));
        }
    }

    fn cutoff(&self) -> Option<(SlotRange, Timestamp)> {
        let state = self.state.borrow();
        Some((state.holding.slots()?, state.bounds.cutoff))
    }

    /// Its slots, and the time below which nothing is prepared in them, or ever will be.
    pub(super) fn settled(&self) -> Option<(SlotRange, Timestamp)> {
        let state = self.state.borrow();
        let prepared = state.oldest_prepared().map(|txn| txn.start());
        let below = prepared.into_iter().fold(state.bounds.cutoff, Ord::min);
        Some((state.holding.slots()?, below))
    }
}
