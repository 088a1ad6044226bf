//! A data node's rounds: it tells the reckoners what has settled, and has its leaders raise their
//! bounds as far as every reckoner that answers allows. It tells the oracle what to forget.

use std::mem;
use std::rc::Rc;
use std::time::Duration;

use base::{SlotRange, Timestamp};
use oracle::Ticket;

use super::Bounds;
use super::reckoner::{Reckon, Reckoning};
use super::tickets::TicketBounds;
use crate::seat::Seat;
use crate::shards::DataNode;

/// How long a reckoner has to answer, and the pause after a round in which none did.
const PATIENCE: Duration = Duration::from_secs(1);

pub async fn go_round(node: Rc<DataNode>, seats: impl Fn() -> Vec<Rc<Seat>>) {
    let (mut news, mut reached, mut has_changed) = (Reckon::default(), Bounds::default(), true);
    let mut forgotten = Timestamp::ZERO;
    // A recovery picks its moment by the history that is there. The node restarts afterwards.
    while !node.bulletin.is_fenced() {
        // Looked at first, so that the timestamp is above all that has changed.
        for seat in seats() {
            has_changed |= mem::take(&mut seat.state.borrow_mut().has_changed);
        }
        if has_changed || reached.horizon.min(reached.mark).min(forgotten) < news.goal {
            let Ok(now) = node.oracle.now().await else {
                continue;
            };
            news.now = now;
        }
        if mem::take(&mut has_changed) {
            news.goal = news.now.timestamp;
        }
        news.settled = seats().iter().filter_map(|seat| seat.settled()).collect();
        news.finished_tickets = (seats().iter())
            .filter_map(|seat| seat.finished_tickets())
            .collect();
        news.resolved = (seats().iter().filter_map(|seat| seat.resolved_everywhere())).collect();
        news.cutoffs = seats().iter().filter_map(|seat| seat.cutoff()).collect();

        let answers = ask_reckoners(&node, &news).await;
        (answers.iter()).for_each(|answer| node.bulletin.want(answer.goal));
        if let Some(bounds) = (answers.iter().filter_map(|it| it.bounds)).reduce(cautious) {
            reached = bounds;
            seats().iter().for_each(|seat| seat.raise(bounds));
        }
        let tickets = answers.iter().filter_map(|it| it.tickets);
        if let Some(TicketBounds { cutoff, mark }) = tickets.reduce(TicketBounds::cautious) {
            let leaders = seats().into_iter().filter_map(|seat| seat.leader());
            leaders.for_each(|leader| leader.cut_off_tickets(cutoff));
            if mark > forgotten && has_forgotten(&node, mark).await {
                forgotten = mark;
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
            has_changed = node.graves.refresh(&node.router, now, cleared).await;
            let outlived = answers.iter().map(|it| it.outlived).max();
            news.cleared = tend_graves(&seats(), cleared, outlived.unwrap_or_default()).await;
        }
        let pause = answers.iter().map(|answer| answer.repeat_after).min();
        node.host.sleep(pause.unwrap_or(PATIENCE)).await;
    }
}

async fn has_forgotten(node: &DataNode, mark: Timestamp) -> bool {
    let forgetting = node.oracle.forget(Ticket(mark));
    matches!(node.host.timeout(PATIENCE, forgetting).await, Ok(Ok(())))
}

/// Returns how far the slots of this node's leaders are cleared.
async fn tend_graves(
    seats: &[Rc<Seat>],
    cleared: Timestamp,
    outlived: Timestamp,
) -> Vec<(SlotRange, Timestamp)> {
    let mut reached = Vec::new();
    for seat in seats {
        seat.delete_graves(cleared);
        seat.finish_purges().await;
        reached.extend(seat.clear_dropped_tables(outlived).await);
    }
    reached
}

async fn ask_reckoners(node: &DataNode, news: &Reckon) -> Vec<Reckoning> {
    let links = node.oracle.links();
    let calls: Vec<_> = links.iter().map(|link| link.call(news, PATIENCE)).collect();
    let mut answers = Vec::new();
    for call in calls {
        answers.extend(call.await);
    }
    answers
}

/// Either reckoner may have heard of a snapshot that the other has not. Both marks are true.
fn cautious(one: Bounds, other: Bounds) -> Bounds {
    Bounds {
        horizon: one.horizon.min(other.horizon),
        cutoff: one.cutoff.min(other.cutoff),
        mark: one.mark.max(other.mark),
    }
}

impl Seat {
    fn raise(&self, to: Bounds) {
        if let Some(leader) = self.leader()
            && leader.bounds.get().raised_to(to) != leader.bounds.get()
        {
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
