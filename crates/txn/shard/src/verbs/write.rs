//! Locks rows and works out what becomes of them. Nothing is logged until the prepare, unless
//! there is too much to hold.
//!
//! A late copy of a request cannot commit a finished transaction twice. It may take locks for a
//! while, but in a new [lock incarnation](protocol::Stay), which no prepare names. A blind transaction's
//! one message names no stay, so that may arrive only once.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Instant, Key, Phase, Timestamp, TxnId, effort};
use futures_lite::future::or;
use protocol::{
    Backdated, Caller, Change, Mark, MarkedWrite, OnConflict, Progress, ReadViews, Refusal,
    Savepoint, Search, Write, WriteBasis, Written, Wrote,
};

use super::backdate::Backdating;
use crate::disk_room::IfFull;
use crate::leader::Leader;
use crate::locks::footprint::SMALL_BYTES;
use crate::locks::participant::{Participant, Stage, WriteStatus};

/// A large request lets the node's other work go on after this many rows, or fewer costly ones.
pub(super) const ROWS_IN_A_TURN: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfLocked {
    Wait(OnConflict),
    Refuse,
}

/// A request at work on its rows.
pub(super) struct Writer<'a> {
    pub leader: &'a Rc<Leader>,
    pub participant: &'a Rc<Participant>,
    /// With its progress, so that it sees its own changes.
    pub caller: Caller,
    pub write_basis: WriteBasis,
    pub if_locked: IfLocked,
    pub may_wait: bool,
    pub lock_timeout: Option<Duration>,
    pub predecessor: Option<TxnId>,
    /// The savepoint under which its changes are noted in the undo log.
    pub noted_under: Option<Savepoint>,
    /// The cursors for which it keeps what it overwrites.
    pub views: Option<Box<ReadViews>>,
    /// About how much memory the request's changes take. It is counted only if they may have to wait.
    pub request_bytes: Cell<usize>,
    pub age: Timestamp,
    pub is_retry: bool,
    pub only_reports: bool,
    pub search: Option<Box<Search>>,
    /// When it stops deferring to searches that may not want its rows, once it has begun to.
    pub brief_deferral_ends: Cell<Option<Instant>>,
    pub has_met_newer: Cell<bool>,
    /// See [`protocol::Fused::is_batch`].
    pub is_batch: bool,
    backdated: Option<Backdated>,
    is_backdating: Cell<bool>,
}

pub async fn write(leader: Rc<Leader>, request: Write) -> Result<Wrote, Refusal> {
    let impatient = request
        .changes
        .iter()
        .filter_map(|(key, change)| match change {
            Change::Lock(lock) if !lock.if_held.waits() => Some((key, lock.mode)),
            _ => None,
        });
    leader.settle_holders(request.caller.txn, impatient).await?;
    let if_locked = IfLocked::Wait(request.on_conflict);
    write_rows(&leader, request, if_locked, None, false).await
}

pub async fn marked_write(
    leader: Rc<Leader>,
    MarkedWrite {
        ticket,
        write: request,
    }: MarkedWrite,
) -> Result<(Wrote, Option<Mark>), Refusal> {
    // A successor then knows that the ticket may have been here.
    leader.lease_for(ticket.0).await;
    let txn = request.caller.txn;
    let wrote = write(leader.clone(), request).await?;
    // It may be only a copy, which a later request has overtaken.
    let is_latest = |it: &Rc<Participant>| it.writes() == wrote.progress.writes;
    let participant = leader.locks.borrow().participant(txn).cloned();
    let mark = participant
        .filter(|it| {
            it.state().lock_incarnation == wrote.progress.lock_incarnation && is_latest(it)
        })
        .filter(|it| leader.admit_ticket(it, ticket))
        .and_then(|it| leader.mark(&it, Stage::Marked { ticket }));
    Ok((wrote, mark))
}

