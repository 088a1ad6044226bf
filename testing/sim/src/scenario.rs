//! Everything about a run that its seed decides in advance.

use std::num::NonZeroU8;
use std::time::Duration;

use base::Limits;
use node::Settings;
use simhost::{Computing, Random};

use crate::cluster::{Balancing, Layout};
use crate::faults::{Fault, Faults, Targets};
use crate::workload::{Load, Mix};

/// Time enough for an ambush, and for all that it demands of the cluster afterwards.
const AMBUSH_SPAN: Duration = Duration::from_secs(30);
/// So few that any cluster has relays.
pub const DIRECT_PEERS: usize = 2;
/// A row or two that are in doubt fill such a page.
const TINY_PAGE_BYTES: usize = 100;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub layout: Layout,
    pub load: Load,
    pub faults: Faults,
    /// How long the faults go on.
    pub span: Duration,
}

impl Scenario {
    pub fn draw(random: &Random) -> Self {
        let mut scenario = Self {
            layout: Layout {
                data_nodes: random.pick(&[3, 3, 3, 4, 5]),
                coordinators: random.pick(&[2, 2, 3]),
                shards: random.pick(&[1, 2, 2, 3, 3, 5]),
                copies: 3,
                settings: draw_settings(random),
                balancing: None,
            },
            load: Load::draw(random),
            faults: Faults::draw(random),
            span: Duration::from_secs(random.pick(&[3, 4, 6, 6, 8, 14])),
        };
        if scenario.faults.targets == Targets::Everything && random.chance(0.5) {
            scenario.layout.balancing = Some(draw_balancing(random));
        }
        if random.chance(0.12) {
            (scenario.layout.copies, scenario.layout.data_nodes) = (5, random.pick(&[5, 5, 6]));
        }
        scenario
    }

    /// Now and then a cluster behaves as a fleet does: it has rounds and relays, and loses some of those.
    pub fn draw_fleet(&mut self, only: Option<Fault>, random: &Random, limits: &mut Limits) {
        if only.is_none() && self.faults.targets == Targets::Everything && random.chance(0.1) {
            self.faults.kinds.push(Fault::LoseRelay);
        }
        if self.faults.kinds.contains(&Fault::LoseRelay) {
            self.layout.settings.direct_peers = DIRECT_PEERS;
            limits.wide_from = 3;
        }
    }

    /// Many runs whose commits are carried also lose the leaders that have yet to log them.
    pub fn draw_lost_carriers(&mut self, random: &Random) {
        if self.faults.targets == Targets::Everything && random.chance(0.4) {
            self.faults.kinds.push(Fault::LoseCarriers);
        }
    }

    /// Now and then a run whose shards split has some of those splits started afresh, or called off.
    pub fn draw_broken_splits(&mut self, random: &Random) {
        if self.faults.splitting && random.chance(0.1) {
            self.faults.kinds.push(match self.layout.balancing {
                Some(_) => Fault::CallOffSplit,
                None => Fault::RestartSplit,
            });
        }
    }

    /// Whether an audit reads the most accounts that a run has, in tiny pages.
    pub fn has_longest_audits(&self) -> bool {
        self.load.mix.accounts >= Mix::MAX_ACCOUNTS
            && self.layout.settings.shard.page_bytes <= TINY_PAGE_BYTES
    }

    /// Makes `fault` the only one, in a cluster that suits it.
    pub fn narrow_to(&mut self, fault: Fault, random: &Random) {
        self.faults = Faults::only(fault);
        let layout = &mut self.layout;
        match fault {
            Fault::RestartSplit => {
                // The first parcel has every row, and deleted rows soon leave no trace.
                layout.settings.shard.lot_bytes = shard::Settings::default().lot_bytes;
                layout.settings.history.retention = Duration::ZERO;
            }
            Fault::CallOffSplit => {
                layout.data_nodes = layout.data_nodes.max(layout.copies + 1);
                (layout.balancing).get_or_insert_with(|| draw_balancing(random));
            }
            _ if Fault::AMBUSHES.contains(&fault) => self.set_ambush(fault, random),
            _ => {}
        }
    }

