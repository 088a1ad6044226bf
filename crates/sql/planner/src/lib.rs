//! Decides how a bound statement will run: which keys it touches, and what the shards do for it.
//!
//! The algebra is first put in a form that can be rearranged (`tree`). Nodes are then chosen for
//! that from the top down (`build`), and each scan finds its keys in its conditions (`access`).
//!
//! Invariants:
//! - A plan gives the right answer for any parameters and any data, until the schema changes. Those
//!   decide only which plan is quickest (`statistics`).
//! - Whatever is sent to a shard is pure. What is volatile is evaluated only for the rows that it
//!   was written for, and never twice.
//! - Planning is synchronous and bounded, and so is all that follows from a plan and its parameters.
//!
//! This crate does no I/O, and knows nothing of sessions or of which node holds a row.

mod access;
mod basis;
mod batchable;
mod blind;
mod build;
mod early;
mod explicit_locks;
mod expr;
mod fitness;
mod footprint;
mod hidden_calls;
mod interplay;
mod node;
mod outline;
mod picks;
mod planner;
mod reentry;
mod self_contained;
mod statistics;
mod tag;
mod template;
mod timing;
mod tree;
mod write;

use std::collections::BTreeSet;
use std::rc::Rc;

use binder::algebra::Relation;
use binder::{BoundStatement, Description, ResultColumn, Work};
use catalog::{Catalog, Oid, Permit, Table};

pub use access::{Access, Reach, Span};
pub use basis::Basis;
pub use batchable::Batchable;
pub use early::Early;
pub use fitness::{Fitness, Obstacle, READS_THE_CLOCK};
pub use node::*;
pub use outline::{Outline, Outliner};
pub use picks::Picks;
pub use planner::{CommonBody, CommonTable, PlanContext, Planner, Subquery};
pub use reentry::{Firings, Reentry};
pub use statistics::{Circumstances, Tailor};
pub use tag::CommandTag;
pub use template::{Template, WritePlace, is_at_hand};
pub use timing::Timing;
pub use types::JoinKind;
pub use write::*;

use crate::statistics::Facts;

type Planned<T> = Result<T, types::SqlError>;

pub struct Plan {
    pub description: Rc<Description>,
    pub root: Root,
    pub plan_context: Rc<PlanContext>,
    /// The tables whose rows it may write or lock, or look into for a foreign key.
    pub written: Vec<Rc<Table>>,
    /// Those, and every other relation, schema and type on whose definition it rests.
    pub used: Vec<Oid>,
    /// Whether it has any [gates](Self::gates), and so must wait for a migration.
    pub meets_a_gate: bool,
    pub permit: Rc<Permit>,
    /// See [`BoundStatement::input_checks`].
    pub input_checks: Vec<types::Expr>,
    /// Whether it can be part of a blind transaction.
    pub is_blind: bool,
    /// The routine and its operands, if it is only `SELECT f(..)`.
    pub lone_call: Option<(types::RoutineCall, Vec<types::Expr>)>,
    pub early: Early,
    pub picks: Option<Picks>,
    pub template: Option<Template>,
    pub batchable: Option<Batchable>,
    /// Which routes it may take.
    pub fitness: Fitness,
    /// If it is an EXPLAIN, the same for the statement that it explains.
    pub subjects_fitness: Option<Box<Fitness>>,
    /// Present in a general plan, if another might suit the data better.
    pub tailor: Option<Box<Tailor>>,
}

#[expect(clippy::large_enum_variant, reason = "a plan has only one")]
pub enum Root {
    Query(Node),
    Declare(Node, Vec<ResultColumn>),
    Write(Write),
    Load(Rc<Load>),
    Explain(Box<Root>),
    /// Run straight from its statement.
    Utility,
}

/// The statement's general plan.
pub fn plan(statement: BoundStatement, catalog: &Rc<Catalog>) -> Planned<Plan> {
    let pattern = Tailor::pattern(&statement);
    let (mut plan, facts) = plan_with(statement, catalog, Facts::default(), false)?;
    plan.tailor = pattern.and_then(|it| Tailor::new(it, &plan, &facts));
    Ok(plan)
}

