//! Brings tables' statistics to the system relations that show them.

use std::rc::Rc;

use base::HashMap;
use catalog::{Oid, Table};
use pg_catalog::Relation;
use types::statistics::Profile;
use types::{Float, Value};

use crate::execute::{Context, Row};

const TABLES_AT_ONCE: usize = 8;
/// As in PostgreSQL, a smaller table shows no statistics until it is analyzed.
const MIN_SHOWN_ROWS: f64 = 50.0;

impl Context<'_> {
    /// Visits those of `tables` that have statistics to show.
    pub(super) async fn each_profile(
        &self,
        tables: &[Rc<Table>],
        mut visit: impl FnMut(&Rc<Table>, &Profile),
    ) {
        self.each_sample(tables, |table, profile, is_shown| {
            if is_shown {
                visit(table, profile);
            }
        })
        .await;
    }

    /// Visits those of `tables` that have rows, and says whether each has statistics to show.
    async fn each_sample(
        &self,
        tables: &[Rc<Table>],
        mut visit: impl FnMut(&Rc<Table>, &Profile, bool),
    ) {
        // One request to each shard tells which tables have any rows.
        let sizes = self.sizes().await;
        let filled = Vec::from_iter(tables.iter().filter(|it| sizes.contains_key(&it.id)));
        for some in filled.chunks(TABLES_AT_ONCE) {
            let stores = Vec::from_iter(some.iter().map(|it| it.id));
            for (store, found) in self.executor.statistics.of(&stores).await {
                let is_shown = found.is_analyzed || found.profile.rows > MIN_SHOWN_ROWS;
                some.iter()
                    .filter(|it| it.id == store)
                    .for_each(|it| visit(it, &found.profile, is_shown));
            }
        }
    }

    /// Fills in `reltuples` or `n_live_tup`, if `rows` are these `columns` of the `found` rows of a
    /// relation that has either. No other statement pays for sampling the tables.
    pub(in crate::execute) async fn count_tuples(
        &self,
        (relation, columns): (Relation, &[usize]),
        found: &[&Row],
        rows: &mut [Row],
    ) {
        let count_column = match relation.name() {
            "pg_class" => "reltuples",
            "pg_stat_user_tables" | "pg_stat_all_tables" => "n_live_tup",
            _ => return,
        };
        let is_count = |column: &usize| {
            (relation.columns().nth(*column)).is_some_and(|it| it.0 == count_column)
        };
        let Some(place) = columns.iter().position(is_count) else {
            return;
        };
        let oid = |row: &Row| Oid(row[0].as_integer().unwrap_or(0) as u32);
        let tables = Vec::from_iter(
            found
                .iter()
                .filter_map(|it| self.run.catalog.table(oid(it)).cloned()),
        );
        let mut counts = HashMap::default();
        self.each_sample(&tables, |table, profile, is_shown| {
            let count = match count_column {
                "reltuples" => is_shown.then(|| Value::Real(Float((profile.rows as f32).into()))),
                _ => Some(Value::Integer(profile.rows.round() as i64)),
            };
            counts.extend(count.map(|it| (table.oid, it)));
        })
        .await;
        for (whole, row) in found.iter().zip(rows) {
            if let Some(count) = counts.get(&oid(whole)) {
                row[place] = count.clone();
            }
        }
    }
}