pub async fn write_rows(
    leader: &Rc<Leader>,
    mut request: Write,
    if_locked: IfLocked,
    backdated: Option<Backdated>,
    is_batch: bool,
) -> Result<Wrote, Refusal> {
    let participant = find_or_enlist(leader, request.caller, request.write_basis)
        .map_err(|lost| leader.refusals.recall(request.caller, 1).unwrap_or(lost))?;
    let progress = participant.progress_after(request.caller, 1);
    let wrote = |written, has_met_newer| Wrote {
        progress,
        written,
        has_met_newer,
        lease: leader.lease.until(),
    };
    if !participant.begin(progress) {
        // The first copy has the same changes, and this one may wait for as long.
        drop(request.changes);
        return Ok(wrote(participant.first_answer(progress).await?, true));
    }
    participant.describe(&mut request);
    let mut writer = Writer::new((leader, &participant), progress, &mut request, if_locked);
    writer.is_batch = is_batch;
    writer.backdated = backdated;
    let outcome = match request.savepoints {
        Some(_) => Box::pin(writer.change_rows_under_a_savepoint(request.changes)).await,
        None if if_locked == IfLocked::Refuse => {
            match writer.change_rows_at_once(&mut request.changes) {
                Ok(false) => Box::pin(writer.change_rows(request.changes)).await,
                outcome => outcome.map(drop),
            }
        }
        None => Box::pin(writer.change_rows(request.changes)).await,
    };
    match outcome {
        Ok(()) => {
            participant.conclude(WriteStatus::Done);
            let written = participant.state().last_write.written()?;
            Ok(wrote(written, writer.has_met_newer.get()))
        }
        // A rewind has given up on this write, and the transaction may since have prepared.
        Err(refusal)
            if participant.writes() != progress.writes
                && !base::planted!("fail-with-an-overtaken-write") =>
        {
            Err(refusal)
        }
        Err(refusal) if request.savepoints.is_some() && participant.check_writing().is_ok() => {
            Err(refusal)
        }
        Err(conflict @ Refusal::Conflict(_))
            if if_locked == IfLocked::Wait(OnConflict::RetryTransaction)
                && participant.is_running()
                && !leader.has_spilled(participant.txn) =>
        {
            participant.enter(Stage::Failed(conflict.clone()));
            Err(conflict)
        }
        Err(refusal) => {
            dismiss_refused(leader, &participant, (request.caller, progress), &refusal);
            Err(refusal)
        }
    }
}

/// `progress` is what the refused request would have led to.
fn dismiss_refused(
    leader: &Leader,
    participant: &Rc<Participant>,
    (caller, progress): (Caller, Progress),
    refusal: &Refusal,
) {
    let now = leader.node.host.now();
    match leader.has_spilled(caller.txn) {
        true => (leader.refusals).note_after_a_spill(caller.txn, progress, refusal, now),
        false => leader.refusals.note(caller, progress, refusal, now),
    }
    (leader.locks.borrow_mut()).dismiss(participant, refusal.clone());
}

pub(super) fn find_or_enlist(
    leader: &Leader,
    Caller { txn, progress, .. }: Caller,
    write_basis: WriteBasis,
) -> Result<Rc<Participant>, Refusal> {
    let known = match progress {
        Some(progress) => Some(leader.resume(txn, progress)?),
        None => leader.locks.borrow().participant(txn).cloned(),
    };
    if let Some(participant) = known {
        return participant.check_writing().map(|()| participant);
    }
    if leader.has_spilled(txn) {
        base::rare!("shard: a transaction comes back while its spilled rows are being undone");
        return Err(Refusal::LocksLost);
    }
    // Were it to spill again, its committed rows would be taken for uncommitted ones.
    if leader.spills.borrow().has_committed(txn) && !base::planted!("spill-again-after-a-commit") {
        return Err(Refusal::LocksLost);
    }
    // Another leader would take this stay and the prepared addition for one participant.
    if leader.locks.borrow().is_folding(txn) && !base::planted!("come-back-while-folding") {
        return Err(Refusal::LocksLost);
    }
    if write_basis == WriteBasis::Blind
        && !leader.arrivals.borrow_mut().is_first(txn)
        && !base::planted!("admit-a-blind-write-twice")
    {
        base::rare!("shard: a blind transaction may have been here before");
        return Err(Refusal::LocksLost);
    }
    Ok(leader.locks.borrow_mut().enlist(txn))
}

