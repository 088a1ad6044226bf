//! Writes among the queries, so that later ones read rows and index entries that have moved.

use super::from::From;
use super::world::TABLES;
use super::{Generator, Place};

impl Generator {
    /// What it does and returns reads only its own table, so it matters not which row of another
    /// table a row is joined to. A deleted row is put back, so that the tables do not drain.
    pub(super) fn write(&mut self, place: &Place) -> String {
        let table = self.sources[self.rng.usize(..TABLES)].clone();
        let (name, alias) = (&table.name, self.alias());
        let mut rows = Place {
            own: From::of(String::new(), &alias, &table).columns,
            runs: table.rows.max(1),
            ..place.clone()
        };
        let column = self.pick(&table.columns[table.key_width..]);
        let value = self.expression(&rows, column.kind, 0);
        let (mut others, mut conditions) = (String::new(), Vec::new());
        let is_update = self.chance(60);
        if self.chance(30) {
            let (from, links) = self.from(&rows.inside().only(&[]));
            others = format!(
                " {} {}",
                if is_update { "FROM" } else { "USING" },
                from.text
            );
            conditions.extend(
                links
                    .into_iter()
                    .chain(self.link(&rows.own, &from.columns, "=")),
            );
            rows.runs *= from.rows.max(1);
        }
        conditions.push(self.condition(&rows, 1));
        let rest = format!(
            "{others} WHERE {} RETURNING {alias}.*",
            conditions.join(" AND ")
        );
        if is_update {
            return format!("UPDATE {name} {alias} SET {} = {value}{rest}", column.text);
        }
        format!(
            "WITH gone AS (DELETE FROM {name} {alias}{rest}) \
             INSERT INTO {name} SELECT * FROM gone RETURNING *"
        )
    }
}
