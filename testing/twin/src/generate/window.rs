//! Window functions.
//!
//! Those that count rows see a total order. A query has only one such order, because two could
//! break a tie between identical rows in different ways.

use super::grouping::settle_digits;
use super::kind::Kind;
use super::{Generator, Place, Term, texts};

const EDGES: [&str; 5] = [
    "UNBOUNDED PRECEDING",
    "# PRECEDING",
    "CURRENT ROW",
    "# FOLLOWING",
    "UNBOUNDED FOLLOWING",
];

const EXCLUSIONS: [&str; 8] = [
    "",
    "",
    "",
    "",
    "",
    " EXCLUDE CURRENT ROW",
    " EXCLUDE GROUP",
    " EXCLUDE TIES",
];

/// The same statement, in words for which PostgreSQL 15 gives the right answer.
///
/// In a frame that leaves out the current row, EXCLUDE TIES means EXCLUDE GROUP. But `first_value`,
/// `last_value` and `nth_value` look for that row there all the same, and give a null for it.
pub fn for_postgres(statement: &str) -> String {
    let parts = statement.split("ROWS BETWEEN ").map(|part| {
        let words: Vec<_> = part.split([' ', ')']).take(7).collect();
        let is_beside = match words[..] {
            [start, from, "AND", end, to, "EXCLUDE", "TIES"] => {
                (from == "FOLLOWING" && start != "0") || (to == "PRECEDING" && end != "0")
            }
            _ => false,
        };
        part.replacen("EXCLUDE TIES", "EXCLUDE GROUP", usize::from(is_beside))
    });
    parts.collect::<Vec<_>>().join("ROWS BETWEEN ")
}

impl Generator {
    /// Calls that give some of `kinds`, and the WINDOW clause that they need.
    pub(super) fn windows(
        &mut self,
        rows: &Place,
        identity: &[Term],
        kinds: &[Kind],
    ) -> (Vec<Term>, String) {
        let rows = rows.only(&rows.own);
        let keys = [self.some(&rows.own, 2), identity.to_vec()].concat();
        let clause = format!(
            " WINDOW p AS ({}), o AS (p {})",
            self.partition(&rows),
            self.order(&keys)
        );
        let mut calls = Vec::new();
        for &kind in kinds {
            let call = match self.chance(50) {
                true => self.over_total_order(&rows, kind),
                false => self.over_peers(&rows, kind),
            };
            calls.extend(call.map(|text| Term { text, kind }));
        }
        (calls, clause)
    }

    fn over_total_order(&mut self, rows: &Place, kind: Kind) -> Option<String> {
        let frame = self.frame("ROWS", &["0", "1", "2", "5"]);
        let form = match (kind, self.rng.u8(..10)) {
            (Kind::BigInt, 0..4) => "row_number() OVER o",
            (Kind::Integer, 0..2) => "ntile(3) OVER o",
            (Kind::Array, 0..5) if rows.runs < 100 => "array_agg(#i) OVER (o @)",
            (_, 0..5) => self.pick(&[
                "lag(#_) OVER o",
                "lead(#_, 2) OVER o",
                "lag(#_, #i % 3, #_) OVER o",
                "first_value(#_) OVER (o @)",
                "last_value(#_) OVER (o @)",
                "nth_value(#_, 2) OVER (o @)",
            ]),
            _ => return self.framed_aggregate(rows, kind, &format!("o {frame}")),
        };
        Some(self.fill(&form.replace('@', &frame), rows, kind, 1))
    }

