//! Which of a table's keys a filter can match.
//!
//! Conditions on the primary key fix its leading columns, each to a list of values, and may bound
//! the column after those. With every column fixed that names whole keys. With the first fixed it
//! names spans that each lie in one shard. Otherwise every shard must be asked.

use std::ops::Bound;

use base::{Key, KeySpan, Slot, TableId};
use smallvec::SmallVec;
use value::{Comparison, Expr, Operation, SqlError, Type, Value, key};

use schema::Table;

/// Lists on several columns multiply. Beyond this many combinations, the later ones only filter.
const MAX_COMBINATIONS: usize = 4096;

pub struct Access {
    pub table: TableId,
    key_types: Vec<Type>,
    /// For each leading column of the key, the values that it may have.
    fixed: Vec<Vec<Expr>>,
    /// Of the next column.
    lower: Bound<Expr>,
    upper: Bound<Expr>,
}

/// Where an [`Access`] leads with one set of parameters. Nothing is listed twice.
#[derive(Debug, PartialEq)]
pub enum Reach {
    /// In key order.
    Keys(Vec<Key>),
    /// Each with its slot, if all of its rows share one.
    Spans(Vec<(KeySpan, Option<Slot>)>),
}

#[derive(Clone, Copy)]
struct KeyColumn {
    index: usize,
    ty: Type,
}

impl KeyColumn {
    /// Whether `expr` is this column, perhaps widened in a way that keeps its order.
    fn is(self, expr: &Expr) -> bool {
        let column = Expr::Column(self.index);
        match expr {
            Expr::Apply(Operation::Cast(Type::Numeric), operands) => {
                self.ty.is_integer() && *operands == [column]
            }
            _ => *expr == column,
        }
    }
}

type Prefix = SmallVec<[Value; 2]>;

impl Access {
    /// The narrowest way to the rows that pass `filter`, and what of the filter is still to apply.
    pub fn choose(table: &Table, filter: Option<Expr>) -> (Self, Option<Expr>) {
        let mut conditions = Vec::new();
        filter
            .into_iter()
            .for_each(|filter| split(filter, &mut conditions));
        let key = &table.key;
        let mut access = Self {
            table: table.id,
            key_types: key.iter().map(|&column| table.columns[column].ty).collect(),
            fixed: Vec::new(),
            lower: Bound::Unbounded,
            upper: Bound::Unbounded,
        };
        for &index in key {
            let column = KeyColumn {
                index,
                ty: table.columns[index].ty,
            };
            if !access.fix(column, &mut conditions) {
                conditions
                    .iter()
                    .for_each(|condition| access.bound(column, condition));
                break;
            }
        }
        let rest = match conditions.len() {
            0 | 1 => conditions.pop(),
            _ => Some(Expr::Apply(Operation::And, conditions)),
        };
        (access, rest)
    }

    /// Fixes the key's next column, if one of the conditions can, and removes that condition.
    fn fix(&mut self, column: KeyColumn, conditions: &mut Vec<Expr>) -> bool {
        let lists = conditions
            .iter()
            .enumerate()
            .filter_map(|(place, condition)| Some((place, allowed_values(column, condition)?)));
        let Some((place, values)) = lists.min_by_key(|(_, values)| values.len()) else {
            return false;
        };
        let so_far: usize = self.fixed.iter().map(Vec::len).product();
        if so_far.min(values.len()) > 1 && so_far * values.len() > MAX_COMBINATIONS {
            return false;
        }
        self.fixed.push(values.into_iter().cloned().collect());
        conditions.remove(place);
        true
    }

    /// The condition stays in the filter, so a bound may be looser than it, but never tighter.
    fn bound(&mut self, column: KeyColumn, condition: &Expr) {
        match comparison(column, condition) {
            Some((Comparison::Greater, value)) => self.lower = Bound::Excluded(value.clone()),
            Some((Comparison::GreaterOrEqual, value)) => {
                self.lower = Bound::Included(value.clone())
            }
            Some((Comparison::Less, value)) => self.upper = Bound::Excluded(value.clone()),
            Some((Comparison::LessOrEqual, value)) => self.upper = Bound::Included(value.clone()),
            Some((Comparison::Equal | Comparison::NotEqual, _)) | None => {}
        }
    }

    pub fn names_whole_keys(&self) -> bool {
        self.fixed.len() == self.key_types.len()
    }

    /// Whether the key's column at this position is the same in every row reached.
    pub fn has_one_value(&self, position: usize) -> bool {
        self.fixed
            .get(position)
            .is_some_and(|values| values.len() == 1)
    }

