//! Reading a table through an inverted index, which narrows the rows to check and settles nothing.

use catalog::Index;
use types::terms::{Class, Test};
use types::{Comparison, Expr, Locale, Operation, Type};

use super::estimate::{Estimate, TABLE_ROWS};
use super::index::{implied, matched};
use super::scan::{Store, Task};
use super::{Built, Demand};
use crate::access::KeyColumn;
use crate::expr::{all_of, compare, conjuncts, fill_slots, renumber};
use crate::node::{Choice, Inverted, TermSearch};
use crate::planner::Planner;

/// A search is taken to cost a little more than one by an equality in an ordered index.
const SURCHARGE_FOR_A_ROW: f64 = 1.0;

impl Planner {
    /// The way through the inverted index at `place`, if it has one that is cheaper than `best`.
    pub(super) fn or_by_inverted_index(
        &mut self,
        task: &Task<'_>,
        place: usize,
        best: Built,
    ) -> Built {
        let Some((searches, provisos)) = searches(task, &task.scan.table.indexes[place]) else {
            return best;
        };
        let (slot, demand) = (self.new_slot(None), &task.demand);
        let keys = self.listed_under(task, place, slot);
        let rest = Demand {
            conditions: Vec::new(),
            ..demand.clone()
        };
        let unordered = Demand {
            conditions: demand.conditions.clone(),
            ..Demand::of_columns(rest.columns_read())
        };
        let fetch = self.fetch(task, keys, unordered.clone());
        let estimate = fetch.estimate.costing(SURCHARGE_FOR_A_ROW);
        let estimate = Estimate {
            startup: estimate.cost / 2.0,
            ..estimate
        };
        let sorted = self.meet(
            Built {
                estimate,
                ..fetch.clone()
            },
            rest.clone(),
        );
        if sorted.estimate.price(&demand.need) >= best.estimate.price(&demand.need)
            && (task.rows.is_some() || best.estimate.cost < TABLE_ROWS)
        {
            return best;
        }
        // `best` may have dropped the columns that the rows are yet to be sorted by.
        let otherwise = match fetch.layout.iter().all(|it| best.layout.contains(it)) {
            true => best.clone(),
            false => self.read(
                task,
                &task.store(),
                Demand {
                    columns: unordered.columns,
                    ..demand.clone()
                },
            ),
        };
        let otherwise = self.arrange(otherwise, &fetch.layout).node;
        let inverted = Inverted {
            searches,
            fetch: fetch.node,
            slot,
            otherwise: otherwise.clone(),
        };
        let mut built = self.built(inverted, fetch.layout.clone(), estimate);
        // Only this tests the guards that call something.
        if !provisos.is_empty() || !task.guards.iter().all(Expr::is_pure) {
            let proviso = all_of(provisos).unwrap_or(Expr::Constant(true.into()));
            let choice = Choice {
                guard: all_of(task.guards.clone()),
                ..task.choice(proviso, built.node, otherwise)
            };
            built = self.built(choice, fetch.layout, estimate);
        }
        self.meet(built, rest)
    }

    /// The keys of the rows that have the term in `slot`.
    fn listed_under(&mut self, task: &Task<'_>, place: usize, slot: usize) -> Built {
        let (table, term) = (&task.scan.table, self.new_column());
        let mut key = vec![KeyColumn {
            id: term,
            ty: Type::BigInt,
            is_not_null: true,
        }];
        key.extend(KeyColumn::of_table(table, task.scan.first));
        let store = Store {
            id: table.indexes[place].id,
            index: Some(place),
            layout: key.iter().map(|it| it.id).collect(),
            naming: key.len(),
            key,
            declared: 1,
            placed_by: 0,
            entries: TABLE_ROWS,
        };
        let demand = Demand {
            conditions: vec![compare(
                Expr::Column(term),
                Comparison::Equal,
                Expr::Parameter(slot),
            )],
            ..Demand::of_columns(task.scan.key().into_iter().collect())
        };
        // Statistics say nothing of terms. Lists are read side by side, so they must call nothing:
        // one would see the role and the settings of another's routine, or drop it half done.
        self.read(
            &Task {
                rows: None,
                hoisted: Vec::new(),
                guards: Vec::from_iter(task.guards.iter().filter(|it| it.is_pure()).cloned()),
                ..task.clone()
            },
            &store,
            demand,
        )
    }
}

/// What the task's conditions ask of an index, if anything, and the provisos on which it may be asked.
fn searches(task: &Task<'_>, index: &Index) -> Option<(Vec<TermSearch>, Vec<Expr>)> {
    let named = |expr: &Expr| renumber(&expr.unmarked(), |position| task.scan.first + position);
    let (mut conditions, mut provisos, mut searches) =
        (task.demand.conditions.clone(), Vec::new(), Vec::new());
    for part in index.predicate.iter().flat_map(conjuncts) {
        provisos.extend(implied(&named(part), &mut conditions)?);
    }
    for (place, key) in index.keys.iter().enumerate() {
        let (stored, class) = (named(&key.value), key.term_class());
        for (subject, test, operands) in conditions.iter().filter_map(|it| reading(it, class)) {
            if !operands.iter().any(|it| it.reads_columns())
                && let Some(needed) = matched(&stored, subject)
            {
                let operands = operands
                    .iter()
                    .map(|it| fill_slots(it, &task.hoisted))
                    .collect();
                searches.push(TermSearch {
                    place,
                    class,
                    test,
                    operands,
                });
                provisos.extend(needed);
            }
        }
    }
    (!searches.is_empty() && provisos.iter().all(Expr::is_pure)).then_some((searches, provisos))
}

/// A condition as a test of its one operand that reads columns, and its other operands.
fn reading(condition: &Expr, class: Class) -> Option<(&Expr, Test, Vec<&Expr>)> {
    let Expr::Apply(operation, operands) = condition else {
        return None;
    };
    let side = operands.iter().position(Expr::reads_columns)?;
    let test = match (*operation, side) {
        (Operation::Compare(Comparison::Equal), _) => Test::Equals,
        (Operation::Any(types::Test::Compare(Comparison::Equal)), 1) => Test::HasElement,
        (Operation::Function(function, _), _) => match (function.name(), side) {
            ("@>", 0) | ("<@", 1) => Test::Contains,
            ("<@", 0) | ("@>", 1) => Test::IsContained,
            ("&&", _) => Test::Overlaps,
            ("@@", _) => Test::Matches,
            ("?", 0) => Test::HasKey,
            ("?|", 0) => Test::HasAnyKey,
            ("?&", 0) => Test::HasAllKeys,
            ("~~" | "~~*", 0) => Test::IsLike,
            // The index has the trigrams of that locale.
            ("%", 0 | 1) | ("<%", 1) | ("%>", 0)
                if function.declaration().locale == Some(Locale::Utf8) =>
            {
                Test::IsSimilar
            }
            _ => return None,
        },
        _ => return None,
    };
    let mut others = Vec::from_iter(operands);
    let subject = others.remove(side);
    class.serves(test).then_some((subject, test, others))
}