    fn over_peers(&mut self, rows: &Place, kind: Kind) -> Option<String> {
        let partition = if self.chance(40) {
            "p".to_owned()
        } else {
            self.partition(rows)
        };
        let keys = self.some(&rows.own, 2);
        let order = self.order(&keys);
        let offsets: &[&str] = match keys[..] {
            [
                Term {
                    kind: Kind::Integer | Kind::SmallInt | Kind::BigInt,
                    ..
                },
            ] => &["0", "1", "3"],
            [
                Term {
                    kind: Kind::Numeric | Kind::Double | Kind::Real,
                    ..
                },
            ] => &["1", "0.5"],
            [
                Term {
                    kind: Kind::Date | Kind::Timestamp | Kind::Instant | Kind::Interval,
                    ..
                },
            ] => &["'1 day'", "interval '13 hours'"],
            _ => &[],
        };
        let window = match (kind, self.rng.u8(..10)) {
            (Kind::BigInt, 0..4) => {
                let name = self.pick(&["rank", "dense_rank"]);
                return Some(format!("{name}() OVER ({partition} {order})"));
            }
            (Kind::Numeric, 0..2) => {
                let name = self.pick(&["percent_rank", "cume_dist"]);
                return Some(format!(
                    "round(({name}() OVER ({partition} {order}))::numeric, 3)"
                ));
            }
            (_, 0..2) => partition,
            (_, 2..4) => format!("{partition} {order}"),
            (_, 4..6) => format!(
                "{partition} {order} {}",
                self.frame("GROUPS", &["0", "1", "2"])
            ),
            _ => format!("{partition} {order} {}", self.frame("RANGE", offsets)),
        };
        self.framed_aggregate(rows, kind, &window)
    }

    fn framed_aggregate(&mut self, rows: &Place, kind: Kind, window: &str) -> Option<String> {
        let mut call = self.unordered_aggregate(rows, kind, "")?;
        let has_aggregates = rows.own.iter().any(|term| term.text.contains('('));
        if !has_aggregates && self.chance(15) {
            call += &format!(" FILTER (WHERE {})", self.restriction(rows));
        }
        Some(settle_digits(format!("{call} OVER ({window})")))
    }

    fn partition(&mut self, rows: &Place) -> String {
        match self.chance(60) {
            true => format!(
                "PARTITION BY {}",
                texts(&self.some(&rows.own, 2)).join(", ")
            ),
            false => String::new(),
        }
    }

    fn order(&mut self, keys: &[Term]) -> String {
        let keys: Vec<_> = keys
            .iter()
            .map(|it| it.text.clone() + self.direction())
            .collect();
        format!("ORDER BY {}", keys.join(", "))
    }

    fn frame(&mut self, unit: &str, offsets: &[&str]) -> String {
        let start = self.rng.usize(..4);
        let [start, end] =
            [start, self.rng.usize(start.max(1)..5)].map(|edge| match self.rng.choice(offsets) {
                Some(offset) => EDGES[edge].replace('#', offset),
                None if EDGES[edge].contains('#') => EDGES[2].to_owned(),
                None => EDGES[edge].to_owned(),
            });
        format!("{unit} BETWEEN {start} AND {end}{}", self.pick(&EXCLUSIONS))
    }
}

#[cfg(test)]
mod tests {
    use super::for_postgres;

    #[test]
    fn only_a_frame_without_its_own_row_is_reworded() {
        for (frame, exclusion) in [
            ("2 FOLLOWING AND UNBOUNDED FOLLOWING", "GROUP"),
            ("UNBOUNDED PRECEDING AND 1 PRECEDING", "GROUP"),
            ("0 FOLLOWING AND 5 FOLLOWING", "TIES"),
            ("2 PRECEDING AND 0 PRECEDING", "TIES"),
            ("CURRENT ROW AND 1 FOLLOWING", "TIES"),
        ] {
            let calls = |exclusion| {
                format!(
                    "f() OVER (o ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), \
                     f() OVER (o ROWS BETWEEN {frame} EXCLUDE {exclusion}), \
                     f() OVER (o RANGE BETWEEN CURRENT ROW AND CURRENT ROW EXCLUDE TIES)"
                )
            };
            assert_eq!(for_postgres(&calls("TIES")), calls(exclusion));
        }
    }
}
