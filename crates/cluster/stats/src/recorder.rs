//! One thread's counts, and its list of sessions.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use base::{HashMap, Host, NodeId, Timestamp};

use crate::counts::add_each;
use crate::gather::Peers;
use crate::{
    Activity, CommittedWriters, DatabaseCounts, Findings, Footprint, Load, Pid, RelationCounts,
    Scope, Statement, StatementCounts, StatementKey, Topic,
};

/// With this many, a thread forgets the half that have been called least since it last did so.
const MAX_STATEMENTS: usize = 2000;

pub struct Recorder {
    pub(crate) host: Host,
    peers: Box<dyn Peers>,
    pub(crate) sessions: RefCell<BTreeMap<Pid, Weak<Activity>>>,
    pub(crate) totals: RefCell<Totals>,
    /// The latest timestamp that its sessions have told it of.
    pub(crate) latest_timestamp: Cell<Timestamp>,
    /// Its sessions' transactions that drew from a sequence, and have committed.
    pub(crate) committed_draws: RefCell<CommittedWriters>,
}

#[derive(Default)]
pub(crate) struct Totals {
    pub load: Load,
    pub databases: BTreeMap<u32, DatabaseCounts>,
    relations: Relations,
    statements: HashMap<StatementKey, Entry>,
}

type Relations = BTreeMap<(u32, u32), RelationCounts>;

struct Entry {
    text: Arc<str>,
    counts: StatementCounts,
    footprint: Option<Rc<Footprint>>,
    /// The calls and rows that have yet to be added to its relations' counts.
    unshared: (u64, u64),
    recent_calls: u64,
}

impl Recorder {
    pub(crate) fn new(host: &Host, peers: Box<dyn Peers>) -> Self {
        Self {
            host: host.clone(),
            peers,
            sessions: RefCell::default(),
            totals: RefCell::default(),
            latest_timestamp: Cell::default(),
            committed_draws: RefCell::default(),
        }
    }

    pub fn coordinator(&self) -> NodeId {
        self.peers.own_node()
    }

    /// Asks every thread of every coordinator.
    pub async fn ask_cluster(&self, topic: Topic) -> Findings {
        self.peers.ask(topic).await
    }

    /// Notes what a statement's calls do from now on.
    pub fn note_plan(&self, statement: &Statement, scope: Scope, footprint: Footprint) {
        let (key, footprint) = (statement.key_in(scope), Rc::new(footprint));
        let totals = &mut *self.totals.borrow_mut();
        if let Some(entry) = totals.statements.get_mut(&key)
            && entry.footprint.as_ref() != Some(&footprint)
        {
            entry.share_out(key, &mut totals.relations);
            entry.footprint = Some(footprint.clone());
        }
        statement.set_footprint(key, footprint);
    }

    pub(crate) fn answer(&self, topic: Topic) -> Findings {
        let (sessions, totals) = (self.sessions.borrow(), &mut *self.totals.borrow_mut());
        let all = || sessions.values().filter_map(Weak::upgrade);
        let one = |pid| sessions.get(&pid).and_then(Weak::upgrade);
        let mut found = Findings::default();
        match topic {
            Topic::Load => {
                let now = self.host.now();
                found.load = totals.load.clone();
                all().for_each(|session| session.add_to(&mut found.load, now));
            }
            Topic::Sessions => found.sessions.extend(all().filter_map(|it| it.row())),
            Topic::Session(pid) => found.sessions.extend(one(pid).and_then(|it| it.row())),
            Topic::Signal(pid, role, signal) => {
                found
                    .sessions
                    .extend(one(pid).and_then(|it| it.signal(role, signal)));
            }
            Topic::Statements => {
                let shown = |(key, it): (&StatementKey, &Entry)| {
                    (*key, (it.text.clone(), it.counts.clone()))
                };
                found.statements.extend(totals.statements.iter().map(shown));
            }
            Topic::FailedTimes => found.statements.extend(totals.failed_times()),
            Topic::OpenDraws(snapshot) => {
                let committed = self.committed_draws.borrow().earliest_start_after(snapshot);
                let open = all().filter_map(|session| session.open_draw.get());
                found.earliest_draw = open.chain(committed).min();
            }
            Topic::Counts => {
                totals.share_out();
                (found.databases, found.relations) =
                    (totals.databases.clone(), totals.relations.clone());
                all().for_each(|it| found.databases.entry(it.database).or_default().sessions += 1);
            }
            Topic::ResetStatements(StatementKey {
                role,
                database,
                query,
            }) => {
                totals.share_out();
                totals.statements.retain(|it, _| {
                    !([0, it.role].contains(&role)
                        && [0, it.database].contains(&database)
                        && [0, it.query].contains(&query))
                });
            }
            Topic::ResetCounts(database) => {
                totals.share_out();
                totals.databases.remove(&database);
                totals.relations.retain(|(it, _), _| *it != database);
            }
        }
        found
    }
}

