//! One SELECT, as far as its ORDER BY.

use super::from::From;
use super::kind::Kind;
use super::query::Query;
use super::{Generator, Place, Term};

/// A frame may be gone through once for each row.
const MAX_WINDOWED_ROWS: usize = 2_000;

impl Generator {
    /// FROM and WHERE, and the place of what reads their rows.
    pub(super) fn rows(&mut self, place: &Place) -> (From, Place, String) {
        let (from, mut conditions) = self.from(place);
        let rows = Place {
            own: from.columns.clone(),
            runs: place.runs * from.rows.max(1),
            ..place.clone()
        };
        if self.chance(55) {
            let operator = self.operator();
            conditions.extend(self.link(&rows.own, &rows.outer, operator));
        }
        if self.chance(if conditions.is_empty() { 50 } else { 15 }) {
            let size = self.pick(&[0, 0, 0, 1, 1, 2]);
            conditions.push(self.condition(&rows, size));
        }
        let mut clauses = format!(" FROM {}", from.text);
        if !conditions.is_empty() {
            clauses += &format!(" WHERE {}", conditions.join(" AND "));
        }
        (from, rows, clauses)
    }

    /// If `kinds` is empty, it is filled with those that the query turns out to have.
    pub(super) fn select(&mut self, place: &Place, kinds: &mut Vec<Kind>) -> Query {
        let (from, mut place, mut clauses) = self.rows(place);
        let is_free = kinds.is_empty();
        if is_free {
            *kinds = (0..self.rng.usize(1..5))
                .map(|_| self.kind_at(&place))
                .collect();
        }
        let (mut identity, is_grouped) = (Some(from.identity.clone()), self.chance(25));
        if is_grouped {
            if is_free {
                kinds.push(self.pick(&[Kind::BigInt, Kind::BigInt, Kind::Numeric, Kind::Array]));
            }
            let grouped = self.group(&place, &from, &clauses, kinds);
            clauses += &grouped.clauses;
            (place, identity) = (grouped.place, grouped.identity);
        }
        let mut windowed = Vec::new();
        if let Some(identity) = identity
            && place.runs <= MAX_WINDOWED_ROWS
            && !place.own.is_empty()
            && self.chance(16)
        {
            if is_free {
                kinds.push(self.pick(&[Kind::BigInt, Kind::BigInt, Kind::Numeric, Kind::Integer]));
            }
            let (calls, clause) = self.windows(&place, &identity, kinds);
            windowed = calls;
            clauses += &clause;
        }
        let outputs = kinds.iter().enumerate().map(|(position, &kind)| {
            let value = self.output(&place, &mut windowed, kind);
            match is_free && self.chance(60) {
                true => value,
                false => format!("{value} AS {}", kind.column(position)),
            }
        });
        let mut outputs: Vec<_> = outputs.collect();
        if self.slips(4) {
            outputs.push("1".to_owned());
        }
        let distinct = if self.chance(12) { " DISTINCT" } else { "" };
        Query {
            text: format!("SELECT{distinct} {}{clauses}", outputs.join(", ")),
            rows: from.rows.max(1) * if clauses.contains("GROUP") { 2 } else { 1 },
        }
    }

    fn output(&mut self, place: &Place, windowed: &mut Vec<Term>, kind: Kind) -> String {
        if let Some(index) = windowed.iter().rposition(|call| call.kind == kind)
            && self.chance(75)
        {
            return windowed.remove(index).text;
        }
        if kind == Kind::Integer && place.runs < 200 && self.chance(4) {
            let form = self.pick(&[
                "unnest(#a)",
                "generate_series(0, #i % 3)",
                "1 + unnest(ARRAY[#i, 2])",
            ]);
            return self.fill(form, &place.only(&place.own), kind, 1);
        }
        self.value(place, kind)
    }

    /// All the columns of a join, or a page of a table in the order of some of its columns.
    pub(super) fn browse(&mut self, place: &Place) -> (String, bool) {
        let (from, _, clauses) = self.rows(place);
        let (alias, _) = from.columns[0]
            .text
            .split_once('.')
            .expect("it is qualified");
        let whole = format!("to_jsonb({alias}) ?| '{{i0,i1}}', {alias} IS NULL, {alias}.*");
        let outputs = self.pick(&["*", "*", "*", &whole]);
        if self.chance(25) {
            return (format!("SELECT {outputs}{clauses}"), false);
        }
        let leading = if self.chance(40) {
            Vec::new()
        } else {
            self.some(&from.columns, 2)
        };
        let direction = self.direction();
        let keys = leading
            .iter()
            .chain(&from.identity)
            .map(|key| match self.chance(85) {
                true => key.text.clone() + direction,
                false => key.text.clone() + self.direction(),
            });
        let mut keys = keys.collect::<Vec<_>>().join(", ");
        // A full join can give both a row of nulls and no row, which no column tells apart.
        if outputs == whole && from.text.contains("FULL") {
            keys += &format!(", to_jsonb({alias}) IS NULL");
        }
        let distinct = match &leading[..] {
            [first, ..] if self.chance(20) => format!(" DISTINCT ON ({})", first.text),
            _ => String::new(),
        };
        let limit = self.limit();
        // Which outer joins PostgreSQL can lock depends on how it has simplified them.
        let is_plain = !["LEFT", "RIGHT", "FULL", "SELECT", "w"]
            .iter()
            .any(|it| from.text.contains(it));
        let locking = match is_plain && self.chance(20) {
            true => self.pick(&[
                " FOR UPDATE",
                " FOR SHARE NOWAIT",
                " FOR NO KEY UPDATE SKIP LOCKED",
            ]),
            false => "",
        };
        (
            format!("SELECT{distinct} {outputs}{clauses} ORDER BY {keys}{limit}{locking}"),
            true,
        )
    }
}