fn plan_with(
    mut statement: BoundStatement,
    catalog: &Rc<Catalog>,
    facts: Facts,
    may_spread: bool,
) -> Planned<(Plan, Facts)> {
    let uses = Uses::of(&mut statement.work, &mut statement.nested);
    let takes_explicit_locks =
        explicit_locks::are_taken(&mut statement.work, &mut statement.nested);
    let reads_definitions = explicit_locks::reads_definitions(&mut statement);
    let reentry = Reentry::of_queries(&mut statement.work, &mut statement.nested, catalog);
    let (picks, lone_call) = match &statement.work {
        Work::Select(query) if reentry.happens => (None, blind::lone_call(query)),
        Work::Select(query) => (Picks::of(query, &statement.nested), None),
        _ => (None, None),
    };
    let (mut planner, role) = (
        planner_for(&mut statement, catalog, uses),
        statement.replication_role,
    );
    (planner.facts, planner.may_spread) = (facts, may_spread);
    planner.plan_context.reentry.add(reentry);
    let foreseen = reentry.with_writes(&statement.work, &statement.nested, catalog, role);
    planner.steps_common_writes = foreseen.is_between_rows;
    let is_first_row = statement.gives_first_row && planner.orders_all_limits;
    planner.plan_nested(statement.nested)?;
    let root = match statement.work {
        Work::Select(query) if is_first_row => Root::Query(planner.first_row(&query)?),
        Work::Select(query) => Root::Query(planner.query(&query)?),
        Work::Declare(query, columns) => Root::Declare(planner.query(&query)?, columns),
        Work::Write(write) => Root::Write(planner.write(write, false)?),
        Work::Load(load) => Root::Load(Load::new(load, &mut planner).into()),
        Work::Utility => Root::Utility,
    };
    planner.plan_context.reentry.add(foreseen);
    let (facts, mut plan_context) = (std::mem::take(&mut planner.facts), planner.finish()?);
    plan_context.takes_explicit_locks = takes_explicit_locks;
    plan_context.reads_definitions = reads_definitions;
    interplay::survey(&root, &mut plan_context);
    plan_context.basis = Basis::of(&root, &plan_context);
    let written = written_by(&root, &plan_context);
    (written.iter()).try_for_each(|it| binder::indexed::check_upkeep(it, catalog))?;
    note_definitions_read(&mut plan_context, statement.permit.needs(), &written);
    let named = statement.permit.needs().objects();
    let used = BTreeSet::from_iter(named.chain(written.iter().map(|table| table.oid)));
    let mut plan = Plan {
        description: Rc::new(statement.description),
        written,
        used: used.into_iter().collect(),
        meets_a_gate: false,
        is_blind: blind::is_blind_statement(&root, &plan_context),
        early: Early::of(&root, &plan_context),
        picks,
        lone_call,
        root,
        plan_context: Rc::new(plan_context),
        permit: statement.permit,
        input_checks: statement.input_checks,
        template: None,
        batchable: None,
        fitness: Fitness::default(),
        subjects_fitness: None,
        tailor: None,
    };
    plan.judge_routes(statement.is_explained);
    Ok((plan, facts))
}

/// Notes the lists of labels and of columns that a plan holds, which a later definition could lengthen.
fn note_definitions_read(
    plan_context: &mut PlanContext,
    needs: &catalog::Needs,
    written: &[Rc<Table>],
) {
    // A table that it uses and does not read stands for the type of its rows.
    let is_a_type = |table: &Table| {
        let is_own = |id| id == table.id || table.indexes.iter().any(|it| it.id == id);
        table.partition.is_none() && !plan_context.stores().any(is_own)
    };
    let is_listed = |oid: &catalog::Oid| {
        (plan_context.catalog.table(*oid)).is_some_and(|it| needs.lists_columns || is_a_type(it))
            && !oid.is_temporary()
            && written.iter().all(|it| it.oid != *oid)
    };
    plan_context.listed_tables = needs.objects().filter(is_listed).collect();
    plan_context.labels = needs.labels.clone();
}

