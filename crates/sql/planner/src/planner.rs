//! What is shared while one statement is planned: its slots, subqueries and common tables.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use base::{HashMap, HashSet, TableId};
use binder::algebra::{self, CommonTableBody, Nested, Relation, SubqueryKind};
use catalog::{Catalog, Table};
use types::{Expr, Operation, Service, SqlError, SqlState, Volatility};

use crate::build::{Demand, Estimate, Need};
use crate::expr::{Id, has_effects};
use crate::hidden_calls::may_call_volatile;
use crate::statistics::Facts;
use crate::tree::{Repetition, Shaped, Tree};
use crate::{Basis, Binding, Node, Operator, Planned, Uses, Write};

/// How deep a query may be, as a tree to plan and as streams that pull from each other.
const MAX_DEPTH: usize = 300;
/// How many of the latest slots are searched for one that already holds a value.
const MAX_SLOTS_SEARCHED: usize = 64;

/// What a plan's nodes refer to.
pub struct PlanContext {
    /// That from which it was made.
    pub catalog: Rc<Catalog>,
    pub subqueries: Vec<Subquery>,
    pub common_tables: Vec<CommonTable>,
    /// The tables and indexes that it may read.
    pub read: Vec<TableId>,
    /// The partitioned tables that it reads, even if it passes over all of their partitions.
    pub partitioned: Vec<(catalog::Oid, crate::Purpose)>,
    /// The tables whose rows it may lock, other than to write them.
    pub locked: Vec<Rc<Table>>,
    /// Those of its writes.
    pub targets: Vec<TableId>,
    /// Whether it locks or changes rows that are there already, rather than only adding some.
    pub takes_rows: bool,
    /// Whether it has a locking clause without SKIP LOCKED.
    pub waits_for_rows: bool,
    pub basis: Basis,
    /// Whether any part of it has `ON CONFLICT`.
    pub upserts: bool,
    /// Whether each row must pass all the steps that have effects before the next one starts.
    pub goes_row_by_row: bool,
    /// Whether it may change a setting by which its own rows are shown.
    pub may_restyle: bool,
    pub reentry: crate::Reentry,
    pub timing: crate::Timing,
    /// Whether it has a locking clause, or calls for an advisory lock.
    pub takes_explicit_locks: bool,
    /// Whether it reads the system catalogs, and so may tell of any definition.
    pub reads_definitions: bool,
    pub labels: catalog::LabelUse,
    /// The permanent tables whose new columns it would show, by a `*` or a whole row. Those that it writes or locks
    /// are left out, since its commit checks them.
    pub listed_tables: Vec<catalog::Oid>,
}

/// As [in the algebra](algebra::Subquery).
pub struct Subquery {
    pub kind: SubqueryKind,
    pub slots: Vec<usize>,
    pub outer_slots: Vec<usize>,
    pub node: Node,
}

/// As [in the algebra](algebra::CommonTable).
pub struct CommonTable {
    pub name: String,
    pub slots: Vec<usize>,
    pub body: CommonBody,
}

pub enum CommonBody {
    Query(Node),
    Write(Box<Write>),
}

pub struct Planner {
    pub(crate) plan_context: PlanContext,
    pub(crate) uses: Uses,
    pub(crate) facts: Facts,
    /// Whether joins, and whatever follows them, may run at the shards or on other threads.
    pub(crate) may_spread: bool,
    /// Whether routines could tell how far a write in WITH has run ahead of its readers.
    pub(crate) steps_common_writes: bool,
    /// See [`binder::BoundStatement::is_in_routine`].
    pub(crate) is_in_routine: bool,
    /// Whether it is a routine's query that only reads. Each call must then choose the same rows, even with no `ORDER BY`.
    pub(crate) orders_all_limits: bool,
    pub(crate) replication_role: catalog::ReplicationRole,
    /// That of every part of the statement, at the least.
    pub(crate) least_repetition: Repetition,
    /// One of the columns of each scan whose rows are locked or changed.
    pub(crate) locked_scans: BTreeSet<Id>,
    /// See [`binder::BoundStatement::unsuited_indexes`].
    pub(crate) unsuited_indexes: BTreeSet<catalog::Oid>,
    subqueries: Rc<[algebra::Subquery]>,
    common_estimates: Vec<Estimate>,
    /// How many parameters are the same throughout the statement, as the slots after them are not.
    pub(crate) clients_parameters: usize,
    /// The first that the binder has not allotted.
    first_slot: usize,
    /// What each slot that the planner has allotted is for.
    slots: Vec<Option<Expr>>,
    working_slots: HashMap<usize, usize>,
    columns: usize,
    depth: usize,
    /// How many alternatives have been weighed.
    pub(crate) effort: usize,
}

