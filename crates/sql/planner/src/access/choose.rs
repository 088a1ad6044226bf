//! Reads conditions as what they say of a key.

use base::TableId;
use catalog::Table;
use types::{Comparison, Expr, Operation, Test, Type};

use super::{Access, Bound, Candidates, Way};
use crate::expr::{Id, comparison, conjuncts, disjuncts, not_null_subject};

/// Lists on several columns multiply. Beyond this many combinations, the later ones only filter.
const MAX_COMBINATIONS: usize = 4096;
/// Of a list of conditions, only so many ORs are taken arm by arm.
pub(crate) const MAX_SPLITS: usize = 8;
/// An OR within this many others only filters.
const MAX_NESTED_ALTERNATIVES: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct KeyColumn {
    pub id: Id,
    pub ty: Type,
    pub is_not_null: bool,
}

/// Some ways, and for each of the conditions whether all that they reach is sure to meet it.
struct Choice {
    ways: Vec<Way>,
    is_settled: Vec<bool>,
}

impl Access {
    /// The narrowest way to the rows that meet `conditions`. Those that it settles are removed.
    pub(crate) fn over(storage: TableId, key: &[KeyColumn], conditions: &mut Vec<Expr>) -> Self {
        let usable: Vec<_> = (conditions.iter().map(|it| it.is_pure().then_some(it))).collect();
        let Choice { ways, is_settled } = Choice::best(key, &usable, 0, MAX_NESTED_ALTERNATIVES);
        let mut is_settled = is_settled.into_iter();
        conditions.retain(|_| is_settled.next() == Some(false));
        Self {
            storage,
            types: key.iter().map(|column| column.ty).collect(),
            placed_by: 0,
            stored_labels: Vec::new(),
            ways,
        }
    }
}

impl Choice {
    /// Of the conditions that are ORs, only those from `first_new` on are tried.
    fn best(
        key: &[KeyColumn],
        conditions: &[Option<&Expr>],
        first_new: usize,
        depth: usize,
    ) -> Self {
        let mut best = Self::single(key, conditions);
        let is_or =
            |place: &usize| matches!(conditions[*place], Some(Expr::Apply(Operation::Or, _)));
        for place in (first_new..conditions.len()).filter(is_or).take(MAX_SPLITS) {
            if depth > 0
                && best.rank().0 < key.len()
                && let Some(split) = Self::split(key, conditions, place, (depth - 1, best.rank()))
            {
                best = split;
            }
        }
        best
    }

    /// A way for each arm of the OR at `place`, if each is better than `to_beat`.
    fn split(
        key: &[KeyColumn],
        conditions: &[Option<&Expr>],
        place: usize,
        (depth, to_beat): (usize, (usize, bool)),
    ) -> Option<Self> {
        let arms = Some(disjuncts(conditions[place]?)).filter(|arms| arms.len() > 1)?;
        let (mut ways, mut is_settled) = (Vec::new(), vec![true; conditions.len()]);
        for arm in arms {
            let mut within = conditions.to_vec();
            within[place] = None;
            within.extend(conjuncts(arm).into_iter().map(Some));
            let mut choice = Self::best(key, &within, conditions.len(), depth);
            if choice.rank() <= to_beat {
                return None;
            }
            choice.is_settled[place] = !choice.is_settled[conditions.len()..].contains(&false);
            (is_settled.iter_mut().zip(choice.is_settled)).for_each(|(all, this)| *all &= this);
            ways.extend(choice.ways);
        }
        Some(Self { ways, is_settled })
    }

    fn single(key: &[KeyColumn], conditions: &[Option<&Expr>]) -> Self {
        let (mut way, mut is_settled) = (Way::default(), vec![false; conditions.len()]);
        for column in key {
            let fixings = (conditions.iter().enumerate())
                .filter_map(|(place, it)| Some((place, column.candidates((*it)?)?)));
            let fewest = fixings.min_by_key(|(_, it)| it.count().unwrap_or(usize::MAX));
            let Some((place, candidates)) = fewest.filter(|(_, it)| way.has_room_for(it)) else {
                let bounds = conditions.iter().filter_map(|it| column.bound((*it)?));
                way.bounds = bounds.collect();
                break;
            };
            way.fixed.push(candidates);
            is_settled[place] = true;
        }
        let ways = vec![way];
        Self { ways, is_settled }
    }

