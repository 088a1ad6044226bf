//! The keys and the grouping sets of a GROUP BY, and the operators that make its groups.
//!
//! However many sets there are, the input is read once, by one ordinary aggregation.

use types::{Aggregate, Expr, Operation, SqlError, SqlState, Value};

use super::budget::too_complex;
use super::rewrite::columns_of;
use super::sets::expand_sets;
use crate::Bound;
use crate::algebra::{Join, JoinKind, Relation};

/// PostgreSQL's limit.
const MAX_SETS: usize = 4096;

/// Each is a list of positions among the keys.
pub type Sets = Vec<Vec<usize>>;

pub struct Groups {
    pub keys: Vec<Expr>,
    /// A plain GROUP BY has one, with every key.
    pub sets: Sets,
    /// For each key, the output that it is, if grouping sets could tell that from an equal one.
    pub outputs: Vec<Option<usize>>,
}

impl Groups {
    /// All rows in one group.
    pub fn whole() -> Self {
        Self {
            keys: Vec::new(),
            sets: vec![Vec::new()],
            outputs: Vec::new(),
        }
    }

    /// The value of `GROUPING(arguments)` in each set.
    pub fn masks(&self, arguments: &[Expr]) -> Bound<Vec<i64>> {
        let key = |argument| self.keys.iter().position(|key| key == argument);
        let Some(keys) = arguments.iter().map(key).collect::<Option<Vec<_>>>() else {
            let message =
                "arguments to GROUPING must be grouping expressions of the associated query level";
            return Err(SqlError::new(SqlState::GROUPING_ERROR, message));
        };
        let mask = |set: &Vec<usize>| {
            (keys.iter()).fold(0, |mask, key| mask << 1 | i64::from(!set.contains(key)))
        };
        Ok(self.sets.iter().map(mask).collect())
    }

    /// Its row has the keys, then the masks, and ends with the aggregates.
    pub fn aggregate(
        mut self,
        input: Relation,
        mut aggregates: Vec<Aggregate>,
        masks: &[Vec<i64>],
        has_effects: impl Fn(&Expr) -> bool,
    ) -> Bound<Relation> {
        let mut input = expand_sets(input, &mut self.keys)?;
        if self.sets.len() > 1 {
            input = self.compute_effects(input, &mut aggregates, has_effects);
        }
        if self.sets.len() > 1 || !masks.is_empty() {
            input = self.repeat_for_each_set(input, &mut aggregates, masks);
        }
        Ok(Relation::Aggregate {
            input: Box::new(input),
            keys: self.keys,
            aggregates,
        })
    }

    /// Adds a column for each key, filter and argument that has effects, so that it is worked out
    /// once for each row, and all the sets agree on its value.
    fn compute_effects(
        &mut self,
        input: Relation,
        aggregates: &mut [Aggregate],
        has_effects: impl Fn(&Expr) -> bool,
    ) -> Relation {
        let compute = |input: Relation, exprs: Vec<&mut Expr>| {
            let mut row = columns_of(&input);
            for expr in exprs.into_iter().filter(|it| has_effects(it)) {
                row.push(std::mem::replace(expr, Expr::Column(row.len())));
            }
            input.project(row)
        };
        let filters = aggregates.iter_mut().flat_map(|it| &mut it.filter);
        let input = compute(input, self.keys.iter_mut().chain(filters).collect());
        (aggregates.iter_mut()).for_each(|it| it.heed_filter_in(&has_effects));
        let arguments = aggregates.iter_mut().flat_map(|it| &mut it.arguments);
        compute(input, arguments.collect())
    }

    /// Joins each row to a row for each set, which says which keys count. An outer join, because
    /// the empty set has its group even if there are no rows.
    fn repeat_for_each_set(
        &mut self,
        input: Relation,
        aggregates: &mut [Aggregate],
        masks: &[Vec<i64>],
    ) -> Relation {
        let describe = |(number, set): (usize, &Vec<usize>)| {
            let flags = (0..self.keys.len()).map(|key| Value::from(set.contains(&key)));
            let masks = masks.iter().map(|masks| masks[number].into());
            let last = [(number as i64).into(), set.is_empty().into()];
            flags.chain(masks).chain(last).map(Expr::Constant).collect()
        };
        let sets = Relation::Values(self.sets.iter().enumerate().map(describe).collect());
        let mut columns = (input.width()..).map(Expr::Column);
        let mut next = || columns.next().expect("they never end");
        let is_row = next();
        for key in &mut self.keys {
            let arms = vec![next(), key.clone(), Expr::Constant(Value::Null)];
            *key = Expr::Apply(Operation::Case, arms);
        }
        self.keys.extend((0..=masks.len()).map(|_| next()));
        let is_empty_set = next();
        for aggregate in aggregates {
            let conditions = [is_row.clone()].into_iter().chain(aggregate.filter.take());
            aggregate.filter = Expr::all(conditions.collect());
        }
        let mut row = columns_of(&input);
        row.push(Expr::Constant(true.into()));
        let join = Relation::Join(Box::new(Join {
            kind: JoinKind::Right,
            left: input.project(row),
            right: sets,
            condition: None,
            bindings: Vec::new(),
        }));
        join.filter(Some(Expr::Apply(Operation::Or, vec![is_row, is_empty_set])))
    }
}

/// Each of `sets` joined with each of `choices`.
pub fn product(sets: &[Vec<usize>], choices: &[Vec<usize>]) -> Bound<Sets> {
    check_count(sets.len() * choices.len())?;
    let pairs = (sets.iter()).flat_map(|set| choices.iter().map(move |choice| (set, choice)));
    let union = |(set, choice): (&Vec<usize>, &Vec<usize>)| {
        let mut union = [&set[..], choice].concat();
        union.sort_unstable();
        union.dedup();
        union
    };
    Ok(pairs.map(union).collect())
}

pub fn check_count(sets: usize) -> Bound<()> {
    if sets > MAX_SETS {
        return Err(too_complex(&format!(
            "too many grouping sets present (maximum {MAX_SETS})"
        )));
    }
    Ok(())
}