impl Planner {
    /// For a statement to which the binder has allotted these `slots`.
    pub fn new(catalog: &Rc<Catalog>, slots: Range<usize>, uses: Uses) -> Self {
        Self {
            facts: Facts::default(),
            may_spread: false,
            steps_common_writes: false,
            is_in_routine: false,
            orders_all_limits: false,
            replication_role: catalog::ReplicationRole::Origin,
            least_repetition: Repetition::Never,
            plan_context: PlanContext::new(catalog),
            uses,
            locked_scans: BTreeSet::new(),
            unsuited_indexes: BTreeSet::new(),
            subqueries: Rc::default(),
            common_estimates: Vec::new(),
            clients_parameters: slots.start,
            first_slot: slots.end,
            slots: Vec::new(),
            working_slots: HashMap::default(),
            columns: 0,
            depth: 0,
            effort: 0,
        }
    }

    pub(crate) fn plan_nested(&mut self, mut nested: Nested) -> Planned<()> {
        contain_effects(&mut nested);
        self.plan_context
            .timing
            .mark_subqueries(&mut nested, self.catalog());
        self.subqueries = nested.subqueries.into();
        if nested.repeats_a_choice {
            self.least_repetition = Repetition::Copied;
        }
        for (index, table) in nested.common_tables.into_iter().enumerate() {
            self.plan_common_table(table, nested.chosen_from.contains(&index))?;
        }
        self.subqueries()
            .iter()
            .try_for_each(|it| self.plan_subquery(it))
    }

    pub fn catalog(&self) -> &Rc<Catalog> {
        &self.plan_context.catalog
    }

    /// A node that gives the relation's rows.
    pub fn query(&mut self, relation: &Relation) -> Planned<Node> {
        let shaped = self.lower(relation)?;
        self.node_for(shaped)
    }

    /// A node that gives the relation's rows to a routine that takes only the first, which is the same at each call.
    pub(crate) fn first_row(&mut self, relation: &Relation) -> Planned<Node> {
        let shaped = self.lower(relation)?;
        let shaped = self.with_first_row_fixed(shaped);
        let node = self.first_rows(&shaped).node;
        self.plan_context.check_depth(&node)?;
        Ok(node)
    }

    /// A node that gives the relation's rows, whose first column is of the rows that a write is to change.
    pub(crate) fn rows_to_change(&mut self, relation: &Relation) -> Planned<Node> {
        let shaped = self.lower(relation)?;
        self.locked_scans.insert(shaped.columns[0]);
        self.node_for(shaped)
    }

    fn node_for(&mut self, shaped: Shaped) -> Planned<Node> {
        let repetition = match self.is_in_routine {
            true => Repetition::Elsewhere,
            false => Repetition::Never,
        };
        let shaped = self.with_ties_broken(shaped, repetition);
        let node = self.whole(&shaped).node;
        self.plan_context.check_depth(&node)?;
        Ok(node)
    }

    pub fn finish(self) -> Planned<PlanContext> {
        for subquery in &self.plan_context.subqueries {
            self.plan_context.check_depth(&subquery.node)?;
        }
        Ok(self.plan_context)
    }