    /// How narrow its widest way is.
    fn rank(&self) -> (usize, bool) {
        let rank = |way: &Way| (way.fixed.len(), !way.bounds.is_empty());
        self.ways.iter().map(rank).min().unwrap_or_default()
    }
}

impl Way {
    fn has_room_for(&self, more: &Candidates) -> bool {
        let so_far: Option<usize> = self.fixed.iter().map(Candidates::count).product();
        match (so_far, more.count()) {
            (Some(1), _) | (_, Some(1)) => true,
            (Some(so_far), Some(more)) => so_far * more <= MAX_COMBINATIONS,
            _ => false,
        }
    }
}

impl KeyColumn {
    /// Those of a table whose columns are numbered from `first`.
    pub fn of_table(table: &Table, first: Id) -> impl Iterator<Item = Self> {
        table.key.iter().map(move |&position| Self {
            id: first + position,
            ty: table.columns[position].ty,
            is_not_null: true,
        })
    }

    /// Whether `expr` is this column, perhaps widened in a way that keeps its order.
    fn is(self, expr: &Expr) -> bool {
        let column = Expr::Column(self.id);
        match expr {
            Expr::Apply(Operation::Cast(Type::Numeric), operands) => {
                self.ty.is_integer() && *operands == [column]
            }
            _ => *expr == column,
        }
    }

    /// What is listed by a condition that holds exactly when this column is one of them.
    fn candidates(self, condition: &Expr) -> Option<Candidates> {
        match (condition, condition.operands()) {
            (Expr::Apply(Operation::IsNull, _), [subject]) => {
                self.is(subject).then_some(Candidates::Null)
            }
            (
                Expr::Apply(Operation::Any(Test::Compare(Comparison::Equal)), _),
                [subject, array],
            ) => (self.is(subject) && !array.reads_columns())
                .then(|| Candidates::Array(array.clone())),
            _ => {
                let lists = disjuncts(condition).into_iter().map(|it| self.listed(it));
                Some(Candidates::List(
                    lists.collect::<Option<Vec<_>>>()?.concat(),
                ))
            }
        }
    }

    fn listed(self, condition: &Expr) -> Option<&[Expr]> {
        if let Expr::Apply(Operation::In, operands) = condition {
            let (subject, values) = operands.split_first()?;
            return (self.is(subject) && !values.iter().any(Expr::reads_columns)).then_some(values);
        }
        match comparison(condition)? {
            (subject, Comparison::Equal, value) if self.is(subject) => {
                Some(std::slice::from_ref(value))
            }
            _ => None,
        }
    }

    fn bound(self, condition: &Expr) -> Option<Bound> {
        if let Expr::Apply(Operation::Function(function, _), operands) = condition
            && let [subject, pattern] = &operands[..]
        {
            let is_like =
                function.name() == "~~" && !matches!(self.ty, Type::Bpchar | Type::Citext);
            return (is_like && self.is(subject) && !pattern.reads_columns())
                .then(|| Bound::Like(pattern.clone()));
        }
        if let Some(subject) = not_null_subject(condition) {
            return (self.is(subject) && !self.is_not_null).then_some(Bound::NotNull);
        }
        match comparison(condition)? {
            (_, Comparison::NotEqual, _) => None,
            (
                Expr::Apply(Operation::Cast(Type::Timestamp | Type::TimestampTz), cast),
                how,
                value,
            ) if matches!(self.ty, Type::Date | Type::Timestamp) => {
                let zone = cast.get(1).cloned();
                (self.is(&cast[0]) && !zone.iter().any(Expr::reads_columns))
                    .then(|| Bound::Moment(how, value.clone(), zone))
            }
            (_, Comparison::Equal, _) => None,
            (subject, how, value) => self.is(subject).then(|| Bound::Compare(how, value.clone())),
        }
    }
}
