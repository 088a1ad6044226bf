//! Samples tables for the planner, and keeps each sample for whoever asks next.
//!
//! A table is sampled only when it is asked about, and again only once it has changed by a tenth.
//! Nothing is logged or stored: a new leader samples afresh.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use base::host::Pool;
use base::{Instant, Key, KeySpan, ShardId, SlotRange, TableId, Timestamp, TxnId, codec};
use bytes::Bytes;
use protocol::{Refusal, Survey, Surveyed};
use storage::{DiskError, Space, View};
use tokio::sync::Semaphore;
use types::statistics::Sampler;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::leader::Leader;
use crate::locks::participant::Stage;
use crate::machine::sizes::Size;
use crate::mvcc::versions;
use crate::replica::{LeaderTerm, Replica};

/// For all the samples of one core.
const MAX_KEPT_BYTES: usize = 8 << 20;
const ENTRY_BYTES: usize = 256;
/// A caller waits this long for a sample, before it is told to ask again.
const MAX_WAIT: Duration = Duration::from_millis(100);
/// An ANALYZE waits this long for the commits that are under way.
const MAX_COMMIT_WAIT: Duration = Duration::from_secs(10);
/// The pause after a pass, for each row passed. It keeps sampling to about a twentieth of one thread.
const REST_FOR_A_ROW: Duration = Duration::from_micros(3);
/// The pause is this many times as long if the table has only been rewritten, and is of the same size.
const LONGER_REST: u32 = 30;
/// A larger table is sampled among the costly jobs.
const MAX_MODERATE_BYTES: u64 = 64 << 20;

pub struct Surveys {
    entries: RefCell<BTreeMap<(ShardId, TableId), Entry>>,
    /// A core samples one table at a time.
    turn: Semaphore,
}

impl Default for Surveys {
    fn default() -> Self {
        Self {
            entries: RefCell::default(),
            turn: Semaphore::new(1),
        }
    }
}

#[derive(Default)]
struct Entry {
    last: Option<Pass>,
    /// It is closed as the pass that is under way ends.
    under_way: Option<Rc<Semaphore>>,
    /// That of the last ANALYZE for which a pass was begun.
    order: Option<Timestamp>,
    asked_at: Option<Instant>,
}

/// One pass over a table, and how things then stood.
struct Pass {
    found: Surveyed,
    size: Size,
    rows: u64,
    /// The large transactions that were open, if they had written many of the rows.
    loaders: Vec<TxnId>,
    ended_at: Instant,
    rest: Duration,
}

#[derive(PartialEq)]
enum Worth {
    Fresh,
    /// It will do until there is a better one.
    Stale,
    Misleading,
}

pub async fn answer(
    replica: Rc<Replica>,
    _: Rc<LeaderTerm>,
    survey: Survey,
) -> Result<Option<Surveyed>, Refusal> {
    let leader = replica.leader().ok_or(Refusal::AskAgain)?;
    let (host, surveys) = (&leader.node.host, &leader.node.surveys);
    let look = || {
        let size = replica.state.borrow().holding.sizes.of(survey.table);
        let mut entries = surveys.entries.borrow_mut();
        entries
            .entry((leader.shard, survey.table))
            .or_default()
            .consult(&leader, survey, size)
    };
    let under_way = match look() {
        Ok(found) => return Ok(Some(found)),
        Err(under_way) => under_way,
    };
    let _ended = host.timeout(MAX_WAIT, under_way.acquire()).await;
    Ok(look().ok())
}

impl Entry {
    /// What to answer, or else what to wait for. It begins a pass if one is due.
    fn consult(
        &mut self,
        leader: &Rc<Leader>,
        survey: Survey,
        size: Size,
    ) -> Result<Surveyed, Rc<Semaphore>> {
        self.asked_at = Some(leader.node.host.now());
        let is_ordered =
            survey.order > self.order || survey.order.is_some() && self.under_way.is_some();
        let last = self.last.as_ref().filter(|_| !is_ordered);
        let worth = last.map_or(Worth::Misleading, |it| it.worth(leader, size));
        if worth != Worth::Fresh && self.under_way.is_none() {
            let running = Rc::new(Semaphore::new(0));
            (self.under_way, self.order) = (Some(running.clone()), survey.order.max(self.order));
            let (own, survey) = (
                leader.clone(),
                Survey {
                    order: self.order,
                    ..survey
                },
            );
            leader.node.host.spawn(async move {
                let pass = Pass::make(&own, survey, size).await;
                own.node.surveys.keep((own.shard, survey.table), pass);
                running.close();
            });
        }
        match last.filter(|_| worth != Worth::Misleading) {
            Some(pass) if survey.wants_sample => Ok(pass.found.clone()),
            Some(pass) => Ok(Surveyed {
                sample: Bytes::new(),
                ..pass.found
            }),
            None => Err(self.under_way.clone().expect("a pass has begun")),
        }
    }
}

