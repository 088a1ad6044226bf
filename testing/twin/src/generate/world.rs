//! The tables of a round: their keys, indexes and views, and a history that leaves traces.

use super::kind::Kind;
use super::{Generator, Place, Round, Source, Term, texts};

pub const TABLES: usize = 4;
/// The largest is more than one page of a scan, and more than one batch of an executor.
const SIZES: [usize; 20] = [
    0, 1, 5, 8, 8, 10, 10, 12, 12, 12, 16, 16, 20, 20, 24, 30, 40, 100, 1500, 1500,
];

impl Generator {
    pub(super) fn world(&mut self, seed: u64) -> Round {
        let mut round = Round {
            seed,
            setup: vec![
                format!("DROP SCHEMA IF EXISTS twin_{seed} CASCADE"),
                format!("CREATE SCHEMA twin_{seed}"),
                format!("SET search_path = twin_{seed}"),
                "SET TIME ZONE 'UTC'".to_owned(),
            ],
            questions: Vec::new(),
            recovery: Vec::new(),
            teardown: vec![format!("DROP SCHEMA twin_{seed} CASCADE")],
        };
        for number in 0..TABLES {
            // There is always a small table, for where there is no room for another.
            let rows = if number == 0 { 8 } else { self.pick(&SIZES) };
            let table = self.table(format!("r{number}"), rows, &mut round.setup);
            self.sources.push(table);
        }
        let tables = self.sources.clone();
        for number in 0..self.rng.usize(..3) {
            let kinds = self.kinds();
            let query = self.query(&Place::top(1), &kinds);
            round
                .setup
                .push(format!("CREATE VIEW w{number} AS {}", query.text));
            self.sources
                .push(Source::of(format!("w{number}"), &kinds, query.rows));
        }
        // Most rounds have statistics, and some have the plans of far larger tables.
        if let Some(scale) = [None, Some(1), Some(300), Some(10_000)][(seed % 4) as usize] {
            round
                .setup
                .extend(tables.iter().map(|it| format!("ANALYZE {}", it.name)));
            round
                .setup
                .push(format!("SET ledgerline.table_scale = {scale}"));
            round
                .teardown
                .push("RESET ledgerline.table_scale".to_owned());
        }
        // In some rounds the queries must see writes that are not yet committed.
        let is_open = self.chance(25);
        round.setup.extend(is_open.then(|| "BEGIN".to_owned()));
        for table in &tables {
            self.disturb(table, &mut round.setup);
        }
        if is_open {
            round.setup.push("SAVEPOINT asking".to_owned());
            round.recovery.push("ROLLBACK TO asking".to_owned());
            round.teardown.insert(0, "ROLLBACK".to_owned());
        }
        round
    }

    fn table(&mut self, name: String, rows: usize, setup: &mut Vec<String>) -> Source {
        let key_width = self.pick(&[0, 1, 1, 1, 2, 2, 3]);
        let mut kinds = vec![Kind::Integer, Kind::Integer, Kind::Text];
        kinds.extend((0..self.rng.usize(2..7)).map(|_| self.kind()));
        if self.chance(40) {
            kinds.swap(0, self.rng.usize(..4));
        }
        let table = Source {
            key_width,
            ..Source::of(name, &kinds, rows)
        };
        let (name, columns) = (&table.name, &table.columns);
        // The last column may come after the rows, and another may go from between the rest.
        let early = columns.len() - usize::from(self.chance(25));
        let define = |column: &Term| format!("{} {}", column.text, column.kind.name());
        let mut parts: Vec<_> = columns[..early].iter().map(define).collect();
        let has_gap = self.chance(25);
        if has_gap {
            parts.insert(self.rng.usize(..early), "gone int".to_owned());
        }
        if key_width > 0 {
            parts.push(format!(
                "PRIMARY KEY ({})",
                texts(&columns[..key_width]).join(", ")
            ));
        }
        setup.push(format!("CREATE TABLE {name} ({})", parts.join(", ")));
        self.index(name, &columns[..early], setup);
        setup.extend(self.insert(&table, early, rows));
        setup.extend(has_gap.then(|| format!("ALTER TABLE {name} DROP gone")));
        if let Some(late) = columns.get(early) {
            let default = self.literal(late.kind);
            setup.push(format!(
                "ALTER TABLE {name} ADD {} DEFAULT {default}",
                define(late)
            ));
        }
        self.index(name, columns, setup);
        // The tests that only these kinds have would seldom meet an index otherwise.
        for Term { text, kind } in columns {
            let predicate = match kind {
                Kind::Bytes => String::new(),
                Kind::Date if self.chance(50) => format!(" WHERE {}", self.due(text)),
                _ => continue,
            };
            setup.push(format!("CREATE INDEX ON {name} ({text}){predicate}"));
        }
        if key_width > 0 && self.chance(40) {
            let mut keys = texts(&[&columns[..key_width], &[self.pick(columns)]].concat());
            self.rng.shuffle(&mut keys);
            setup.push(format!(
                "CREATE UNIQUE INDEX ON {name} ({})",
                keys.join(", ")
            ));
        }
        table
    }