/// A write keeps its changes while it waits, and its answer until the next, for however long.
fn afford(bytes: usize) -> Result<(), Refusal> {
    effort::memory::afford(bytes).map_err(|fault| Refusal::Sql(fault.into()))
}

impl<'a> Writer<'a> {
    fn new(
        (leader, participant): (&'a Rc<Leader>, &'a Rc<Participant>),
        progress: Progress,
        request: &mut Write,
        if_locked: IfLocked,
    ) -> Self {
        let noted_under = participant.undo_log_mut().open(request.savepoints);
        Self {
            leader,
            participant,
            caller: Caller {
                progress: Some(progress),
                ..request.caller
            },
            write_basis: request.write_basis,
            if_locked,
            may_wait: request.may_wait,
            lock_timeout: request.lock_timeout,
            predecessor: request.predecessor,
            noted_under,
            age: request.age(),
            views: request.views.take(),
            request_bytes: Cell::default(),
            only_reports: request.only_reports,
            is_retry: request.retry_age.is_some(),
            search: request.search.take(),
            brief_deferral_ends: Cell::default(),
            // An earlier leader may have made some of the changes.
            has_met_newer: (!participant.state().last_write.rows.is_empty()).into(),
            is_batch: false,
            backdated: None,
            is_backdating: Cell::default(),
        }
    }

    /// Whether the lock of the change that it is making is backdated.
    pub(super) fn is_backdating(&self) -> bool {
        self.is_backdating.get()
    }

    /// A failure leaves the transaction as it stands, for a rewind. That may also come sooner, and
    /// then this takes not one step further.
    async fn change_rows_under_a_savepoint(
        &self,
        changes: Vec<(Key, Change)>,
    ) -> Result<(), Refusal> {
        let (participant, number) = (self.participant, self.participant.writes());
        let overtaken = async {
            let is_overtaken = || participant.writes() != number;
            participant.changed.wait_until(is_overtaken).await;
            base::rare!("shard: a rewind overtakes a write");
            Err(Refusal::NotLeader(None))
        };
        let changing = async {
            let outcome = self.change_rows(changes).await;
            outcome
                .inspect_err(|why| participant.conclude(WriteStatus::Refused(why.clone().into())))
        };
        or(overtaken, changing).await
    }

    /// At the first of each turn's rows, brings those of `rest` that are not `previewed` into memory.
    async fn fetch_ahead(
        &self,
        place: usize,
        rest: &[(Key, Change)],
        previewed: usize,
    ) -> Result<(), Refusal> {
        // A fused write has had its first rows fetched already.
        let is_fetched = place == 0 && self.if_locked == IfLocked::Refuse;
        if is_fetched || !place.is_multiple_of(ROWS_IN_A_TURN) {
            return Ok(());
        }
        let keys = rest.iter().take(ROWS_IN_A_TURN).map(|(key, _)| key);
        (self
            .leader
            .fetch(keys.skip(previewed.saturating_sub(place))))
        .await;
        self.participant.check_writing()
    }

    /// Says whether the change at this place in the request may be made, and since when its lock must
    /// count as held if that is backdated.
    fn begin_change(
        &self,
        place: usize,
        key: &Key,
        change: &Change,
    ) -> Result<Option<Backdating>, Refusal> {
        let leader = self.leader;
        leader.node.check_disks(IfFull::for_change(key, change))?;
        let backdated = self.backdated.filter(|it| {
            let is_proxys =
                it.proxy.is_some() && leader.locks.borrow().is_locked_for(self.participant, key);
            place < it.count && !is_proxys
        });
        self.is_backdating.set(backdated.is_some());
        Ok(backdated.map(|it| Backdating::of(change, it.since)))
    }

    fn check_backdating(&self, key: &Key, backdating: Option<Backdating>) -> Result<(), Refusal> {
        backdating.map_or(Ok(()), |it| {
            (self.leader).backdate(self.participant.txn, key, it)
        })
    }

