//! Chooses which value of an index's entries picks their shard.
//!
//! The first key is best for lookups, which then ask one shard. But if all new rows have the same one,
//! such as `status = 'new'` or today's date, every writer visits that shard, and no split can help.
//! So such keys are passed over. If none is left the index is *local*: each entry is with its row.
//!
//! The choice is made from the definition alone, since most indexes are made on empty tables. It never
//! changes an answer.

use catalog::{Index, IndexKey, Source, Table};
use types::{Comparison, Expr, Operation, SqlError, SqlState, Type};

use super::refuse;
use crate::Bound;

/// A column whose name ends in one of these words most likely has few values.
const CATEGORIES: [&str; 5] = ["currency", "kind", "state", "status", "type"];

pub fn placed_by(table: &Table, index: &Index) -> Bound<usize> {
    Ok(match locality(index)? {
        Some(true) => index.keys.len(),
        None if !index.is_unique() && !index.is_inverted() => {
            (index.keys.iter().take_while(|it| would_funnel(table, it))).count()
        }
        Some(false) | None => 0,
    })
}

/// What its option `local` says, if it has that.
pub fn locality(index: &Index) -> Bound<Option<bool>> {
    let Some(text) = index
        .options
        .iter()
        .find_map(|it| it.strip_prefix("local="))
    else {
        return Ok(None);
    };
    match types::wire::parse(Type::Boolean, text).map(|it| it == true.into()) {
        Ok(true) if index.is_unique() => Err(SqlError::unsupported("a unique index that is local")),
        Ok(true) if index.is_inverted() => Err(SqlError::unsupported("a GIN index that is local")),
        Ok(is_local) => Ok(Some(is_local)),
        Err(_) => {
            let message = format!("invalid value for boolean option \"local\": {text}");
            refuse(SqlState::INVALID_PARAMETER_VALUE, message)
        }
    }
}

/// Fails if its options no longer say where its entries are.
pub fn check_unmoved(index: &Index) -> Bound<()> {
    let placed_by = |is_local| if is_local { index.keys.len() } else { 0 };
    if locality(index)?.is_none_or(|it| placed_by(it) == index.placed_by) {
        return Ok(());
    }
    Err(SqlError::unsupported("changing whether an index is local")
        .with_hint("Create another index with that option, and drop this one."))
}

fn would_funnel(table: &Table, key: &IndexKey) -> bool {
    use Type::{Boolean, Date, Enum, SmallInt, Timestamp, TimestampTz};
    // An exact time would spread, unless it is null. But it is searched by ranges, at every shard.
    if matches!(
        key.ty,
        Boolean | Enum(_) | SmallInt | Date | Timestamp | TimestampTz
    ) {
        return true;
    }
    key.column().is_some_and(|position| {
        let column = &table.columns[position];
        let last_word = column.name.rsplit('_').next().unwrap_or_default();
        let mut checks = table.row_rules.checks.iter();
        CATEGORIES.contains(&last_word)
            || matches!(&column.source, Source::Default(it) if it.is_pure())
            || checks.any(|it| lists_values(position, &it.condition))
    })
}

/// Whether `condition` holds a column to a list of constants.
fn lists_values(column: usize, condition: &Expr) -> bool {
    match condition {
        Expr::Apply(Operation::Or, all) => all.iter().all(|it| lists_values(column, it)),
        Expr::Apply(
            Operation::In | Operation::Compare(Comparison::Equal) | Operation::Any(_),
            operands,
        ) => operands[0] == Expr::Column(column) && !operands[1..].iter().any(Expr::reads_columns),
        _ => false,
    }
}