impl Surveys {
    /// Makes room by forgetting the tables that were asked about longest ago.
    fn keep(&self, key: (ShardId, TableId), pass: Option<Pass>) {
        let mut entries = self.entries.borrow_mut();
        let entry = entries.entry(key).or_default();
        (entry.last, entry.under_way) = (pass.or(entry.last.take()), None);
        let size =
            |it: &Entry| ENTRY_BYTES + it.last.as_ref().map_or(0, |it| it.found.sample.len());
        let mut bytes: usize = entries.values().map(size).sum();
        while bytes > MAX_KEPT_BYTES
            && let Some((&key, oldest)) = entries.iter().min_by_key(|(_, it)| it.asked_at)
        {
            bytes -= size(oldest);
            entries.remove(&key);
        }
    }
}

impl Pass {
    /// `None` if the node is short of memory.
    async fn make(leader: &Rc<Leader>, survey: Survey, size: Size) -> Option<Self> {
        let (node, group, slots) = (&leader.node, leader.group(), leader.slots);
        if survey.order.is_some() {
            let _or_sooner = node
                .host
                .timeout(MAX_COMMIT_WAIT, outwait_commits(leader))
                .await;
        }
        let _turn = node.surveys.turn.acquire().await;
        let (store, open) = (
            node.store.freeze(group),
            Vec::from_iter(leader.spills.borrow().open()),
        );
        let walk = move || sample(&*store, group, survey, slots, open);
        let pool = if size.bytes <= MAX_MODERATE_BYTES {
            Pool::Moderate
        } else {
            Pool::Costly
        };
        let (sample, rows, passed, loaders) = node
            .host
            .or_halt(node.host.compute_in(pool, u64::MAX, walk).await.ok()?);
        let is_analyzed = survey.order.is_some();
        let version = xxh3_64_with_seed(&sample, is_analyzed.into());
        Some(Self {
            found: Surveyed {
                version,
                is_analyzed,
                sample,
            },
            size,
            rows,
            loaders,
            ended_at: node.host.now(),
            rest: REST_FOR_A_ROW * passed,
        })
    }

    fn worth(&self, leader: &Leader, now: Size) -> Worth {
        let (less, more) = (
            self.size.bytes.min(now.bytes),
            self.size.bytes.max(now.bytes),
        );
        let has_ended = |txn: &TxnId| leader.spills.borrow().open().all(|it| it != *txn);
        let is_rewritten = self.size.writes.abs_diff(now.writes) > self.rows / 10;
        match leader.node.host.now() - self.ended_at {
            _ if self.loaders.iter().any(has_ended) => Worth::Misleading,
            age if age <= self.rest => Worth::Fresh,
            _ if more > 2 * less => Worth::Misleading,
            age if more - less > less / 10 || is_rewritten && age > LONGER_REST * self.rest => {
                Worth::Stale
            }
            _ => Worth::Fresh,
        }
    }
}

/// A client hears of its commit before the shards do, so the store may lack rows that it has loaded.
async fn outwait_commits(leader: &Rc<Leader>) {
    let participants = Vec::from_iter(leader.locks.borrow().participants().cloned());
    let _or_without_those = (leader.within_term(pin!(leader.settle_marks(&participants)))).await;
    let committing = Vec::from_iter(
        (leader.locks.borrow().participants())
            .filter(|it| !it.is_running())
            .cloned(),
    );
    for participant in committing {
        let is_gone = || matches!(participant.stage(), Stage::Gone(_));
        let _deposed = leader
            .within_term(pin!(participant.changed.wait_until(is_gone)))
            .await;
    }
    let last_finish = leader.last_finish.borrow().clone();
    if let Some(entry) = last_finish {
        let _deposed = leader.within_term(pin!(entry.committed())).await;
    }
}

/// The encoded sample, how many rows there are, how many keys were passed, and the loaders among the `open` transactions.
fn sample(
    store: &dyn View,
    group: base::GroupId,
    survey: Survey,
    slots: SlotRange,
    open: Vec<TxnId>,
) -> Result<(Bytes, u64, u32, Vec<TxnId>), DiskError> {
    let (span, mut sampler) = (
        KeySpan::table(survey.table),
        Sampler::new(survey.rows.into()),
    );
    let (mut passed, mut uncommitted) = (0_u32, 0);
    let mut visit = |key: &[u8], stored: &[u8]| {
        passed = passed.saturating_add(1);
        match versions::split(stored) {
            _ if Key::slot_in(key).is_some_and(|slot| !slots.contains(slot)) => {}
            Ok((stamp, _)) if open.contains(&TxnId(stamp)) => uncommitted += 1,
            Ok((_, Some(row))) => sampler.feed(key, row),
            _ => {}
        }
        ControlFlow::Continue(())
    };
    let walked = store.scan(
        group,
        Space::Latest,
        &span.start,
        Some(&span.end),
        &mut visit,
    );
    let mut sample = sampler.finish();
    // Their values are nobody's business yet, but their writer will meet them.
    sample.count += uncommitted;
    let loaders = if uncommitted > sample.count / 10 {
        open
    } else {
        Vec::new()
    };
    walked.map(|()| {
        (
            Bytes::from(codec::encode(&sample)),
            sample.count,
            passed,
            loaders,
        )
    })
}
