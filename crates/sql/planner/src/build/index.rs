//! Reading a table through a secondary index.
//!
//! A plan serves whatever its parameters are, and literals become parameters too. So where an index
//! has a constant, in its predicate or its expressions, the query may have a parameter. The index is
//! then used on the *proviso* that the values agree, which is checked each time that the plan runs.

use catalog::{Index, IndexKey};
use types::{Comparison, Expr, Operation, Value};

use super::Built;
use super::estimate::TABLE_ROWS;
use super::scan::{Store, Task};
use crate::Planner;
use crate::access::KeyColumn;
use crate::expr::{
    Id, compare, comparison, conjuncts, disjuncts, fixed_column, not_null_subject, reads_only,
    rejects_nulls, renumber, rewrite, substitute,
};

/// How many of its table's rows a partial index is taken to hold.
const PARTIAL_SHARE: f64 = 0.02;

impl Planner {
    /// The way through this index, and the provisos on which it gives the right rows.
    pub(super) fn by_index(&mut self, task: &Task<'_>, place: usize) -> Option<(Built, Vec<Expr>)> {
        let (index, first) = (&task.scan.table.indexes[place], task.scan.first);
        let named = |expr: &Expr| renumber(&expr.unmarked(), |position| first + position);
        let (mut demand, mut provisos) = (task.demand.clone(), Vec::new());
        demand.conditions.extend(task.calling.iter().cloned());
        for part in index.predicate.iter().flat_map(conjuncts) {
            provisos.extend(implied(&named(part), &mut demand.conditions)?);
        }
        let mut store = self.entries(task, index, place);
        if let Some(rows) = task.rows {
            store.entries = rows
                * self
                    .facts
                    .share(&Vec::from_iter(index.predicate.iter().map(named)));
        }
        let computed =
            (index.keys.iter().zip(&store.layout)).filter(|(key, _)| key.column().is_none());
        let computed: Vec<_> = computed.map(|(key, &id)| (id, named(&key.value))).collect();
        computed
            .iter()
            .for_each(|(id, it)| self.facts.define_column(*id, it));
        let all_provisos = std::cell::RefCell::new(provisos);
        let (mut below, mut rest) = demand.split(|expr| {
            let mut provisos = Vec::new();
            let expr = in_terms_of(&computed, expr, &mut provisos);
            (expr.is_pure() && reads_only(&expr, &|id| store.layout.contains(&id))).then(|| {
                all_provisos.borrow_mut().extend(provisos);
                expr
            })
        });
        rest.conditions.retain(Expr::is_pure);
        let is_enough = below.columns.iter().all(|id| store.layout.contains(id));
        let built = if is_enough {
            let built = self.read(task, &store, below);
            self.meet(built, rest)
        } else {
            below.columns = task.scan.key().into_iter().collect();
            let keys = self.read(task, &store, below);
            self.fetch(task, keys, rest)
        };
        Some((built, all_provisos.into_inner()))
    }

    fn entries(&mut self, task: &Task<'_>, index: &Index, place: usize) -> Store {
        let (table, first) = (&task.scan.table, task.scan.first);
        let column = |key: &IndexKey| KeyColumn {
            id: (key.column()).map_or_else(|| self.new_column(), |position| first + position),
            ty: key.ty,
            is_not_null: key.column().is_some_and(|it| table.columns[it].is_not_null),
        };
        let mut key: Vec<_> = index.keys.iter().map(column).collect();
        key.extend(KeyColumn::of_table(table, first));
        Store {
            id: index.id,
            placed_by: index.placed_by,
            index: Some(place),
            layout: key.iter().map(|it| it.id).collect(),
            naming: if index.is_unique() {
                index.keys.len()
            } else {
                key.len()
            },
            key,
            declared: index.keys.len(),
            entries: TABLE_ROWS * index.predicate.as_ref().map_or(1.0, |_| PARTIAL_SHARE),
        }
    }
}

