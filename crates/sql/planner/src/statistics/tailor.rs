//! Makes and keeps the tailored plans of one general plan.

use std::any::Any;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use base::{SharedCell, TableId};
use binder::algebra::Relation;
use binder::{BoundStatement, Work, WriteKind};

use super::gauge::{Gauge, are_alike};
use super::{Circumstances, Facts};
use crate::{Operator, Plan, Planned};

const MAX_PLANS: usize = 8;
/// A statement that reads more tables than this has statistics for only these.
const MAX_TABLES: usize = 64;
/// While all of a statement's tables are smaller, its general plan is as good as any, and stays so as they grow.
const MIN_ROWS: f64 = 1000.0;

pub struct Tailor {
    statement: BoundStatement,
    tables: Vec<TableId>,
    /// The latest first.
    kept: SharedCell<VecDeque<Rc<Kept>>>,
}

type Kept = (Tailored, Box<dyn Any>);

/// A plan, and what it was made for.
pub struct Tailored {
    pub plan: Rc<Plan>,
    version: u64,
    readings: Vec<(Gauge, Option<f64>)>,
}

impl Tailor {
    /// A copy of the statement, unless it plainly reads no table.
    pub(crate) fn pattern(statement: &BoundStatement) -> Option<BoundStatement> {
        let has_nested =
            !(statement.nested.subqueries.is_empty() && statement.nested.common_tables.is_empty());
        let may_read = match &statement.work {
            Work::Write(write) if let WriteKind::Insert(it) = &write.kind => {
                has_nested || !matches!(it.given, Relation::Values(_))
            }
            Work::Select(_) | Work::Declare(..) | Work::Write(_) => true,
            Work::Load(_) | Work::Utility => false,
        };
        may_read.then(|| statement.clone())
    }

    /// `None` if statistics could neither change the `general` plan nor be shown with it.
    pub(crate) fn new(
        statement: BoundStatement,
        general: &Plan,
        facts: &Facts,
    ) -> Option<Box<Self>> {
        let searches = |it: &&crate::Node| matches!(&it.operator, Operator::Read(read) if !read.access.names_whole_keys());
        let may_differ = facts.has_choices() && general.nodes().iter().any(searches);
        let tables = BTreeSet::from_iter(facts.tables().map(|it| it.id));
        (may_differ || statement.is_explained).then(|| {
            let tables = tables.into_iter().take(MAX_TABLES).collect();
            Box::new(Self {
                statement,
                tables,
                kept: SharedCell::default(),
            })
        })
    }

    /// Those whose statistics it needs.
    pub fn tables(&self) -> &[TableId] {
        &self.tables
    }

    pub fn find(&self, circumstances: &Circumstances) -> Option<Rc<Plan>> {
        let version = circumstances.version();
        let suits = |it: &Tailored| {
            it.version == version
                && (it.readings.iter())
                    .all(|(gauge, then)| are_alike(*then, gauge.read(circumstances)))
        };
        // Reading a gauge may pause, and others may add plans meanwhile.
        let mut kept = (0..).map_while(|place| self.kept.borrow().get(place).cloned());
        Some(kept.find(|it| suits(&it.0))?.0.plan.clone())
    }

    pub fn make(&self, general: &Plan, circumstances: Circumstances) -> Planned<Tailored> {
        let (version, known) = (circumstances.version(), &general.plan_context);
        let may_spread = !known.goes_row_by_row && !known.may_restyle;
        let (mut plan, facts) = crate::plan_with(
            self.statement.clone(),
            &known.catalog,
            Facts::of(circumstances),
            may_spread,
        )?;
        plan.description = general.description.clone();
        Ok(Tailored {
            plan: plan.into(),
            version,
            readings: facts.into_readings(),
        })
    }

    /// `room` stands for the plan's memory, and is dropped with it.
    pub fn keep(&self, tailored: Tailored, room: impl Any) {
        let mut kept = self.kept.borrow_mut();
        kept.retain(|it| it.0.version == tailored.version);
        kept.truncate(MAX_PLANS - 1);
        kept.push_front(Rc::new((tailored, Box::new(room))));
    }
}

impl Circumstances {
    /// Whether a tailored plan is worth making.
    pub fn are_telling(&self) -> bool {
        (self.statistics.iter()).any(|(_, it)| it.is_analyzed || it.profile.rows >= MIN_ROWS)
    }

    fn version(&self) -> u64 {
        (self.statistics.iter()).fold(self.shards as u64, |all, (_, it)| {
            all.rotate_left(1) ^ it.version
        })
    }
}
