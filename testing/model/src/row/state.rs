//! The state of the row's model, the steps that no fault touches, and what must hold.

pub type Timestamp = u8;
/// A bit for each writer whose change it includes.
pub type Value = u8;

pub const WRITERS: [usize; 2] = [0, 1];
/// A lease that the oracle has yet to pass.
pub const OPEN: Timestamp = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Locks the row in memory.
    Lock,
    /// Adds to the row beside other additions, and is folded into a version later.
    Add,
    /// Stores its version before it commits, stamped with its start.
    Spill,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub enum Phase {
    #[default]
    New,
    Begun,
    Written,
    Logged,
    Acknowledged,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Outcome {
    Committed(Timestamp),
    Aborted,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Writer {
    pub phase: Phase,
    /// Also its start, which is as early as a ticket can be.
    pub ticket: Timestamp,
    pub knows_watcher: bool,
    /// The truth, whether or not the oracle still knows it.
    pub record: Option<Outcome>,
    pub is_forgotten: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub enum Hold {
    #[default]
    None,
    /// Written and not prepared. Readers ignore it.
    Open,
    Prepared,
    /// A spilled version that will never commit. Readers ignore it, and writers wait until it is undone.
    Orphan,
    /// A committed addition. It `waits` if the other was prepared when the outcome came.
    Unfolded {
        at: Timestamp,
        waits: bool,
    },
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Leader {
    pub versions: [(Timestamp, Value); 2],
    pub holds: [Hold; 2],
    pub written: [Value; 2],
    pub is_watched: bool,
}

impl Leader {
    pub fn as_of(&self, snapshot: Timestamp) -> Value {
        let visible = self.versions.into_iter().filter(|it| it.0 <= snapshot);
        visible.max().unwrap_or_default().1
    }
}

/// A leader's answer. Each doubt is what to add if that writer has committed by the snapshot.
#[derive(Clone, Copy, Hash)]
pub struct View {
    pub value: Value,
    pub in_doubt: [Value; 2],
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub enum Watch {
    #[default]
    None,
    Running {
        rivals: [bool; 2],
    },
    /// The reader is aborted, or its deadline has passed.
    Over,
    Committed(Timestamp),
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Reader {
    pub snapshot: Timestamp,
    pub view: Option<View>,
    pub watch: Watch,
}

impl Reader {
    pub fn value(&self) -> Option<Value> {
        self.view
            .filter(|it| it.in_doubt == [0; 2])
            .map(|it| it.value)
    }
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    time: Timestamp,
    pub writers: [Writer; 2],
    pub reader: Reader,
    pub leader: Leader,
    /// With its lease.
    pub deposed: Option<(Leader, Timestamp)>,
    /// The leader acknowledges no prepare until the oracle has passed an earlier leader's lease.
    pub is_outlasting: bool,
    pub changes: u8,
    /// Set only under the faults that depend on them.
    pub has_split: bool,
    pub has_handed_over: bool,
}

impl State {
    fn issue(&mut self) -> Timestamp {
        self.time += 1;
        self.time
    }

    fn end_watch(&mut self) {
        if let Watch::Running { .. } = self.reader.watch {
            self.reader.watch = Watch::Over;
        }
    }

    /// The leader, if it may answer at the reader's snapshot.
    pub fn serving(&self, at_deposed: bool) -> Option<Leader> {
        let (leader, lease) = if at_deposed {
            self.deposed?
        } else {
            (self.leader, OPEN)
        };
        (1..=lease)
            .contains(&self.reader.snapshot)
            .then_some(leader)
    }

    pub fn begin(&mut self, w: usize) -> Option<()> {
        (self.writers[w].phase == Phase::New).then_some(())?;
        (self.writers[w].phase, self.writers[w].ticket) = (Phase::Begun, self.issue());
        Some(())
    }

    pub fn acknowledge(&mut self, w: usize) -> Option<()> {
        let writer = &mut self.writers[w];
        (writer.phase == Phase::Logged && writer.record.is_none() && !self.is_outlasting)
            .then_some(())?;
        (writer.phase, writer.knows_watcher) = (Phase::Acknowledged, self.leader.is_watched);
        Some(())
    }

    pub fn commit(&mut self, w: usize) -> Option<()> {
        (self.writers[w].phase == Phase::Acknowledged && self.writers[w].record.is_none())
            .then_some(())?;
        if std::mem::take(&mut self.writers[w].knows_watcher) {
            self.end_watch();
        }
        self.writers[w].record = Some(Outcome::Committed(self.issue()));
        Some(())
    }

    pub fn abort(&mut self, w: usize) -> Option<()> {
        (self.leader.holds[w] == Hold::Prepared && self.writers[w].record.is_none())
            .then_some(())?;
        self.writers[w].record = Some(Outcome::Aborted);
        (self.writers[w].phase, self.writers[w].knows_watcher) = (Phase::Logged, false);
        Some(())
    }

    pub fn replace_hold(&mut self, w: usize, from: Hold, to: Hold) -> Option<()> {
        (self.leader.holds[w] == from).then(|| self.leader.holds[w] = to)
    }

    /// The oracle passes every earlier lease, and so the deadline of any earlier leader's watch.
    pub fn outlast(&mut self) -> Option<()> {
        std::mem::take(&mut self.is_outlasting).then_some(())?;
        if let Some((_, lease)) = &mut self.deposed {
            *lease = self.time.min(*lease);
        }
        if !self.leader.is_watched {
            self.end_watch();
        }
        Some(())
    }

    pub fn take_snapshot(&mut self) -> Option<()> {
        (self.reader.snapshot == 0).then(|| self.reader.snapshot = self.issue())
    }

    /// Told that a ticket is forgotten, the reader reads again.
    pub fn ask(&mut self, w: usize) -> Option<()> {
        let view = self.reader.view.as_mut().filter(|it| it.in_doubt[w] != 0)?;
        let doubt = std::mem::take(&mut view.in_doubt[w]);
        match self.writers[w].record {
            _ if self.writers[w].is_forgotten => self.reader.view = None,
            Some(Outcome::Committed(at)) if at <= self.reader.snapshot => view.value |= doubt,
            _ => {}
        }
        Some(())
    }

    /// A rival that committed by the snapshot was seen, and does no harm.
    pub fn commit_reader(&mut self) -> Option<()> {
        let Watch::Running { rivals } = self.reader.watch else {
            return None;
        };
        let has_won = |it: Writer| {
            it.is_forgotten
                || matches!(it.record, Some(Outcome::Committed(at)) if at > self.reader.snapshot)
        };
        (!WRITERS
            .iter()
            .any(|&w| rivals[w] && has_won(self.writers[w])))
        .then_some(())?;
        self.reader.watch = Watch::Committed(self.issue());
        Some(())
    }

    fn true_value(&self, snapshot: Timestamp) -> Value {
        let counts = |&w: &usize| matches!(self.writers[w].record, Some(Outcome::Committed(at)) if at <= snapshot);
        WRITERS.into_iter().filter(counts).map(|w| 1 << w).sum()
    }

    pub fn violation(&self) -> Option<&'static str> {
        for w in WRITERS {
            let (stamp, value) = self.leader.versions[w];
            let is_held = matches!(self.leader.holds[w], Hold::Prepared | Hold::Unfolded { .. });
            if stamp == 0 && !is_held && self.true_value(OPEN) & 1 << w != 0 {
                return Some("saved: a committed write is not at its shard");
            } else if stamp != 0 && value != self.true_value(stamp) {
                return Some("whole: a version differs from the commits up to its timestamp");
            }
        }
        let read = self.reader.value()?;
        match self.reader.watch {
            _ if read != self.true_value(self.reader.snapshot) => {
                Some("whole: a read differs from the commits at or below its snapshot")
            }
            Watch::Committed(at) if read != self.true_value(at) => {
                Some("serializable: a read had changed by the commit")
            }
            _ => None,
        }
    }
}
