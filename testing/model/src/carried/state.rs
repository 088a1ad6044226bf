//! All that the model remembers, and how a replica applies its log.

use super::Scenario;
use super::oracle::Oracle;

pub const ROWS: usize = 2;
pub const TXNS: usize = 3;
/// One timestamp for each commit, and for each that is lost with the oracle's tail.
pub const TIMES: usize = 6;
/// Far more than a leader has waiting.
const MAX_QUEUED: usize = 24;

pub type Time = u8;
/// Counts how often each transaction has changed a row, in two bits each.
pub type Value = u8;

pub fn unit(txn: usize) -> Value {
    1 << (2 * txn)
}

/// A set of rows, each of which has a slot of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Slots(pub [bool; ROWS]);

impl Slots {
    pub const ALL: Self = Self([true; ROWS]);

    pub fn only(row: usize) -> Self {
        Self(std::array::from_fn(|it| it == row))
    }

    pub fn rows(self) -> impl Iterator<Item = usize> {
        (0..ROWS).filter(move |it| self.0[*it])
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.rows().any(|it| other.0[it])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket {
    txn: u8,
    pub is_second: bool,
}

impl Ticket {
    pub fn new(txn: usize, is_second: bool) -> Self {
        let txn = txn as u8;
        Self { txn, is_second }
    }

    pub fn txn(self) -> usize {
        self.txn.into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    Replace(Value),
    Add,
}

pub type Effects = [Option<Effect>; ROWS];

/// The shard and then the term order a slot's leaders, since a child is younger than its parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenure {
    pub leader: (u8, u8),
    pub slots: Slots,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    Prepare(Ticket, Effects),
    /// Makes versions of a carried commit's plain writes, and says that all of its parts are in the log.
    Carried(Time, [Option<Value>; ROWS]),
    /// With the commit's timestamp, or `None` for an abort.
    Finish(u8, Option<Time>),
    Fold(u8),
    Resolve(Time),
    MayCarry(bool),
    CutOff,
}

/// What a replica has, once it has applied some of its shard's log.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    /// Each row's value from each time on, if it changed then.
    pub versions: [[Option<Value>; TIMES]; ROWS],
    /// When each finished addition committed, until it is folded into a version.
    pub unfolded: [[Option<Time>; TXNS]; ROWS],
    pub prepared: [Option<(Ticket, Effects)>; TXNS],
    /// Which of the carried commits above `resolved` it has.
    pub carried: [bool; TIMES],
    pub resolved: Time,
    pub may_carry: bool,
    /// No ticket may be marked or prepared any more.
    pub is_cut_off: bool,
}

impl Replica {
    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Prepare(ticket, effects) => {
                self.prepared[ticket.txn()] = Some((ticket, effects))
            }
            Entry::Carried(at, writes) => {
                self.carried[usize::from(at)] = at > self.resolved;
                for (row, value) in writes.into_iter().enumerate() {
                    value.inspect(|it| self.replace(row, *it, at));
                }
            }
            Entry::Finish(txn, at) => {
                if let Some(((_, effects), at)) = self.prepared[usize::from(txn)].take().zip(at) {
                    self.store(txn.into(), effects, at);
                }
            }
            Entry::Fold(row) => self.fold(row.into()),
            Entry::Resolve(through) => {
                self.resolved = self.resolved.max(through);
                self.carried[..=usize::from(through)].fill(false);
            }
            Entry::MayCarry(may_carry) => self.may_carry = may_carry,
            Entry::CutOff => self.is_cut_off = true,
        }
    }

    /// The row as of `snapshot`, with the additions that have finished.
    pub fn read(&self, row: usize, snapshot: Time) -> Value {
        let versions = &self.versions[row][..=usize::from(snapshot)];
        let stored = versions.iter().rev().find_map(|it| *it).unwrap_or(0);
        let added =
            (0..TXNS).filter(|txn| self.unfolded[row][*txn].is_some_and(|at| at <= snapshot));
        added.map(unit).fold(stored, Value::wrapping_add)
    }

    pub fn latest(&self, row: usize) -> Value {
        self.read(row, TIMES as Time - 1)
    }

    pub fn has_unfolded(&self, row: usize) -> bool {
        self.unfolded[row].iter().any(Option::is_some)
    }

    /// Leaves only what belongs to one row.
    pub fn narrow(&mut self, kept: usize) {
        for row in (0..ROWS).filter(|it| *it != kept) {
            (self.versions[row], self.unfolded[row]) = Default::default();
            (self.prepared.iter_mut().flatten()).for_each(|(_, effects)| effects[row] = None);
        }
    }

    /// A replica applies without reading, so whatever it is given last becomes the newest version.
    fn replace(&mut self, row: usize, value: Value, at: Time) {
        self.versions[row][usize::from(at)..].fill(None);
        self.versions[row][usize::from(at)] = Some(value);
    }

    fn store(&mut self, txn: usize, effects: Effects, at: Time) {
        for (row, effect) in effects.into_iter().enumerate() {
            match effect {
                Some(Effect::Replace(value)) => self.replace(row, value, at),
                Some(Effect::Add) => self.unfolded[row][txn] = Some(at),
                None => {}
            }
        }
    }

    /// An addition that is not above the newest version is taken to be in it already.
    fn fold(&mut self, row: usize) {
        let (unfolded, versions) = (
            std::mem::take(&mut self.unfolded[row]),
            &mut self.versions[row],
        );
        for at in 0..TIMES {
            if let Some(txn) = unfolded.iter().position(|it| *it == Some(at as Time))
                && versions[at..].iter().all(Option::is_none)
            {
                let before = versions.iter().rev().find_map(|it| *it).unwrap_or(0);
                versions[at] = Some(before.wrapping_add(unit(txn)));
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Stage {
    Writing,
    Marked(Ticket),
    /// Its prepare has been proposed, by this leader or by one that handed over to it.
    Prepared(Ticket),
    /// Its prepare was found in the log.
    Inherited(Ticket),
}

/// One transaction's locks at one leader.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Holder {
    pub stage: Stage,
    pub effects: Effects,
    /// Whether its commit may carry these rows, even if it has prepared since.
    pub was_marked: bool,
}

impl Holder {
    pub fn ticket_in_doubt(self) -> Option<Ticket> {
        match self.stage {
            Stage::Writing => None,
            Stage::Marked(ticket) | Stage::Prepared(ticket) | Stage::Inherited(ticket) => {
                Some(ticket)
            }
        }
    }

    pub fn is_marked(self) -> bool {
        matches!(self.stage, Stage::Marked(_))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Carrying {
    /// No mark can commit here.
    #[default]
    Off,
    /// It has proposed that the shard may carry, and has yet to take over.
    Starting,
    /// An earlier leader's marks may have committed without its knowledge.
    Behind,
    On,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Leader {
    pub tenure: Tenure,
    pub carrying: Carrying,
    /// Its replica, as it will be once all that it has proposed is applied.
    pub view: Replica,
    pub holders: [Option<Holder>; TXNS],
}

/// What a leader has proposed, and its shard has yet to commit.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Queue([Option<Entry>; MAX_QUEUED]);

impl std::hash::Hash for Queue {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.0[..self.len()].hash(hasher);
    }
}

impl Queue {
    pub fn len(&self) -> usize {
        self.0.iter().take_while(|it| it.is_some()).count()
    }

    pub fn insert(&mut self, place: usize, entry: Entry) {
        assert!(self.len() < MAX_QUEUED, "the queue is full");
        self.0[place..].rotate_right(1);
        self.0[place] = Some(entry);
    }

    pub fn pop(&mut self) -> Option<Entry> {
        let first = self.0[0].take();
        self.0.rotate_left(1);
        first
    }
}

/// A child has no slots until the split.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    /// As of its last committed entry.
    pub log: Replica,
    pub queue: Queue,
    pub leader: Leader,
}

impl Shard {
    pub fn commit(&mut self, entries: usize) {
        for _ in 0..entries {
            self.log.apply(self.queue.pop().expect("it is queued"));
        }
    }

    /// Nobody waits for the other entries, so only a crash can tell when they commit.
    pub fn commit_to_an_awaited_entry(&mut self) -> Option<()> {
        while let Some(entry) = self.queue.pop() {
            self.log.apply(entry);
            let is_awaited = match entry {
                Entry::Prepare(ticket, _) => self.leader.holders[ticket.txn()].is_some(),
                Entry::Resolve(_) | Entry::MayCarry(_) | Entry::CutOff => true,
                Entry::Carried(..) | Entry::Finish(..) | Entry::Fold(_) => false,
            };
            if is_awaited {
                break;
            }
        }
        Some(())
    }
}

/// A leader that has been replaced, and does not know.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Deposed {
    pub leader: Leader,
    /// The last snapshot that its lease covers, once timestamps have passed that.
    pub lease_end: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    LeaderOf(usize),
    Deposed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    Logged,
    Carried(Tenure, Effect),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Request {
    pub ticket: Ticket,
    pub promises: [Option<Promise>; ROWS],
}

/// A transaction, as its coordinator knows it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Txn {
    /// How many of its writes have been answered.
    pub written: u8,
    pub has_written_all: bool,
    pub has_second_ticket: bool,
    pub promises: [Option<Promise>; ROWS],
    pub has_asked: bool,
    /// A request that was declined. Another copy of it may yet arrive.
    pub late_copy: Option<Request>,
    pub has_given_up: bool,
    /// It has told its shards and its client of an abort, with no record.
    pub has_aborted_alone: bool,
}

/// How many more times each may happen.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Allowance {
    pub crashes: u8,
    pub handovers: u8,
    pub oracle_failures: u8,
    pub stops: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct State {
    pub txns: [Txn; TXNS],
    pub shards: [Shard; ROWS],
    pub deposed: Option<Deposed>,
    pub oracle: Oracle,
    pub left: Allowance,
    /// Nothing more can happen, though some work is undone.
    pub is_stuck: bool,
}

impl State {
    pub fn new(scenario: &Scenario) -> Self {
        let (mut shards, mut oracle) = ([Shard::default(); ROWS], Oracle::default());
        let layout = match scenario.splits {
            true => vec![Slots::ALL],
            false => Vec::from_iter((0..ROWS).map(Slots::only)),
        };
        for (number, (shard, slots)) in shards.iter_mut().zip(layout).enumerate() {
            let leader = (number as u8, 1);
            shard.leader.tenure = Tenure { leader, slots };
            if !scenario.switches {
                (shard.log.may_carry, shard.leader.carrying) = (true, Carrying::On);
                slots
                    .rows()
                    .for_each(|row| oracle.committed.leaders[row] = leader);
            }
            shard.leader.view = shard.log;
        }
        Self {
            txns: Default::default(),
            shards,
            deposed: None,
            oracle,
            left: Allowance {
                crashes: scenario.crashes,
                handovers: scenario.handovers,
                oracle_failures: scenario.oracle_failures,
                stops: scenario.switches.into(),
            },
            is_stuck: false,
        }
    }

    pub fn shard_numbers(&self) -> std::ops::Range<usize> {
        let has_slots = |it: &&Shard| it.leader.tenure.slots != Slots::default();
        0..self.shards.iter().filter(has_slots).count()
    }

    pub fn places(&self) -> impl Iterator<Item = Place> + use<> {
        let deposed = self.deposed.map(|_| Place::Deposed);
        self.shard_numbers().map(Place::LeaderOf).chain(deposed)
    }

    pub fn leader(&self, at: Place) -> &Leader {
        match at {
            Place::LeaderOf(shard) => &self.shards[shard].leader,
            Place::Deposed => &self.deposed.as_ref().expect("it is running").leader,
        }
    }

    pub fn leader_mut(&mut self, at: Place) -> &mut Leader {
        match at {
            Place::LeaderOf(shard) => &mut self.shards[shard].leader,
            Place::Deposed => &mut self.deposed.as_mut().expect("it is running").leader,
        }
    }

    /// What a deposed leader proposes is never committed.
    pub fn propose(&mut self, at: Place, entry: Entry) {
        self.leader_mut(at).view.apply(entry);
        if let Place::LeaderOf(shard) = at {
            let queue = &mut self.shards[shard].queue;
            queue.insert(queue.len(), entry);
        }
    }

    pub fn ticket(&self, txn: usize) -> Ticket {
        Ticket::new(txn, self.txns[txn].has_second_ticket)
    }

    /// Whether no deposed leader of this one's slots can answer at a timestamp that is yet to be issued.
    pub fn has_outlasted_earlier_leases(&self, at: Place) -> bool {
        let slots = self.leader(at).tenure.slots;
        let may_answer =
            |it: Deposed| it.lease_end.is_none() && it.leader.tenure.slots.overlaps(slots);
        at == Place::Deposed || !self.deposed.is_some_and(may_answer)
    }
}