    fn plan_common_table(
        &mut self,
        table: algebra::CommonTable,
        is_chosen_from: bool,
    ) -> Planned<()> {
        let (body, estimate) = match table.body {
            CommonTableBody::Query(relation) => {
                let shaped = self.lower(&relation)?;
                let mut shaped = self.with_ties_broken(shaped, Repetition::given(&table.slots));
                if is_chosen_from || !table.slots.is_empty() {
                    // Its readers cannot sort by its tables' keys, and may choose by its order.
                    self.fix_order(&mut shaped.tree, &[]);
                }
                let built = self.whole(&shaped);
                (CommonBody::Query(built.node), built.estimate)
            }
            CommonTableBody::Write(it) => {
                let write = self.write(*it, self.steps_common_writes)?;
                (CommonBody::Write(write.into()), Estimate::FEW)
            }
        };
        self.common_estimates.push(estimate);
        let (name, slots) = (table.name, table.slots);
        (self.plan_context.common_tables).push(CommonTable { name, slots, body });
        Ok(())
    }

    fn plan_subquery(&mut self, subquery: &algebra::Subquery) -> Planned<()> {
        let mut shaped = self.lower(&subquery.relation)?;
        if subquery.kind == SubqueryKind::Exists
            && let Tree::Limit(limit) = Rc::make_mut(&mut shaped.tree)
        {
            limit.shows_rows = false;
        }
        let shaped = self.with_ties_broken(shaped, Repetition::given(&subquery.slots));
        let one = || Demand {
            need: Need::one(),
            ..Demand::default()
        };
        let built = match subquery.kind {
            SubqueryKind::Exists => self.build(&shaped.tree, one()),
            SubqueryKind::In => self.whole_with_fewer_repeats(&shaped),
            _ => self.whole(&shaped),
        };
        self.plan_context.subqueries.push(Subquery {
            kind: subquery.kind.clone(),
            slots: subquery.slots.clone(),
            outer_slots: subquery.outer_slots.clone(),
            node: built.node,
        });
        Ok(())
    }

    /// Replaces with slots the parts of `expr` that only a coordinator can answer and that are the
    /// same for every row, and adds to `bindings` what is to fill those.
    pub fn hoist(&mut self, expr: &mut Expr, bindings: &mut Vec<Binding>) {
        if !self.is_timed(expr) {
            self.hoist_for_search(expr, bindings);
        }
    }

    /// The same, even if it [is timed](Self::is_timed). PostgreSQL too works out once what an index is searched for.
    pub(crate) fn hoist_for_search(&mut self, expr: &mut Expr, bindings: &mut Vec<Binding>) {
        self.hoist_if(expr, bindings, |_| true);
    }

    /// The same, for an expression that might never have been evaluated.
    pub(crate) fn hoist_safely(&mut self, expr: &mut Expr, bindings: &mut Vec<Binding>) {
        if !self.is_timed(expr) {
            self.hoist_if(expr, bindings, cannot_fail);
        }
    }

    fn hoist_if(&mut self, expr: &mut Expr, bindings: &mut Vec<Binding>, may: fn(&Expr) -> bool) {
        if expr.is_pure() {
            return;
        }
        if may(expr) && !expr.reads_columns() && !self.is_volatile(expr) {
            return *expr = self.bind(expr, bindings);
        }
        let Expr::Apply(operation, operands) = expr else {
            return;
        };
        // What might never have been evaluated is hoisted only if it cannot fail.
        let is_lazy = matches!(
            operation,
            Operation::Case | Operation::Switch | Operation::Coalesce
        );
        for (place, operand) in operands.iter_mut().enumerate() {
            let may = if is_lazy && place > 0 {
                cannot_fail
            } else {
                may
            };
            self.hoist_if(operand, bindings, may);
        }
    }

    /// The slot that is to hold `value`, having added that to `bindings`.
    pub(crate) fn bind(&mut self, value: &Expr, bindings: &mut Vec<Binding>) -> Expr {
        let mut latest = self.slots.iter().enumerate().rev().take(MAX_SLOTS_SEARCHED);
        let known = latest.find(|(_, it)| it.as_ref() == Some(value));
        let slot = match known {
            Some((place, _)) => self.first_slot + place,
            None => self.new_slot(Some(value.clone())),
        };
        if is_unbound(slot, bindings) {
            bindings.push((slot, value.clone()));
        }
        Expr::Parameter(slot)
    }

    pub(crate) fn new_slot(&mut self, value: Option<Expr>) -> usize {
        let slot = self.first_slot + self.slots.len();
        value.iter().for_each(|it| self.facts.define_slot(slot, it));
        self.slots.push(value);
        slot
    }

