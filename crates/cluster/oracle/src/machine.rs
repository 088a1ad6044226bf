//! What the three oracles replicate, and how one of them comes to serve.

use std::cell::{Cell, OnceCell, Ref, RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use base::{ClusterVersion, GroupId, Host, Timestamp, codec};
use multiraft::{Leadership, Replicas, StateMachine, Witness};
use rpc::Links;
use storage::{Batch, DiskError, Space, Store, View};

use crate::carried::{CarriedStatistics, HeldRows};
use crate::disks::Disks;
use crate::draws::Draws;
use crate::format::{CALENDAR_KEY, Command, LIMITS_KEY, Limits, PageNumber, VOID_KEY};
use crate::lineage::Lineage;
use crate::pages::Pages;
use crate::positions::Positions;
use crate::primary::{Decider, Issuer, Primary};
use crate::protocol::{Grant, Progress};
use crate::receipts::Receipts;
use crate::successions::Successions;
use crate::{Calendar, Outcome, Settings, Stamp, Ticket};

/// Allows for timestamps that were issued and that no shard had yet seen.
pub const FORCED_RECOVERY_MARGIN: Duration = Duration::from_secs(60);

/// What the last copy of the oracle must apply, given the latest timestamp that any shard has used.
pub fn forced_recovery_commands(last_used: Timestamp) -> Vec<Vec<u8>> {
    vec![codec::encode(&Command::ForcedRecovery { last_used })]
}

/// The decisions and positions in the committed log. Only the [`Machine`] changes them.
pub struct Applied {
    host: Host,
    store: Rc<dyn Store>,
    pub disks: Rc<Disks>,
    settings: Settings,
    pages: RefCell<Pages>,
    positions: RefCell<Positions>,
    draws: RefCell<Draws>,
    lineage: RefCell<Lineage>,
    successions: RefCell<Successions>,
    calendar: RefCell<Calendar>,
    /// Tells the version in force, as far as this node has heard.
    pub cluster_version: OnceCell<Box<dyn Fn() -> ClusterVersion>>,
    held: RefCell<HeldRows>,
    void_below: Cell<Ticket>,
    /// Not replicated. Each primary in this process adds to it.
    statistics: RefCell<CarriedStatistics>,
}

impl Applied {
    pub fn new(host: &Host, store: Rc<dyn Store>, disks: Rc<Disks>, settings: Settings) -> Self {
        Self {
            host: host.clone(),
            store,
            disks,
            pages: Pages::empty(settings.decision_cache_bytes).into(),
            positions: RefCell::default(),
            draws: RefCell::default(),
            lineage: RefCell::default(),
            successions: RefCell::default(),
            calendar: RefCell::default(),
            cluster_version: OnceCell::new(),
            held: RefCell::default(),
            void_below: Cell::default(),
            statistics: RefCell::default(),
            settings,
        }
    }

    pub fn pages(&self) -> Ref<'_, Pages> {
        self.pages.borrow()
    }

    pub fn positions(&self) -> Ref<'_, Positions> {
        self.positions.borrow()
    }

    pub fn draws(&self) -> Ref<'_, Draws> {
        self.draws.borrow()
    }

    pub fn lineage(&self) -> Ref<'_, Lineage> {
        self.lineage.borrow()
    }

    pub fn successions(&self) -> Ref<'_, Successions> {
        self.successions.borrow()
    }

    pub fn calendar(&self) -> Ref<'_, Calendar> {
        self.calendar.borrow()
    }

    pub fn may_log_leads(&self) -> bool {
        (self.cluster_version.get()).is_some_and(|version| version() >= ClusterVersion::V9)
    }

    pub fn held(&self) -> Ref<'_, HeldRows> {
        self.held.borrow()
    }

    pub fn void_below(&self) -> Ticket {
        self.void_below.get()
    }

    pub fn statistics(&self) -> RefMut<'_, CarriedStatistics> {
        self.statistics.borrow_mut()
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn outcome(&self, ticket: Ticket) -> Option<Outcome> {
        self.host
            .or_halt(self.pages().outcome(&*self.store, ticket))
    }

    pub fn next_deletion(&self) -> Option<PageNumber> {
        self.host.or_halt(self.pages().next_deletion(&*self.store))
    }

    pub fn grant(&self, first: Stamp) -> Grant {
        Grant {
            first,
            is_full: self.pages().stored_bytes() >= self.settings.max_decision_bytes,
            term: self.lineage().latest(),
        }
    }
}

