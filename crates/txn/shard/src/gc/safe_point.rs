//! Hears from coordinators and data nodes, and says how far the shards' bounds may rise.
//!
//! Every oracle node runs one. It saves nothing, and needs no leader. Silence is counted in rounds
//! that it has run itself, so its own pauses cost nobody a snapshot.

use std::cell::RefCell;
use std::cmp;
use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, Host, Instant, SlotRange, Timestamp};
use oracle::Stamp;
use protocol::gc::{Hold, Terms};
use rpc::{Message, Method, Request, Server};
use serde::{Deserialize, Serialize};

use super::leaps::Leaps;
use super::tickets::TicketBounds;
use super::watermark::Watermark;
use super::{ROUNDS_IN_RETENTION, Settings};
use crate::mvcc::bounds::Bounds;

/// A coordinator says what it holds this many times in a round.
const HOLDS_IN_A_ROUND: u32 = 3;
/// After this many rounds a new safe-point service has heard from every coordinator that can reach it.
const LISTENING_ROUNDS: u32 = 3;
/// Far more than a cluster's coordinators have threads.
const MAX_HOLDERS: usize = 1 << 16;

/// A data node's question, and its news.
#[derive(Default, Serialize, Deserialize)]
pub struct GetSafePoint {
    /// The latest that it has taken. It takes none while it has nothing to reclaim.
    pub now: Stamp,
    /// All that it has to reclaim will have become garbage once the bounds reach this. If it is zero,
    /// `now` says where timestamps would be but for a leap.
    pub goal: Timestamp,
    /// For each replica, the time below which nothing is prepared in its slots, or ever will be.
    pub settled: Vec<(SlotRange, Timestamp)>,
    /// The same, of tickets.
    pub finished_tickets: Vec<(SlotRange, Timestamp)>,
    /// For each leader, the timestamp that all of its voters have resolved.
    pub resolved: Vec<(SlotRange, Timestamp)>,
    /// For each replica, its cutoff.
    pub cutoffs: Vec<(SlotRange, Timestamp)>,
    /// For each leader, the time through which its slots need no dropped table's tombstone.
    pub cleared: Vec<(SlotRange, Timestamp)>,
    pub is_disk_filling: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SafePoint {
    pub repeat_after: Duration,
    pub now: Stamp,
    /// The highest of the data nodes' goals. The horizon gets there only once every shard has resolved it.
    pub goal: Timestamp,
    /// `None` from a safe-point service that has only just started.
    pub bounds: Option<Bounds>,
    pub tickets: Option<TicketBounds>,
    /// No shard needs the tombstone of a table that was dropped by this time.
    pub cleared: Timestamp,
    /// Every shard has logged a cutoff this high, and so was up after this time.
    pub outlived: Timestamp,
    /// A named hold below this keeps nothing.
    pub lapsed: Timestamp,
}

impl Message for GetSafePoint {
    const METHOD: Method = Method::GetSafePoint;
}

impl Request for GetSafePoint {
    type Reply = SafePoint;
}

pub fn serve_safe_point_service(host: &Host, server: &Server, settings: Settings) {
    let round = settings.round();
    let safe_point_service = Rc::new(RefCell::new(SafePointService {
        settings,
        ..SafePointService::default()
    }));
    let (this, clock) = (safe_point_service.clone(), host.clone());
    server.on_request(move |hold, responder| {
        responder.reply(&this.borrow_mut().hold(hold, clock.now()));
    });
    let (this, clock) = (safe_point_service.clone(), host.clone());
    server.on_request(move |news, responder| {
        let wall = Timestamp::ZERO + clock.wall_clock();
        responder.reply(&this.borrow_mut().safe_point(news, clock.now(), wall));
    });
    let clock = host.clone();
    host.spawn(async move {
        loop {
            clock.sleep(round).await;
            safe_point_service.borrow_mut().end_round();
        }
    });
}

#[derive(Default)]
struct SafePointService {
    settings: Settings,
    rounds: u32,
    /// Each holder's snapshot, and the rounds since it said so.
    holds: HashMap<u64, (Timestamp, u32)>,
    /// The highest of the data nodes' presents, and of their goals.
    now: Stamp,
    goal: Timestamp,
    /// The first goal after the last spell in which every voter had resolved all that had changed.
    busy_since: Timestamp,
    leaps: Leaps,
    watermark: Watermark,
    ticket_watermark: Watermark,
    resolved: Watermark,
    cleared: Watermark,
    outlived: Watermark,
    /// Some data node's disk counts as filling before this round.
    filling_until: u32,
}

impl SafePointService {
    fn hold(&mut self, Hold { holder, oldest }: Hold, at: Instant) -> Terms {
        self.holds.remove(&holder);
        if let Some(oldest) = oldest.filter(|_| self.holds.len() < MAX_HOLDERS) {
            self.holds.insert(holder, (oldest, 0));
        }
        Terms {
            repeat_after: self.settings.round() / HOLDS_IN_A_ROUND,
            expired: self.ago(self.settings.longest_snapshot, at),
        }
    }

