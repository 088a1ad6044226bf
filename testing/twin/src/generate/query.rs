//! Whole queries: WITH, set operations, VALUES, ORDER BY and LIMIT.

use super::from::From;
use super::kind::Kind;
use super::{Generator, Place, Source, texts};

pub struct Query {
    pub text: String,
    /// Roughly the most that it can give.
    pub rows: usize,
}

impl Generator {
    /// Also says whether the order of its rows is settled.
    pub(super) fn statement(&mut self, place: &Place) -> (String, bool) {
        let known = self.sources.len();
        let with = self.with(place);
        let (text, is_ordered) = match self.rng.u8(..100) {
            0..18 => self.browse(place),
            roll => {
                let mut kinds = if roll < 33 { self.kinds() } else { Vec::new() };
                let body = match kinds.is_empty() {
                    true => self.select(place, &mut kinds),
                    false => self.set_operation(place, &kinds),
                };
                let (ending, is_ordered) = self.ending(&body, kinds.len(), 45);
                (body.text + &ending, is_ordered)
            }
        };
        self.sources.truncate(known);
        (with + &text, is_ordered)
    }

    /// One whose columns are of `kinds`, and named for them.
    pub(super) fn query(&mut self, place: &Place, kinds: &[Kind]) -> Query {
        let mut query = self.unordered(place, kinds);
        let (ending, _) = self.ending(&query, kinds.len(), 20);
        query.text += &ending;
        query
    }

    /// Likewise, but ORDER BY may follow it.
    pub(super) fn unordered(&mut self, place: &Place, kinds: &[Kind]) -> Query {
        let known = self.sources.len();
        let with = self.with(place);
        let mut query = match self.rng.u8(..100) {
            0..10 => self.set_operation(place, kinds),
            10..16 => self.values(place, kinds),
            _ => self.select(place, &mut kinds.to_vec()),
        };
        self.sources.truncate(known);
        query.text.insert_str(0, &with);
        query
    }

    pub(super) fn kinds(&mut self) -> Vec<Kind> {
        let others = (0..self.rng.usize(..4)).map(|_| self.kind());
        [Kind::Integer].into_iter().chain(others).collect()
    }

    fn ending(&mut self, body: &Query, width: usize, percent: u8) -> (String, bool) {
        if self.slips(5) {
            return (format!(" ORDER BY {}", width + 1), false);
        }
        if !self.chance(percent) {
            return (String::new(), false);
        }
        // PostgreSQL 15 can fail on WITH TIES where it finds an extreme by an index.
        let has_extreme = ["min(", "max(", "bool_"]
            .iter()
            .any(|it| body.text.contains(it));
        if self.chance(12) && !has_extreme {
            let (direction, count) = (self.direction(), self.rng.u8(..5));
            return (
                format!(" ORDER BY 1{direction} FETCH FIRST {count} ROWS WITH TIES"),
                false,
            );
        }
        (
            format!(" ORDER BY {}{}", self.total_order(width), self.limit()),
            true,
        )
    }

    pub(super) fn total_order(&mut self, width: usize) -> String {
        let mut positions: Vec<_> = (1..=width).collect();
        self.rng.shuffle(&mut positions);
        let keys = positions
            .iter()
            .map(|it| format!("{it}{}", self.direction()));
        keys.collect::<Vec<_>>().join(", ")
    }