impl Plan {
    /// The gates that migrations have closed, in its catalog, on what it writes or uses.
    pub fn gates(&self) -> impl Iterator<Item = catalog::Gate> {
        let written = self.written.iter().map(|table| table.oid);
        let gates = written.chain(self.used.iter().map(|oid| oid.of_readers_gate()));
        gates.filter_map(|oid| self.plan_context.catalog.gate(oid))
    }

    /// Fills in what follows from the rest of it. An EXPLAIN takes none of its subject's shortcuts.
    fn judge_routes(&mut self, is_explained: bool) {
        self.meets_a_gate = self.gates().count() > 0;
        self.template = Template::of(self);
        self.batchable = Batchable::of(self).filter(|_| !is_explained);
        self.fitness = Fitness::of(self);
        if is_explained {
            let subject = std::mem::replace(&mut self.root, Root::Utility);
            self.root = Root::Explain(subject.into());
            self.subjects_fitness = Some(self.fitness.into());
            (self.is_blind, self.early, self.template) = (false, Early::No, None);
            self.fitness = Fitness::of(self);
        }
    }
}

fn planner_for(statement: &mut BoundStatement, catalog: &Rc<Catalog>, uses: Uses) -> Planner {
    let slots = statement.description.parameters.len()..statement.slots;
    let mut planner = Planner::new(catalog, slots, uses);
    planner.plan_context.timing = Timing::of(statement, catalog);
    planner.is_in_routine = statement.is_in_routine;
    planner.orders_all_limits = statement.is_in_routine && only_reads(statement);
    planner.replication_role = statement.replication_role;
    planner.unsuited_indexes = std::mem::take(&mut statement.unsuited_indexes);
    planner
}

/// Whether it is a query that has no effects, so that nobody can tell how many rows it looks at.
fn only_reads(statement: &mut BoundStatement) -> bool {
    let BoundStatement { work, nested, .. } = statement;
    let is_query = |it: &binder::algebra::CommonTable| {
        matches!(it.body, binder::algebra::CommonTableBody::Query(_))
    };
    let is_volatile = |operation| matches!(operation, types::Operation::Service(it) if it.volatility() == types::Volatility::Volatile);
    matches!(work, Work::Select(_))
        && nested.common_tables.iter().all(is_query)
        && !work.has_any(nested, |it| matches!(it, Relation::Lock(_)), is_volatile)
}

fn written_by(root: &Root, plan_context: &PlanContext) -> Vec<Rc<Table>> {
    let mut tables = match root {
        Root::Write(write) => write.reach(&plan_context.catalog),
        Root::Load(load) => load.write.reach(&plan_context.catalog),
        Root::Query(_) | Root::Declare(..) | Root::Explain(_) | Root::Utility => Vec::new(),
    };
    for table in &plan_context.common_tables {
        if let CommonBody::Write(write) = &table.body {
            tables.extend(write.reach(&plan_context.catalog));
        }
    }
    tables.extend_from_slice(&plan_context.locked);
    tables.sort_by_key(|table| table.oid);
    tables.dedup_by_key(|table| table.oid);
    tables
}

/// The plan of a query that has no parameters and no subqueries.
pub fn lone_query(query: &Relation, catalog: &Rc<Catalog>) -> Planned<(Node, PlanContext)> {
    let mut planner = Planner::new(catalog, 0..0, Uses::default());
    Ok((planner.query(query)?, planner.finish()?))
}

/// Likewise, of a write.
pub fn lone_write(write: binder::Write, catalog: &Rc<Catalog>) -> Planned<(Write, PlanContext)> {
    let mut planner = Planner::new(catalog, 0..0, Uses::default());
    let (write, mut plan_context) = (planner.write(write, false)?, planner.finish()?);
    plan_context.basis = Basis::of_write(&write, &plan_context);
    Ok((write, plan_context))
}