    fn set_ambush(&mut self, fault: Fault, random: &Random) {
        self.span = AMBUSH_SPAN;
        let (layout, whole) = (&mut self.layout, multiraft::Settings::default());
        let replica = &mut layout.settings.replica;
        (layout.shards, layout.copies) = (layout.shards.min(2), 3);
        if fault == Fault::ResendSnapshot {
            (replica.flush_every_bytes, replica.log_tail_bytes) = (1, 1);
            replica.snapshot_chunk_bytes = 1;
            layout.settings.history.retention = Duration::ZERO;
            layout.balancing = None;
            return;
        }
        if random.chance(0.7) {
            // Newcomers are sent the log from its start, and slowly.
            replica.flush_every_bytes = whole.flush_every_bytes;
            (replica.max_entry_bytes, replica.copy_bytes_per_second) = (300, 100_000);
        }
        layout.data_nodes = 5;
        layout.balancing = Some(Balancing {
            spares: 0,
            zones: 1,
            settings: placement::Settings {
                calm: Duration::from_millis(100),
                ..Default::default()
            },
        });
    }
}

/// Now and then a run has an ambush in place of its other faults.
pub fn draw_ambush(random: &Random) -> Option<Fault> {
    random.chance(0.05).then(|| random.pick(&Fault::AMBUSHES))
}

/// Whether a seed has the oracle carry commits. Every other one does.
pub fn carries(seed: u64) -> bool {
    seed % 2 == 1
}

/// Small budgets have the oracle decline commits, and long delays leave many of them in no shard's log.
pub fn draw_carrying(
    random: &Random,
    Settings {
        oracle, replica, ..
    }: &mut Settings,
) {
    let ample = oracle::CARRIED_BYTES_PER_SECOND;
    oracle.carried_bytes_per_second = random.pick(&[ample, ample, ample, 50_000, 5000]);
    oracle.max_held_bytes =
        random.pick(&[oracle.max_held_bytes, oracle.max_held_bytes, 20_000, 2000]);
    replica.lazy_delay = Duration::from_millis(random.pick(&[0, 5, 5, 30, 300]));
}

/// Now and then frames are so small that requests are cut into pieces, and whatever is not cut to
/// size fails an assertion. The settings that size a piece are held in proportion.
pub fn draw_limits(random: &Random, settings: &mut Settings) -> Limits {
    let frame_bytes = random.pick(&[Limits::default().frame_bytes, 32 << 10]);
    let Settings { replica, shard, .. } = settings;
    let pieces = [
        &mut replica.max_entry_bytes,
        &mut replica.snapshot_chunk_bytes,
        &mut shard.spill_bytes,
        &mut shard.page_bytes,
    ];
    for piece_bytes in pieces {
        *piece_bytes = (*piece_bytes).min(frame_bytes / 4);
    }
    shard.lot_bytes = shard.lot_bytes.min(frame_bytes / 32);
    shard.page_bytes = shard
        .page_bytes
        .min(random.pick(&[usize::MAX, usize::MAX, 10]));
    shard.max_escrow_bytes = random.pick(&[shard.max_escrow_bytes, 1, 400]);
    let piece_bytes = random.pick(&[frame_bytes / 32, frame_bytes / 32, 1, 100]);
    Limits {
        frame_bytes,
        piece_bytes,
        batch_requests: random.pick(&[usize::MAX, usize::MAX, 0, 1, 3]),
        hot_parent_uses: random.pick(&[1, 2, Limits::default().hot_parent_uses]),
        ..Limits::default()
    }
}

/// So hasty that most faults find a move or a split under way, and many set off a repair.
fn draw_balancing(random: &Random) -> Balancing {
    let ms = Duration::from_millis;
    Balancing {
        spares: random.pick(&[1, 1, 2, 3]),
        zones: random.pick(&[1, 1, 1, 2, 3]),
        settings: placement::Settings {
            replace_after: random.pick(&[ms(300), ms(1000), ms(3000)]),
            calm: random.pick(&[ms(100), ms(100), ms(500)]),
            max_shard_bytes: random.pick(&[u64::MAX, u64::MAX, 4000, 1000]),
            ..placement::Settings::default()
        },
    }
}

/// Effort always takes about the time that it stands for. Mostly, all other work takes a little too.
///
/// Runs that bound the time of a read are left out: that bound is meant for waiting, and tiny pages
/// bring a read close to it with no computing at all.
pub fn draw_computing(random: &Random, faults: &Faults) -> Computing {
    if faults.targets == Targets::OtherCoordinators {
        return Computing::default();
    }
    Computing {
        longest_poll: Duration::from_micros(random.pick(&[0, 2, 10, 30])),
        unit_of_effort: Duration::from_nanos(random.pick(&[1, 1, 3])),
    }
}