    pub(super) fn limit(&mut self) -> &'static str {
        let count = self.pick(&[
            "",
            "",
            " LIMIT 5",
            " LIMIT 1",
            " LIMIT 2",
            " LIMIT 3",
            " LIMIT 7",
            " LIMIT 300",
            " LIMIT ALL",
        ]);
        let rare = [
            " LIMIT 0",
            " LIMIT NULL",
            " OFFSET 4",
            " LIMIT 2 OFFSET 1",
            " LIMIT 4 OFFSET 2",
        ];
        if self.chance(20) {
            self.pick(&rare)
        } else {
            count
        }
    }

    fn set_operation(&mut self, place: &Place, kinds: &[Kind]) -> Query {
        let operator = self.pick(&[
            "UNION",
            "UNION ALL",
            "UNION ALL",
            "INTERSECT",
            "INTERSECT ALL",
            "EXCEPT",
            "EXCEPT ALL",
        ]);
        let place = Place {
            depth: place.depth.saturating_sub(1),
            ..place.clone()
        };
        let narrow = |&kind: &Kind| match self.rng.choice(kind.narrower()) {
            Some(&narrower) if self.chance(25) => narrower,
            _ => kind,
        };
        let others: Vec<_> = kinds.iter().map(narrow).collect();
        let (left, right) = (self.query(&place, kinds), self.query(&place, &others));
        Query {
            text: format!("({}) {operator} ({})", left.text, right.text),
            rows: left.rows + right.rows,
        }
    }

    fn values(&mut self, place: &Place, kinds: &[Kind]) -> Query {
        let rows = self.rng.usize(1..5);
        // A bare char would lack its padding, yet be equal to one that has it.
        let is_plain = |kind| kind != Kind::Char;
        let row = |number| {
            let values =
                kinds.iter().map(
                    |&kind| match number > 0 && is_plain(kind) && self.chance(40) {
                        true => self.bare(kind),
                        false => self.value(place, kind),
                    },
                );
            format!("({})", values.collect::<Vec<_>>().join(", "))
        };
        let list = (0..rows).map(row).collect::<Vec<_>>().join(", ");
        let names = texts(&Source::of(String::new(), kinds, rows).columns).join(", ");
        let text = format!("SELECT * FROM (VALUES {list}) {} ({names})", self.alias());
        Query { text, rows }
    }

    /// Perhaps a WITH clause, whose queries it adds to the sources.
    fn with(&mut self, place: &Place) -> String {
        let (mut definitions, mut keyword) = (Vec::new(), "WITH");
        while place.has_room()
            && definitions.len() < 3
            && self.chance(if place.runs == 1 { 22 } else { 8 })
        {
            // No slip may name it: PostgreSQL would look for a hint to give, and can fail at that.
            let name = self.alias() + "c";
            let (kinds, inside) = (self.kinds(), place.inside());
            let query = if self.chance(30) {
                keyword = "WITH RECURSIVE";
                self.recursion(&inside, &name, &kinds)
            } else {
                self.query(&inside, &kinds)
            };
            let hint = self.pick(&["", "", "", "MATERIALIZED ", "NOT MATERIALIZED "]);
            let source = Source::of(name, &kinds, query.rows);
            let names = texts(&source.columns).join(", ");
            definitions.push(format!(
                "{} ({names}) AS {hint}({})",
                source.name, query.text
            ));
            self.sources.push(source);
        }
        match definitions.is_empty() {
            true => String::new(),
            false => format!("{keyword} {} ", definitions.join(", ")),
        }
    }

    /// The first column counts the rounds, or cycles among a few values, so that it ends.
    fn recursion(&mut self, place: &Place, name: &str, kinds: &[Kind]) -> Query {
        let (alias, other) = (self.alias(), self.alias());
        let last = From::of(String::new(), &alias, &Source::of(String::new(), kinds, 0));
        let table = From::of(String::new(), &other, &self.sources[0].clone());
        let (counter, cycles) = (&last.columns[0].text, self.chance(35));
        let mut step = place.only(&last.columns);
        let mut from = format!("{name} {alias}");
        if let Some(link) = self.link(&table.columns, &last.columns, "=")
            && self.chance(50)
        {
            from += &format!(
                " {} r0 {other} ON {link}",
                self.pick(&["JOIN", "LEFT JOIN"])
            );
            step.own.extend(table.columns);
        }
        let (mut seeds, mut steps) = (Vec::new(), Vec::new());
        for &kind in &kinds[1..] {
            let cast = |value| format!(", ({value})::{}", kind.name());
            seeds.push(cast(self.literal(kind)));
            steps.push(cast(self.expression(&step, kind, 0)));
        }
        let (seeds, steps) = (seeds.concat(), steps.concat());
        let start = self.expression(&place.only(&place.outer), Kind::Integer, 0);
        let step = match cycles {
            true => format!("UNION SELECT ({counter} + 1) % 4{steps} FROM {from}"),
            false => {
                format!("UNION ALL SELECT {counter} + 1{steps} FROM {from} WHERE {counter} < 3")
            }
        };
        let text = format!("SELECT abs({start}) % 3{seeds} {step}");
        Query { text, rows: 20 }
    }
}