/// Has an expression read these computed columns, wherever it computes the same.
fn in_terms_of(computed: &[(Id, Expr)], expr: &Expr, provisos: &mut Vec<Expr>) -> Expr {
    rewrite(expr, &mut |part| {
        let (id, needed) =
            (computed.iter()).find_map(|(id, it)| Some((*id, matched(it, part)?)))?;
        provisos.extend(needed);
        Some(Expr::Column(id))
    })
}

/// The provisos on which what is `asked` is the same as what is `stored`, if it can be.
pub(super) fn matched(stored: &Expr, asked: &Expr) -> Option<Vec<Expr>> {
    let plain = |it: &Expr| it.without_guards().with_plain_casts();
    match (stored, asked) {
        // Other values that are equal may give different results, as do a month and 30 days.
        (Expr::Constant(Value::Text(_) | Value::Integer(_) | Value::Label(_)), _)
            if !asked.reads_columns() && !matches!(asked, Expr::Constant(_)) =>
        {
            Some(vec![compare(
                asked.clone(),
                Comparison::Equal,
                stored.clone(),
            )])
        }
        // A dump repeats the length of a domain inside a cast to it.
        // Guards change no value, and a query leaves them off one that has its domain already.
        (Expr::Apply(a @ types::Operation::Guarded(..), stored), Expr::Apply(b, asked))
            if a == b && plain(&stored[0]) == plain(&asked[0]) =>
        {
            Some(Vec::new())
        }
        (Expr::Apply(a, stored), Expr::Apply(b, asked))
            if a == b && stored.len() == asked.len() =>
        {
            let each = stored.iter().zip(asked).map(|(a, b)| matched(a, b));
            Some(each.collect::<Option<Vec<_>>>()?.concat())
        }
        _ => (stored == asked).then(Vec::new),
    }
}

/// The provisos on which one of the conditions implies `predicate`. One that then says no more than
/// the predicate does is removed.
pub(super) fn implied(predicate: &Expr, conditions: &mut Vec<Expr>) -> Option<Vec<Expr>> {
    let same =
        (conditions.iter().enumerate()).find_map(|(at, it)| Some((at, matched(predicate, it)?)));
    if let Some((place, provisos)) = same {
        conditions.remove(place);
        return Some(provisos);
    }
    conditions.iter().find_map(|it| implies(it, predicate))
}

fn implies(condition: &Expr, predicate: &Expr) -> Option<Vec<Expr>> {
    if let Some(&Expr::Column(column)) = not_null_subject(predicate) {
        return rejects_nulls(condition, &|id| id == column).then(Vec::new);
    }
    if let Some((column, value)) = fixed_column(condition)
        && reads_only(predicate, &|id| id == column)
        && only_compares(predicate)
    {
        return Some(vec![substitute(predicate, |_| Some(value))?]);
    }
    if let (Some((subject, asked, value)), Some((same, stored, limit))) =
        (comparison(condition), comparison(predicate))
        && subject == same
    {
        use Comparison::{Greater, GreaterOrEqual, Less, LessOrEqual};
        let needed = match (asked, stored) {
            (Greater, Greater) => GreaterOrEqual,
            (Less, Less) => LessOrEqual,
            (Greater | GreaterOrEqual, Greater | GreaterOrEqual) => stored,
            (Less | LessOrEqual, Less | LessOrEqual) => stored,
            _ => return None,
        };
        return Some(vec![compare(value.clone(), needed, limit.clone())]);
    }
    disjuncts(predicate)
        .into_iter()
        .find_map(|arm| matched(arm, condition))
}

/// Whether it can neither fail, nor tell apart two values that are equal.
pub(super) fn only_compares(predicate: &Expr) -> bool {
    use Operation::{All, And, Any, Compare, In, IsFalse, IsNull, IsTrue, Not, Or};
    match predicate {
        Expr::Apply(And | Or | Not | In | Compare(_) | IsNull | IsTrue | IsFalse, operands)
        | Expr::Apply(Any(types::Test::Compare(_)) | All(types::Test::Compare(_)), operands) => {
            operands.iter().all(only_compares)
        }
        Expr::Apply(..) => !predicate.reads_columns(),
        _ => true,
    }
}
