//! Aggregates, and GROUP BY.

use super::from::From;
use super::kind::Kind;
use super::{Generator, Place, Term, texts};

pub struct Grouped {
    /// GROUP BY and HAVING.
    pub clauses: String,
    /// What can be read of a group.
    pub place: Place,
    /// If the groups all differ in some columns, those.
    pub identity: Option<Vec<Term>>,
}

impl Generator {
    /// `clauses` are FROM and WHERE, and `kinds` are those that the select list will want.
    pub(super) fn group(
        &mut self,
        rows: &Place,
        from: &From,
        clauses: &str,
        kinds: &[Kind],
    ) -> Grouped {
        let mut place = rows.clone();
        let mut free = rows.own.clone();
        free.retain(|column| !may_be_equated(column, clauses));
        let (clause, keys, is_plain) = match self.rng.u8(..100) {
            0..18 => (String::new(), Vec::new(), true),
            // In grouping sets, PostgreSQL 15 confuses two columns of a query that are the same.
            18..34 if from.is_stored && !free.is_empty() => {
                let keys = self.some(&free, 3);
                (self.grouping_sets(&keys), keys, false)
            }
            34..44 if !from.key.is_empty() => (texts(&from.key).join(", "), rows.own.clone(), true),
            _ => {
                let mut keys = self.some(&rows.own, 2);
                if self.chance(25) {
                    // A subquery cannot read a key that is an expression.
                    place.depth = 0;
                    let first = &mut keys[0];
                    first.text = format!("coalesce({}, {})", first.text, self.literal(first.kind));
                }
                (texts(&keys).join(", "), keys, true)
            }
        };
        place.own.clone_from(&keys);
        for &kind in kinds.iter().chain(&[Kind::BigInt]) {
            place
                .own
                .extend(self.aggregate(rows, kind).map(|text| Term { text, kind }));
        }
        if !is_plain {
            let text = format!("grouping({})", texts(&keys).join(", "));
            let kind = Kind::Integer;
            place.own.push(Term { text, kind });
        }
        let mut clauses = match clause.is_empty() {
            true => String::new(),
            false => format!(" GROUP BY {clause}"),
        };
        if self.chance(22) {
            clauses += &format!(" HAVING {}", self.condition(&place, 1));
        } else if clauses.is_empty() {
            clauses += " GROUP BY ()";
        }
        Grouped {
            clauses,
            place,
            identity: is_plain.then_some(keys),
        }
    }

    fn grouping_sets(&mut self, keys: &[Term]) -> String {
        let (all, first) = (texts(keys).join(", "), &keys[0].text);
        match self.rng.u8(..5) {
            0 => format!("ROLLUP ({all})"),
            1 => format!("CUBE ({all})"),
            2 => format!("GROUPING SETS (({all}), ({first}), ())"),
            3 => format!("{first}, ROLLUP ({all})"),
            _ => format!("DISTINCT ROLLUP ({first}), CUBE ({all})"),
        }
    }

    /// A query of one row, which sums up a table.
    pub(super) fn summary(&mut self, place: &Place, kind: Kind) -> String {
        let (_, rows, clauses) = self.rows(place);
        match self.aggregate(&rows, kind) {
            Some(aggregate) => format!("SELECT {aggregate}{clauses}"),
            None => {
                let [one, other] = [(); 2].map(|()| self.literal(kind));
                format!("SELECT CASE WHEN count(*) > 2 THEN {one} ELSE {other} END{clauses}")
            }
        }
    }

    /// One that reads `rows`, so that it belongs to their query wherever it is written.
    fn aggregate(&mut self, rows: &Place, kind: Kind) -> Option<String> {
        let plain = rows.only(&rows.own);
        let (key, direction) = (self.pick(&rows.own).text, self.direction());
        let call = match kind {
            Kind::Array | Kind::Text if self.chance(60) => {
                let (name, element, separator) = match kind {
                    Kind::Array => ("array_agg", Kind::Integer, ""),
                    _ => ("string_agg", Kind::Text, ", ','"),
                };
                let value = self
                    .term(&plain, &[element])
                    .filter(|_| rows.runs < 500)?
                    .text;
                match self.chance(30) {
                    true => {
                        format!("{name}(DISTINCT {value}{separator} ORDER BY {value}{direction})")
                    }
                    false => {
                        format!("{name}({value}{separator} ORDER BY {key}{direction}, {value})")
                    }
                }
            }
            _ => {
                let distinct = self.pick(&["", "", "", "DISTINCT "]);
                self.unordered_aggregate(&plain, kind, distinct)?
            }
        };
        let reads_rows = rows.own.iter().any(|term| call.contains(&term.text));
        // With no subquery to stand in, a call that reads nothing cannot stray.
        let filter = match (reads_rows || rows.depth == 0) && self.chance(85) {
            true => String::new(),
            false => format!(" FILTER (WHERE {})", self.restriction(&plain)),
        };
        Some(settle_digits(format!("{call}{filter}")))
    }

    /// One whose value is the same in any order of rows. See also [`settle_digits`].
    pub(super) fn unordered_aggregate(
        &mut self,
        rows: &Place,
        kind: Kind,
        distinct: &str,
    ) -> Option<String> {
        use Kind::{BigInt, Boolean, Double, Integer, Numeric, SmallInt};
        let mut choices = match kind {
            BigInt => vec![
                ("count", self.kind_at(rows)),
                ("sum", Integer),
                ("sum", SmallInt),
            ],
            Numeric => vec![
                ("sum", BigInt),
                ("sum", Numeric),
                ("avg", Integer),
                ("avg", Numeric),
            ],
            Double | Kind::Real | Kind::Interval => vec![("sum", kind)],
            Boolean => vec![("bool_and", Boolean), ("bool_or", Boolean)],
            _ => Vec::new(),
        };
        if kind.has_extremes() {
            choices.push((self.pick(&["min", "max"]), kind));
        }
        if kind == BigInt && self.chance(25) {
            return Some("count(*)".to_owned());
        }
        let (name, argument) = self.rng.choice(choices)?;
        Some(format!("{name}({distinct}{})", self.value(rows, argument)))
    }
}

/// PostgreSQL 15 holds to an equality even where a grouping set has put a null in the column. So it
/// gives one row, not two, for `SELECT DISTINCT a FROM t WHERE a = 0 GROUP BY ROLLUP (a, b)`.
fn may_be_equated(column: &Term, clauses: &str) -> bool {
    let name = column.text.split('.').next_back().unwrap_or_default();
    let equalities = [" = ", " IN ", "NOT (", " USING "];
    clauses.contains(" NATURAL ")
        || (clauses.contains(name) && equalities.iter().any(|it| clauses.contains(it)))
}

/// How many digits an average has depends on how its inputs are written, so it is rounded.
pub fn settle_digits(call: String) -> String {
    match call.starts_with("avg") {
        true => format!("round({call}, 3)"),
        false => call,
    }
}