    pub(crate) fn working_slot(&mut self, recursive: usize) -> usize {
        let known = self.working_slots.get(&recursive).copied();
        let slot = known.unwrap_or_else(|| self.new_slot(None));
        self.working_slots.insert(recursive, slot);
        slot
    }

    /// Whether it matters how often, and for which rows, the expression is evaluated.
    pub fn is_volatile(&self, expr: &Expr) -> bool {
        expr.contains(&|operation| match operation {
            Operation::Service(service) => service.volatility() == Volatility::Volatile,
            Operation::Subquery(index) => {
                let subquery = &self.subqueries[index];
                subquery.has_effects && !subquery.slots.is_empty()
            }
            _ => false,
        })
    }

    /// Whether the expression must be evaluated in its row's turn, though it may not be volatile. See [`crate::Timing`].
    pub(crate) fn is_timed(&self, expr: &Expr) -> bool {
        self.plan_context.timing.applies_to(expr, self.catalog())
    }

    /// Whether the expression must be evaluated even if nothing reads its value.
    pub(crate) fn must_run(&self, expr: &Expr) -> bool {
        expr.contains(&|operation| match operation {
            Operation::Subquery(index) => self.subqueries[index].has_effects,
            other => has_effects(other),
        })
    }

    pub(crate) fn new_column(&mut self) -> Id {
        self.new_columns(1).0
    }

    /// The first of them, and all of them.
    pub(crate) fn new_columns(&mut self, count: usize) -> (Id, Vec<Id>) {
        let first = self.columns;
        self.columns += count;
        (first, (first..self.columns).collect())
    }

    pub(crate) fn subqueries(&self) -> Rc<[algebra::Subquery]> {
        self.subqueries.clone()
    }

    pub(crate) fn common_estimate(&self, index: usize) -> Estimate {
        (self.common_estimates.get(index).copied()).unwrap_or(Estimate::FEW)
    }

    pub(crate) fn descend<T>(&mut self, work: impl FnOnce(&mut Self) -> Planned<T>) -> Planned<T> {
        if self.depth == MAX_DEPTH {
            return Err(too_deep());
        }
        self.depth += 1;
        let result = work(self);
        self.depth -= 1;
        result
    }
}

fn cannot_fail(expr: &Expr) -> bool {
    matches!(expr, Expr::Apply(Operation::Service(_), all) if all.is_empty())
}

fn is_unbound(slot: usize, bindings: &[Binding]) -> bool {
    !(bindings.iter().rev().take(MAX_SLOTS_SEARCHED)).any(|(it, _)| *it == slot)
}

/// A subquery that has effects and is not correlated is to run just once, wherever its calls are
/// moved or copied, so it is made a common table.
fn contain_effects(nested: &mut Nested) {
    for subquery in &mut nested.subqueries {
        if subquery.has_effects && subquery.slots.is_empty() {
            let reading = Relation::CommonTable {
                index: nested.common_tables.len(),
                arguments: Vec::new(),
                width: subquery.relation.width(),
            };
            nested.common_tables.push(algebra::CommonTable {
                name: "subquery".to_owned(),
                body: CommonTableBody::Query(std::mem::replace(&mut subquery.relation, reading)),
                slots: Vec::new(),
            });
        }
    }
}

impl PlanContext {
    /// The tables and indexes that it reads, locks or writes, and the partitioned tables that it reads through.
    pub fn stores(&self) -> impl Iterator<Item = TableId> {
        let partitioned = self
            .partitioned
            .iter()
            .filter_map(|it| self.catalog.table(it.0));
        let tables = self.locked.iter().chain(partitioned).map(|it| it.id);
        tables.chain(self.read.iter().chain(&self.targets).copied())
    }

    /// That of a statement with nothing in it yet.
    pub fn new(catalog: &Rc<Catalog>) -> Self {
        Self {
            catalog: catalog.clone(),
            subqueries: Vec::new(),
            common_tables: Vec::new(),
            read: Vec::new(),
            locked: Vec::new(),
            targets: Vec::new(),
            takes_rows: false,
            waits_for_rows: false,
            basis: Basis::NamedKeys,
            upserts: false,
            partitioned: Vec::new(),
            goes_row_by_row: false,
            may_restyle: false,
            reentry: crate::Reentry::default(),
            timing: crate::Timing::default(),
            takes_explicit_locks: false,
            reads_definitions: false,
            labels: catalog::LabelUse::default(),
            listed_tables: Vec::new(),
        }
    }