pub fn draw_threads(random: &Random) -> NonZeroU8 {
    NonZeroU8::new(random.pick(&[1, 2, 2, 3])).expect("none is zero")
}

/// Each node has its own number of threads. Now and then one keeps its whole log, though its peers cut theirs.
pub fn vary_node(random: &Random, settings: &mut Settings) {
    settings.threads = draw_threads(random);
    // A simulated coordinator has too few threads for production's crowd.
    settings.gateway_crowd = 2;
    if random.chance(0.25) {
        settings.replica.log_tail_bytes = usize::MAX / 2;
        settings.replica.flush_every_bytes = usize::MAX / 2;
    }
}

/// Mostly so small that extents split, meet wide rows and are evicted.
pub fn vary_row_cache(random: &Random, Settings { rows, .. }: &mut Settings) {
    rows.max_bytes = random.pick(&[rows.max_bytes, 1500, 6000, 50_000]);
    rows.extent_rows = random.pick(&[rows.extent_rows, 1, 3, 10, 40]);
    rows.max_row_bytes = random.pick(&[rows.max_row_bytes, 60, 200, 2000]);
}

fn vary<T: Clone>(random: &Random, setting: &mut T, others: &[T]) {
    if random.chance(0.7) {
        *setting = random.pick(others);
    }
}

fn vary_pages(random: &Random, shard: &mut shard::Settings, scan_pages_bytes: &mut usize) {
    vary(random, &mut shard.page_rows, &[3, 10]);
    vary(random, &mut shard.page_locks, &[1, 3]);
    vary(random, &mut shard.page_bytes, &[TINY_PAGE_BYTES, 400]);
    if shard.page_bytes == TINY_PAGE_BYTES {
        *scan_pages_bytes = 0;
    }
}

/// Each setting is production's, or small enough for a short run to reach.
fn draw_settings(random: &Random) -> Settings {
    let ms = Duration::from_millis;
    let mut settings = Settings::default();
    let Settings {
        replica,
        oracle,
        threads: _,
        direct_peers: _,
        gateway_crowd: _,
        scan_pages_bytes,
        placement: _,
        rows: _,
        shard,
        history,
        sql,
        postgres,
    } = &mut settings;
    vary(random, &mut replica.max_entry_bytes, &[1, 300]);
    vary(random, &mut replica.max_unapplied_bytes, &[500, 4000]);
    vary(random, &mut replica.apply_bytes_per_turn, &[1, 500]);
    vary(
        random,
        &mut replica.demote_after,
        &[300, 1000, 2000].map(ms),
    );
    vary(random, &mut replica.cache_bytes, &[1, 1000]);
    vary(random, &mut replica.flush_every_bytes, &[1, 1000, 5000]);
    vary(random, &mut replica.log_tail_bytes, &[1, 500, 3000]);
    vary(random, &mut replica.snapshot_chunk_bytes, &[1, 100, 1000]);
    vary(random, &mut replica.copy_bytes_per_second, &[500_000]);
    vary(random, &mut oracle.window, &[ms(200), ms(10_000)]);
    vary(random, &mut oracle.decision_cache_bytes, &[0, 1000]);
    vary(random, &mut shard.lease, &[ms(20), ms(2000), ms(5000)]);
    vary(
        random,
        &mut shard.resolve_every,
        &[ms(50), ms(2000), ms(2000)],
    );
    vary(random, &mut shard.spill_bytes, &[1, 700, 1500]);
    vary(random, &mut shard.max_note_bytes, &[1, 1200, 100_000]);
    vary(random, &mut shard.max_crowd, &[0, 2]);
    vary(random, &mut shard.crowd_timeout, &[ms(50)]);
    vary(random, &mut shard.preview_rows, &[1, 2]);
    vary_pages(random, shard, scan_pages_bytes);
    vary(
        random,
        &mut history.retention,
        &[ms(0), ms(0), ms(200), ms(1500)],
    );
    vary(random, &mut history.longest_snapshot, &[ms(2000), ms(5000)]);
    vary(random, &mut shard.lot_bytes, &[40, 300, 2000]);
    vary(random, &mut shard.max_backlog_bytes, &[500, 5000]);
    shard.max_tail_bytes = shard.max_tail_bytes.min(shard.max_backlog_bytes);
    vary(random, &mut sql.max_batch_rows, &[1, 3]);
    vary(
        random,
        &mut postgres.retry_timeout,
        &[ms(0), ms(500), ms(60_000)],
    );
    settings
}