    fn index(&mut self, table: &str, columns: &[Term], setup: &mut Vec<String>) {
        for _ in 0..self.rng.usize(..3) {
            let key = |(column, this): (Term, &mut Self)| match column.kind {
                Kind::Text if this.chance(15) => format!("lower({})", column.text),
                _ => column.text + this.direction(),
            };
            let keys = self.some(columns, 3).into_iter();
            let keys: Vec<_> = keys.map(|column| key((column, self))).collect();
            let column = self.pick(columns);
            let predicate = match self.rng.u8(..10) {
                0 => format!(" WHERE {} IS NOT NULL", column.text),
                1 => format!(" WHERE {} > {}", column.text, self.bare(column.kind)),
                _ => String::new(),
            };
            setup.push(format!(
                "CREATE INDEX ON {table} ({}){predicate}",
                keys.join(", ")
            ));
        }
    }

    /// Fills the first `width` columns. A row whose key is taken is left out.
    fn insert(&mut self, table: &Source, width: usize, rows: usize) -> Option<String> {
        let columns = &table.columns[..width];
        let mut row = || {
            let values = columns.iter().enumerate().map(|(position, column)| {
                let is_key = position < table.key_width;
                match column.kind {
                    Kind::Integer if is_key => self.rng.usize(..=table.rows * 3 / 2).to_string(),
                    _ if !is_key && self.chance(15) => "NULL".to_owned(),
                    kind => self.bare(kind),
                }
            });
            format!("({})", values.collect::<Vec<_>>().join(", "))
        };
        let values = (0..rows).map(|_| row()).collect::<Vec<_>>().join(", ");
        let (name, columns) = (&table.name, texts(columns).join(", "));
        (rows > 0).then(|| {
            format!("INSERT INTO {name} ({columns}) VALUES {values} ON CONFLICT DO NOTHING")
        })
    }

    fn disturb(&mut self, table: &Source, setup: &mut Vec<String>) {
        let (name, place) = (&table.name, Place::top(0).only(&table.columns));
        if self.chance(50) {
            let column = self.pick(&table.columns[table.key_width..]);
            let (value, filter) = (self.literal(column.kind), self.restriction(&place));
            setup.push(format!(
                "UPDATE {name} SET {} = {value} WHERE {filter}",
                column.text
            ));
        }
        if self.chance(30) {
            let [one, other] = [(); 2].map(|()| self.restriction(&place));
            setup.push(format!("DELETE FROM {name} WHERE {one} AND {other}"));
        }
        setup.extend(self.insert(table, table.columns.len(), table.rows.min(3)));
    }
}

impl Source {
    pub(super) fn of(name: String, kinds: &[Kind], rows: usize) -> Self {
        let column = |(position, &kind): (usize, &Kind)| Term {
            text: kind.column(position),
            kind,
        };
        Self {
            name,
            columns: kinds.iter().enumerate().map(column).collect(),
            key_width: 0,
            rows,
        }
    }
}