    /// Whether any of its common tables is a write.
    pub fn has_writes(&self) -> bool {
        (self.common_tables.iter()).any(|it| matches!(it.body, CommonBody::Write(_)))
    }

    /// Those that these expressions call, of the subqueries planned so far.
    pub fn subqueries_in(&self, mut exprs: Vec<&Expr>) -> Vec<&Subquery> {
        let mut subqueries = Vec::new();
        while let Some(expr) = exprs.pop() {
            if let Expr::Apply(Operation::Subquery(index), _) = expr {
                subqueries.extend(self.subqueries.get(*index));
            }
            exprs.extend(expr.operands());
        }
        subqueries.reverse();
        subqueries
    }

    /// Whether any of its subqueries or common tables has effects.
    pub fn nests_effects(&self) -> bool {
        self.subqueries.iter().any(|it| it.node.has_effects)
            || (self.common_tables.iter())
                .any(|it| !matches!(&it.body, CommonBody::Query(node) if !node.has_effects))
    }

    /// Whether running `root` may call a volatile function, at any depth.
    pub fn calls_volatile(&self, root: &Node) -> bool {
        let is_volatile = |operation: Operation| match operation {
            Operation::Service(Service::Routine(call)) => {
                may_call_volatile(catalog::Oid(call.oid), &self.catalog)
            }
            Operation::Service(service) => service.volatility() == Volatility::Volatile,
            _ => false,
        };
        self.runs_any(root, |operator| {
            (operator.exprs().iter()).any(|expr| expr.contains(&is_volatile))
        })
    }

    /// Whether running `root` may lock rows, at any depth.
    pub fn locks_rows(&self, root: &Node) -> bool {
        self.runs_any(root, Operator::locks)
    }

    /// Whether running `root` may run a recursive query, which need have no end.
    pub fn recurses(&self, root: &Node) -> bool {
        self.runs_any(root, |it| matches!(it, Operator::Recursive(_)))
    }

    fn runs_any(&self, root: &Node, test: impl Fn(&Operator) -> bool) -> bool {
        let (mut seen, mut unseen) = (HashSet::default(), vec![root]);
        while let Some(node) = unseen.pop() {
            if !seen.insert(node.identity()) {
                continue;
            }
            if test(&node.operator) {
                return true;
            }
            unseen.extend(node.operator.inputs());
            unseen.extend(self.nested_in(&node.operator));
        }
        false
    }

    /// The subqueries and the common table that a node itself runs.
    fn nested_in(&self, operator: &Operator) -> Vec<&Node> {
        let subqueries = self.subqueries_in(operator.exprs()).into_iter();
        let mut nested: Vec<_> = subqueries.map(|it| &it.node).collect();
        if let Operator::CommonRows(rows) = operator
            && let Some(CommonBody::Query(node)) =
                self.common_tables.get(rows.index).map(|it| &it.body)
        {
            nested.push(node);
        }
        nested
    }

    fn check_depth(&self, root: &Node) -> Planned<()> {
        let (mut deepest, mut unseen) = (HashMap::default(), vec![(root, 1)]);
        while let Some((node, depth)) = unseen.pop() {
            if depth > MAX_DEPTH {
                return Err(too_deep());
            }
            let known = deepest.entry(node.identity()).or_insert(0);
            if std::mem::replace(known, depth.max(*known)) < depth {
                (node.operator.shipped().into_iter()).try_for_each(Expr::check_depth)?;
                let below =
                    (node.operator.inputs().into_iter()).chain(self.nested_in(&node.operator));
                unseen.extend(below.map(|node| (node, depth + 1)));
            }
        }
        Ok(())
    }
}

fn too_deep() -> SqlError {
    SqlError::new(
        SqlState::STATEMENT_TOO_COMPLEX,
        "stack depth limit exceeded",
    )
    .with_detail(format!(
        "A query may be {MAX_DEPTH} operators deep, with its views, subqueries and WITH queries."
    ))
}