    /// Makes a small fused request's changes for as long as none has to wait, and says whether that was all
    /// of them. Nearly every such request ends here. [`Self::change_rows`] goes on from where this stops.
    fn change_rows_at_once(&self, changes: &mut [(Key, Change)]) -> Result<bool, Refusal> {
        let (leader, participant) = (self.leader, self.participant);
        let (node, done) = (&leader.node, participant.state().last_write.rows.len());
        let is_small = changes.len() < node.settings.preview_rows.min(ROWS_IN_A_TURN)
            && changes.iter().map(|it| it.1.size_bytes()).sum::<usize>() <= SMALL_BYTES;
        if !is_small || done > 0 || !leader.try_lease_for(participant.txn.start()) {
            return Ok(false);
        }
        participant.expect_changes(changes.len());
        let mut echoed_bytes = 0;
        for (place, (key, change)) in changes.iter_mut().enumerate() {
            if echoed_bytes >= node.settings.page_bytes.min(SMALL_BYTES)
                || place > 0 && effort::is_slice_spent()
                || node.wide_rows.has(key)
            {
                return Ok(false);
            }
            let backdated = self.begin_change(place, key, change)?;
            let Some(outcome) = self.change_at_once(key, change)? else {
                return Ok(false);
            };
            if !base::planted!("backdate-nothing-at-once") {
                self.check_backdating(key, backdated)?;
            }
            echoed_bytes += outcome.row().map_or(0, |row| row.len());
            participant.note_written(key.slot(), outcome);
            if !participant.footprint.is_small() {
                // The room that it takes is still to be checked.
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn change_rows(&self, changes: Vec<(Key, Change)>) -> Result<(), Refusal> {
        let (leader, participant) = (self.leader, self.participant);
        let seen = self.caller.snapshot.max(participant.txn.start());
        (self.request_bytes).set(changes.iter().map(|it| it.1.held_bytes()).sum());
        afford(self.request_bytes.get())?;
        leader.lease_for(seen).await;
        let mut preview = leader.preview(&changes).await;
        participant.check_writing()?;
        let done = participant.state().last_write.rows.len();
        let if_full = IfFull::for_keys(changes.iter().map(|(key, _)| key));
        let make_room = || leader.make_room(participant, self.write_basis, if_full);
        if done > 0 {
            // An earlier leader may have stopped between a change and the spill that it called for.
            make_room().await?;
        }
        let count = if self.only_reports { 0 } else { changes.len() };
        let mut echoed_bytes = participant.state().last_write.echoed_bytes();
        let mut changes = changes.into_iter();
        changes.by_ref().take(done).for_each(drop);
        for place in done..count {
            (self.fetch_ahead(place, changes.as_slice(), preview.rows())).await?;
            let (key, change) = changes.next().expect("they have been counted");
            if echoed_bytes >= leader.node.settings.page_bytes {
                base::rare!("shard: a write ends early, with a full reply");
                // A fused write goes on to prepare, so it must make all of its changes or none.
                return (self.if_locked != IfLocked::Refuse)
                    .then_some(())
                    .ok_or(Refusal::Busy);
            }
            let backdated = self.begin_change(place, &key, &change)?;
            let outcome = self.change(&key, change, || preview.take(place)).await?;
            self.check_backdating(&key, backdated)?;
            echoed_bytes += outcome.row().map_or(0, |row| row.len());
            let is_stale = outcome == Written::Stale;
            participant.note_written(key.slot(), outcome);
            if is_stale {
                return Ok(());
            }
            afford(echoed_bytes)?;
            make_room().await?;
            if effort::is_slice_spent() && place + 1 < count {
                Box::pin(leader.node.host.give_way()).await;
                participant.check_writing()?;
            } else if (place + 1) % ROWS_IN_A_TURN == 0 {
                leader.node.host.end_of_turn(Phase::Send).await;
                participant.check_writing()?;
            }
        }
        if leader.must_leave_little(participant, self.write_basis) {
            Box::pin(leader.leave_little(participant, if_full)).await?;
        }
        Ok(())
    }
}