    pub fn reach(&self, parameters: &[Value]) -> Result<Reach, SqlError> {
        if self.names_whole_keys() {
            return self.keys(parameters).map(Reach::Keys);
        }
        let ty = self.key_types[self.fixed.len()];
        let lower = evaluate_bound(&self.lower, ty, parameters)?;
        let upper = evaluate_bound(&self.upper, ty, parameters)?;
        let spans = self.prefixes(parameters)?.into_iter().map(|prefix| {
            let span = key::span(self.table, &prefix, lower.as_ref(), upper.as_ref());
            (span, prefix.first().map(key::slot))
        });
        Ok(Reach::Spans(
            spans.filter(|(span, _)| !span.is_empty()).collect(),
        ))
    }

    /// The keys of an access that [names whole ones](Self::names_whole_keys), in order.
    pub fn keys(&self, parameters: &[Value]) -> Result<Vec<Key>, SqlError> {
        let prefixes = self.prefixes(parameters)?;
        Ok(prefixes
            .iter()
            .map(|values| key::encode(self.table, values))
            .collect())
    }

    /// Every combination of the fixed columns' values, in order.
    fn prefixes(&self, parameters: &[Value]) -> Result<SmallVec<[Prefix; 1]>, SqlError> {
        let mut prefixes = SmallVec::from_buf([Prefix::new()]);
        for (candidates, &ty) in self.fixed.iter().zip(&self.key_types) {
            let mut values = SmallVec::<[Value; 1]>::new();
            for candidate in candidates {
                values.extend(equal_key_value(candidate.evaluate_alone(parameters)?, ty));
            }
            values.sort_unstable();
            values.dedup();
            let longer =
                |prefix: &Prefix, value: &Value| prefix.iter().chain([value]).cloned().collect();
            prefixes = (prefixes.iter())
                .flat_map(|prefix| values.iter().map(|value| longer(prefix, value)))
                .collect();
        }
        Ok(prefixes)
    }
}

fn split(filter: Expr, conditions: &mut Vec<Expr>) {
    match filter {
        Expr::Apply(Operation::And, operands) => operands
            .into_iter()
            .for_each(|operand| split(operand, conditions)),
        condition => conditions.push(condition),
    }
}

/// The values listed by a condition that holds exactly when `column` equals one of them.
fn allowed_values(column: KeyColumn, condition: &Expr) -> Option<Vec<&Expr>> {
    match condition {
        Expr::Apply(Operation::In, operands) => {
            let (subject, values) = operands.split_first()?;
            (column.is(subject) && !values.iter().any(Expr::reads_columns))
                .then(|| values.iter().collect())
        }
        Expr::Apply(Operation::Or, ways) => {
            let lists = ways.iter().map(|way| allowed_values(column, way));
            Some(lists.collect::<Option<Vec<_>>>()?.concat())
        }
        _ => match comparison(column, condition)? {
            (Comparison::Equal, value) => Some(vec![value]),
            _ => None,
        },
    }
}

/// Reads a condition as `column <comparison> value`, where the value is the same for every row.
fn comparison(column: KeyColumn, condition: &Expr) -> Option<(Comparison, &Expr)> {
    let Expr::Apply(Operation::Compare(comparison), operands) = condition else {
        return None;
    };
    let mirrored = match comparison {
        Comparison::Less => Comparison::Greater,
        Comparison::LessOrEqual => Comparison::GreaterOrEqual,
        Comparison::Greater => Comparison::Less,
        Comparison::GreaterOrEqual => Comparison::LessOrEqual,
        Comparison::Equal | Comparison::NotEqual => *comparison,
    };
    match operands.as_slice() {
        [left, right] if column.is(left) && !right.reads_columns() => Some((*comparison, right)),
        [left, right] if column.is(right) && !left.reads_columns() => Some((mirrored, left)),
        _ => None,
    }
}

/// The value of a column of type `ty` that equals `value`, if any does.
fn equal_key_value(value: Value, ty: Type) -> Option<Value> {
    match value {
        Value::Null => None,
        Value::Numeric(_) if ty.is_integer() => {
            let nearest = cast(&value, Type::BigInt)?;
            (cast(&nearest, Type::Numeric)? == value).then_some(nearest)
        }
        _ => Some(value),
    }
}

fn evaluate_bound(
    bound: &Bound<Expr>,
    ty: Type,
    parameters: &[Value],
) -> Result<Bound<Value>, SqlError> {
    let (Bound::Included(expr) | Bound::Excluded(expr)) = bound else {
        return Ok(Bound::Unbounded);
    };
    Ok(match expr.evaluate_alone(parameters)? {
        // No integer lies between a number and the integer nearest to it.
        number @ Value::Numeric(_) if ty.is_integer() => {
            cast(&number, Type::BigInt).map_or(Bound::Unbounded, Bound::Included)
        }
        value => bound.as_ref().map(|_| value),
    })
}

/// `None` if the value is out of the type's range.
fn cast(value: &Value, to: Type) -> Option<Value> {
    let cast = Expr::Apply(Operation::Cast(to), vec![Expr::Constant(value.clone())]);
    cast.evaluate_alone(&[]).ok()
}
