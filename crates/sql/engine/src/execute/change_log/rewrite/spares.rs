//! Finds spare values, at which a row can wait while others take its unique ones.
//!
//! A spare is null if the column may be. Otherwise it is a value far from the usual ones, which meets the
//! table's rules, and whose entries lie outside the range of all others in each unique index.

use std::collections::BTreeSet;

use base::Key;
use catalog::{Index, Source};
use types::{Expr, Type, Value, row, wire};

use super::RewriteLog;
use crate::execute::Row;

/// Numbers are tried outward from each of these, on both sides of zero. The first fits an `integer`,
/// in case a copy's column is narrower than ours.
const FIRST_NUMBERS: [i64; 5] = [
    2_000_000_000,
    9_000_000_000_000_000_000,
    900_000,
    30_000,
    90,
];

pub struct Spares<'a, 'c> {
    log: &'a RewriteLog<'a, 'c>,
    /// The unique ones, but for that of the identity, which no update takes from another row.
    indexes: Vec<&'a Index>,
    /// For each, the least and the greatest key of any old, new or waiting row.
    ranges: Vec<Option<(Key, Key)>>,
    /// Those that the indexes read, and that a waiting row may change.
    columns: BTreeSet<usize>,
    taken: i64,
}

impl<'a, 'c> Spares<'a, 'c> {
    pub fn new(log: &'a RewriteLog<'a, 'c>) -> Self {
        let (table, finding) = (log.table, log.table.finding_index().map(|it| it.oid));
        let is_wanted = |it: &&Index| it.is_unique() && Some(it.oid) != finding;
        let (indexes, mut columns) = (
            Vec::from_iter(table.all_indexes().filter(is_wanted)),
            BTreeSet::new(),
        );
        for expr in indexes.iter().flat_map(|it| it.expressions()) {
            expr.each_column(&mut |at| columns.extend([at]));
        }
        columns.retain(|at| {
            let finds_rows =
                log.is_keyed && log.identity.contains(at) || log.rival_key.contains(at);
            !finds_rows
        });
        // A copy works such a column out for itself.
        if (columns.iter()).any(|at| matches!(table.columns[*at].source, Source::Generated(_))) {
            columns.clear();
        }
        Self {
            log,
            ranges: vec![None; indexes.len()],
            indexes,
            columns,
            taken: 0,
        }
    }

    /// The row's key in each of the indexes. If one cannot be worked out, no copy has the row there.
    pub fn unique_keys(&self, row: &[Value]) -> Vec<Option<Key>> {
        let (table, catalog) = (self.log.table, &self.log.cx.run.catalog);
        let key = |index: &&Index| {
            if index.id == table.id {
                return Some(table.key_of(row));
            }
            let entry = table.entry(index, row, catalog).ok()??;
            entry.is_unique.then_some(entry.key)
        };
        self.indexes.iter().map(key).collect()
    }

    /// No spare will have these keys.
    pub fn avoid(&mut self, keys: &[Option<Key>]) {
        for (range, key) in self.ranges.iter_mut().zip(keys) {
            let Some(key) = key else { continue };
            let (least, greatest) = range.get_or_insert_with(|| (key.clone(), key.clone()));
            if key < least {
                least.clone_from(key);
            } else if key > greatest {
                greatest.clone_from(key);
            }
        }
    }

    /// A row that is found as `old` is, and whose unique values are no other's. Every old and new
    /// row must have been [avoided](Self::avoid).
    pub fn waiting_row(&mut self, old: &[Value], new: &[Value]) -> Option<Row> {
        self.taken += 1;
        let (log, mut row) = (self.log, new.to_vec());
        for &at in (log.identity.iter().filter(|_| log.is_keyed)).chain(&log.rival_key) {
            row[at] = old[at].clone();
        }
        let (before, after) = (self.unique_keys(old), self.unique_keys(new));
        // How many of its keys are neither its own throughout, nor spare.
        let clashes = |row: &Row| {
            let keys = self.unique_keys(row);
            let clashes = |&at: &usize| {
                let is_within = |(key, it): (&Key, &(Key, Key))| (&it.0..=&it.1).contains(&key);
                (keys[at] != before[at] || keys[at] != after[at])
                    && (keys[at].as_ref().zip(self.ranges[at].as_ref())).is_some_and(is_within)
            };
            (0..keys.len()).filter(clashes).count()
        };
        for &at in self.columns.iter().filter(|at| old[**at] != new[**at]) {
            let (count, base) = (clashes(&row), row.clone());
            let mut rows = self.candidates(at, &new[at]).map(|value| {
                let mut row = base.clone();
                row[at] = value;
                row
            });
            row = (rows.find(|it| clashes(it) < count && self.is_valid(it))).unwrap_or(row);
        }
        (clashes(&row) == 0 && self.is_valid(&row)).then_some(())?;
        self.avoid(&self.unique_keys(&row));
        Some(row)
    }

    fn candidates(&self, at: usize, model: &Value) -> impl Iterator<Item = Value> {
        let (table, n) = (self.log.table, self.taken);
        let column = &table.columns[at];
        let refers = table.foreign_keys().any(|it| it.1.columns.contains(&at));
        let texts = match column.ty {
            _ if refers => Vec::new(),
            Type::SmallInt | Type::Integer | Type::BigInt | Type::Numeric | Type::Double => {
                let numbers = FIRST_NUMBERS.iter().flat_map(|it| [it + n, -it - n]);
                numbers.map(|it| it.to_string()).collect()
            }
            // The first is like the row's own, for the sake of checks.
            Type::Text | Type::Varchar | Type::Bpchar | Type::Citext => (["~", "!"].iter())
                .flat_map(|it| {
                    [
                        format!("{it}{n:010}{model}"),
                        format!("{it}{n:07}"),
                        format!("{it}{n}"),
                    ]
                })
                .collect(),
            Type::Uuid => vec![format!("ffffffff-ffff-4fff-bfff-{n:012x}")],
            Type::Date | Type::Timestamp | Type::TimestampTz => {
                let (year, month, day) = (5000 + n / (12 * 28), 1 + n / 28 % 12, 1 + n % 28);
                vec![format!("{year}-{month:02}-{day:02}")]
            }
            _ => Vec::new(),
        };
        let values = (texts.into_iter()).filter_map(|it| wire::parse(column.ty, &it).ok());
        // This applies the column's length and its domain.
        let fit = binder::stored_in(column, Expr::Column(0), column.ty);
        let services = self.log.cx.services();
        ([Value::Null].into_iter().chain(values))
            .filter_map(move |it| services.evaluate_at_once(&fit, &[it], &[]).ok())
    }

    fn is_valid(&self, values: &Row) -> bool {
        let (cx, table) = (self.log.cx, self.log.table);
        let evaluate = |it: &Expr| cx.services().evaluate_at_once(it, values, &[]);
        let can_be_indexed = |it| table.entries(it, values, &cx.run.catalog).is_ok();
        let can_be_generated = |it: &catalog::Column| match &it.source {
            Source::Generated(value) => {
                evaluate(value).is_ok_and(|value| !(value.is_null() && it.is_not_null))
            }
            _ => true,
        };
        table.indexes.iter().all(can_be_indexed)
            && table.columns.iter().all(can_be_generated)
            && (table.row_rules.validate_by(&row::encode(values), evaluate)).is_ok()
    }
}