    fn safe_point(&mut self, news: GetSafePoint, at: Instant, wall: Timestamp) -> SafePoint {
        let GetSafePoint {
            now,
            goal,
            settled,
            finished_tickets,
            resolved,
            cutoffs,
            cleared,
            is_disk_filling,
        } = news;
        if is_disk_filling {
            self.filling_until = self.rounds.saturating_add(LISTENING_ROUNDS);
        }
        let hold_life = match self.rounds < self.filling_until {
            true => self.settings.retention + self.settings.round(),
            false => self.settings.longest_snapshot,
        };
        self.now = cmp::max_by_key(self.now, now, |stamp| stamp.timestamp);
        (self.leaps).note(now.timestamp, at, wall, self.settings.round() / 2);
        if goal == Timestamp::ZERO
            && now.timestamp > Timestamp::ZERO
            && self.rounds < LISTENING_ROUNDS
        {
            self.leaps.note_witnessed(now.timestamp, at);
        }
        let was_quiet = Timestamp::ZERO < self.goal && self.goal <= self.resolved.reached;
        if was_quiet && !base::planted!("count-a-quiet-spell-against-a-voter") {
            self.busy_since = self.busy_since.max(goal);
        }
        self.goal = self.goal.max(goal);
        for (slots, below) in settled {
            self.watermark.note(slots, below);
        }
        for (slots, below) in finished_tickets {
            self.ticket_watermark.note(slots, below);
        }
        for (slots, through) in resolved {
            self.resolved.note(slots, through);
        }
        for (slots, cutoff) in cutoffs {
            self.outlived.note(slots, cutoff);
        }
        for (slots, through) in cleared {
            self.cleared.note(slots, through);
        }
        SafePoint {
            cleared: self.cleared.reached,
            outlived: self.outlived.reached,
            lapsed: self.ago(hold_life, at),
            repeat_after: self.settings.round(),
            now: self.now,
            goal: self.goal,
            bounds: (self.rounds >= LISTENING_ROUNDS).then(|| self.bounds(at)),
            tickets: (self.rounds >= LISTENING_ROUNDS).then(|| self.ticket_bounds(at)),
        }
    }

    /// The timestamp that was the present `span` ago.
    fn ago(&self, span: Duration, at: Instant) -> Timestamp {
        self.now.timestamp - self.leaps.stretch(span, at)
    }

    /// They stop at the goal, so that the shards of an idle cluster log nothing.
    fn bounds(&self, at: Instant) -> Bounds {
        let now = self.now.timestamp;
        let held = self.holds.values().map(|(oldest, _)| *oldest);
        let oldest = (held.fold(now, Ord::min)).max(self.ago(self.settings.longest_snapshot, at));
        // A snapshot that has just been taken, or imported, is heard of within a round. But a
        // transaction may begin with a spare timestamp, which is older.
        let spare_life = match base::planted!("forget-the-age-of-spares") {
            true => Duration::ZERO,
            false => oracle::SPARE_LIFE,
        };
        let trailing_by = |grace| {
            let span = self.settings.round() + spare_life + grace;
            self.goal.min(oldest - span).min(self.ago(span, at))
        };
        // Any voter may become a last copy, and the cluster then goes back to what that has resolved.
        // It is given up once it has been behind for too long, and a quiet spell leaves none behind.
        let expired = self.ago(self.settings.longest_snapshot, at);
        let needed = match self.busy_since > expired {
            true => self.resolved.reached,
            false => self.resolved.reached.max(expired),
        };
        Bounds {
            horizon: trailing_by(self.settings.retention).min(needed),
            cutoff: trailing_by(self.settings.writers_grace()),
            watermark: self.watermark.reached,
        }
    }

    fn ticket_bounds(&self, at: Instant) -> TicketBounds {
        let life = self.settings.round() + oracle::SPARE_LIFE + self.settings.ticket_life();
        let cutoff = match base::planted!("keep-decisions-for-old-snapshots") {
            true => self.bounds(at).cutoff,
            false => self.goal.min(self.ago(life, at)),
        };
        let watermark = self.ticket_watermark.reached;
        TicketBounds { cutoff, watermark }
    }

    fn end_round(&mut self) {
        self.rounds = self.rounds.saturating_add(1);
        let retention = self.settings.retention;
        let timeout = retention.div_duration_f64(self.settings.round()) as u32;
        let timeout = timeout.clamp(LISTENING_ROUNDS, ROUNDS_IN_RETENTION);
        self.holds.retain(|_, (_, silent_rounds)| {
            *silent_rounds += 1;
            *silent_rounds <= timeout
        });
        self.watermark.rise();
        self.ticket_watermark.rise();
        self.resolved.rise();
        self.cleared.rise();
        self.outlived.rise();
    }
}