impl Totals {
    pub fn count(&mut self, key: StatementKey, statement: &Statement, counts: StatementCounts) {
        if self.statements.len() >= MAX_STATEMENTS {
            self.make_room();
        }
        let entry = self.statements.entry(key).or_insert_with(|| Entry {
            text: statement.general.clone(),
            counts: StatementCounts::default(),
            footprint: statement.footprint(key),
            unshared: (0, 0),
            recent_calls: 0,
        });
        entry.recent_calls += 1;
        entry.unshared = (
            entry.unshared.0 + counts.calls,
            entry.unshared.1 + counts.rows,
        );
        entry.counts.add(counts);
    }

    fn failed_times(&self) -> impl Iterator<Item = (StatementKey, (Arc<str>, StatementCounts))> {
        let failed = self
            .statements
            .iter()
            .filter(|(_, it)| it.counts.errors > 0);
        failed.map(|(key, it)| {
            let counts = StatementCounts {
                total: it.counts.failed,
                ..StatementCounts::default()
            };
            (*key, (Arc::default(), counts))
        })
    }

    #[cold]
    fn make_room(&mut self) {
        self.share_out();
        let mut entries = Vec::from_iter(self.statements.drain());
        entries
            .sort_unstable_by_key(|(key, it)| (Reverse((it.recent_calls, it.counts.total)), *key));
        entries.truncate(MAX_STATEMENTS / 2);
        entries.iter_mut().for_each(|(_, it)| it.recent_calls /= 2);
        self.statements.extend(entries);
    }

    fn share_out(&mut self) {
        for (key, entry) in &mut self.statements {
            entry.share_out(*key, &mut self.relations);
        }
    }
}

impl Entry {
    fn share_out(&mut self, key: StatementKey, relations: &mut Relations) {
        if let ((calls @ 1.., rows), Some(footprint)) =
            (mem::take(&mut self.unshared), &self.footprint)
        {
            add_each(relations, footprint.effects(key.database, calls, rows));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WriteKind;

    #[test]
    fn a_flood_of_statements_evicts_no_frequent_one_and_loses_no_tables_count() {
        let (mut totals, scope) = (
            Totals::default(),
            Scope {
                role: 1,
                database: 2,
                path: 0,
            },
        );
        let mut call = |fingerprint| {
            let statement = Statement::new(String::new(), String::new(), fingerprint, false);
            let (key, written) = (statement.key_in(scope), Some((7, WriteKind::Insert)));
            statement.set_footprint(
                key,
                Rc::new(Footprint {
                    scanned: Vec::new(),
                    written,
                }),
            );
            totals.count(
                key,
                &statement,
                StatementCounts {
                    calls: 1,
                    rows: 2,
                    ..StatementCounts::default()
                },
            );
            key
        };
        let frequent = call(0);
        for fingerprint in 1..=10_000 {
            call(if fingerprint % 100 == 0 {
                0
            } else {
                fingerprint
            });
        }
        totals.share_out();
        assert!(totals.statements.len() <= MAX_STATEMENTS);
        assert_eq!(totals.statements[&frequent].counts.calls, 101);
        assert_eq!(totals.relations[&(2, 7)].inserted, 20_002);
    }
}