pub struct Machine {
    host: Host,
    replicas: Replicas,
    links: Links,
    limits: Limits,
    is_calendar_unsaved: bool,
    applied: Rc<Applied>,
    receipts: Rc<Receipts>,
    primary: Rc<RefCell<Option<Primary>>>,
}

impl Machine {
    /// The machine fills `primary` for as long as this replica leads.
    pub fn new(
        host: &Host,
        replicas: &Replicas,
        links: &Links,
        applied: Rc<Applied>,
        receipts: Rc<Receipts>,
        primary: Rc<RefCell<Option<Primary>>>,
    ) -> Self {
        Self {
            host: host.clone(),
            replicas: replicas.clone(),
            links: links.clone(),
            limits: Limits::default(),
            is_calendar_unsaved: false,
            applied,
            receipts,
            primary,
        }
    }
}

impl StateMachine for Machine {
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        let saved = store.get(GroupId::ORACLE, Space::State, LIMITS_KEY)?;
        let limits = saved.map(|bytes| codec::decode(&bytes)).transpose()?;
        self.limits = limits.unwrap_or_default();
        let cache_bytes = self.applied.settings.decision_cache_bytes;
        self.applied.pages.replace(Pages::load(store, cache_bytes)?);
        self.applied.positions.replace(Positions::load(store)?);
        self.applied.draws.replace(Draws::load(store)?);
        self.applied.lineage.replace(Lineage::load(store)?);
        self.applied.successions.replace(Successions::load(store)?);
        self.applied.held.replace(HeldRows::load(store)?);
        let saved = store.get(GroupId::ORACLE, Space::State, VOID_KEY)?;
        let void_below = saved.map(|bytes| codec::decode(&bytes)).transpose()?;
        self.applied.void_below.set(void_below.unwrap_or_default());
        let saved = store.get(GroupId::ORACLE, Space::State, CALENDAR_KEY)?;
        let calendar = saved.map(|bytes| codec::decode(&bytes)).transpose()?;
        self.applied.calendar.replace(calendar.unwrap_or_default());
        Ok(())
    }

    fn apply(&mut self, command: &[u8], _: &mut Batch) {
        let pages = &mut self.applied.pages.borrow_mut();
        match self.host.or_halt(codec::decode(command)) {
            Command::Reserve(ceiling) => self.limits.ceiling = self.limits.ceiling.max(ceiling),
            Command::ChangeCatalog(epochs) => self.limits.catalog.0 += epochs,
            Command::Retire(issued) => self.limits.ceiling = issued,
            Command::ForcedRecovery { .. } if base::planted!("recover-the-oracle-as-it-was") => {}
            Command::ForcedRecovery { last_used } => {
                self.limits.ceiling = self.limits.ceiling.max(last_used) + FORCED_RECOVERY_MARGIN;
                self.limits.catalog.0 += self.limits.catalog.leap_at(self.limits.ceiling);
                self.applied.successions.borrow_mut().clear();
            }
            Command::Decide(records) => {
                (records.iter()).for_each(|(ticket, record)| pages.insert(ticket, record));
            }
            Command::Report(reports) => {
                let positions = &mut self.applied.positions.borrow_mut();
                (reports.into_iter())
                    .for_each(|(shard, position)| positions.raise(shard, position));
            }
            Command::Draw(sequence, draw) => {
                (self.applied.positions.borrow_mut()).raise(draw.logged.0, draw.logged.1);
                self.applied.draws.borrow_mut().note(sequence, draw);
            }
            Command::Forget(watermark) => pages.forget(watermark),
            Command::DeletePages(end) => pages.delete_below(end),
            Command::Void(_) if base::planted!("forget-which-tickets-are-void") => {}
            Command::Void(below) => self.applied.void_below.update(|it| it.max(below)),
            Command::Receipt(_) => {}
            Command::Lead(nonce) => self.applied.lineage.borrow_mut().extend(nonce),
            Command::Succeed(it) => self.applied.successions.borrow_mut().push(it),
            Command::Ahead(lead) => {
                self.applied.calendar.borrow_mut().push(lead);
                self.is_calendar_unsaved = true;
            }
            Command::DecideCarrying(it) => {
                (it.records.iter()).for_each(|(ticket, record)| pages.insert(ticket, record));
                // The first byte names the command.
                self.applied.held.borrow_mut().add(&it, &command[1..]);
            }
            Command::TakeOver(generation, tenure) => {
                (self.applied.positions.borrow_mut()).raise(tenure.shard, tenure.position);
                self.applied.held.borrow_mut().take_over(generation, tenure);
            }
            Command::Logged(reports) => {
                for (tenure, resolved) in reports {
                    if !base::planted!("drop-rows-without-a-position") {
                        (self.applied.positions.borrow_mut()).raise(tenure.shard, tenure.position);
                    }
                    (self.applied.held.borrow_mut()).note_logged(tenure.slots, resolved);
                }
            }
        }
    }

    fn save(&mut self, batch: &mut Batch) {
        let limits = codec::encode(&self.limits);
        batch.put(GroupId::ORACLE, Space::State, &[LIMITS_KEY], &[&limits]);
        let saved = (self.applied.pages.borrow_mut()).save(&*self.applied.store, batch);
        self.host.or_halt(saved);
        self.applied.positions.borrow_mut().save(batch);
        self.applied.draws.borrow_mut().save(batch);
        self.applied.lineage.borrow_mut().save(batch);
        self.applied.successions.borrow_mut().save(batch);
        self.applied.held.borrow_mut().save(batch);
        if std::mem::take(&mut self.is_calendar_unsaved) {
            let calendar = codec::encode(&*self.applied.calendar());
            batch.put(GroupId::ORACLE, Space::State, &[CALENDAR_KEY], &[&calendar]);
        }
        if self.applied.void_below() > Ticket::default() {
            let void_below = codec::encode(&self.applied.void_below());
            batch.put(GroupId::ORACLE, Space::State, &[VOID_KEY], &[&void_below]);
        }
    }

    fn is_witness(&self) -> bool {
        true
    }

    fn witness(&mut self, command: &[u8], witness: Witness) {
        if let Some(receipt) = Command::receipt_in(command) {
            self.receipts.answer(receipt, Progress::Synced(witness));
        }
    }

    fn lead(&mut self, leadership: Leadership) {
        let (host, applied) = (&self.host, self.applied.clone());
        // Nothing is issued until a reservation is committed, and that is logged after this.
        drop(leadership.propose(codec::encode(&Command::Lead(host.random()))));
        let issuer = Rc::new(Issuer::new(
            host,
            leadership.clone(),
            self.limits,
            applied.clone(),
        ));
        issuer.log_succession();
        let decider = Rc::new(Decider::new(
            host,
            leadership,
            issuer.clone(),
            applied,
            self.receipts.clone(),
        ));
        host.spawn((issuer.clone()).keep_time(self.replicas.clone(), self.links.clone()));
        host.spawn(decider.clone().delete_forgotten_pages());
        self.primary.replace(Some(Primary { issuer, decider }));
    }

    fn log_handover_state(&mut self) {
        if let Some(primary) = self.primary.take() {
            primary.issuer.log_handover_state();
        }
    }

    fn follow(&mut self) {
        self.primary.take();
    }
}
