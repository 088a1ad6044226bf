//! Conditions, with a leaning to those that a key, an index or a join method can use.

use super::kind::Kind;
use super::{Generator, Place, Term, texts};

const OPERATORS: [&str; 9] = ["=", "=", "<>", "<>", "<", "<=", "<=", ">", ">="];

impl Generator {
    pub(super) fn condition(&mut self, place: &Place, size: usize) -> String {
        let roll = self.rng.u8(..100);
        if size > 0 && roll < 55 {
            let [one, other] = [(); 2].map(|()| self.condition(place, size - 1));
            return match roll {
                0..18 => format!("{one} AND {other}"),
                18..45 => format!("({one} OR {other})"),
                45..52 => format!("NOT ({one} AND {other})"),
                _ => format!(
                    "({one}) IS NOT {}",
                    self.pick(&["TRUE", "FALSE", "UNKNOWN"])
                ),
            };
        }
        match self.rng.u8(..100) {
            0..35 if place.has_room() => self.subquery_test(place),
            0..65 if !place.own.is_empty() => self.restriction(place),
            _ => self.comparison(place),
        }
    }

    fn comparison(&mut self, place: &Place) -> String {
        let kind = self.kind_at(place);
        let other = self.comparable(kind);
        let (left, right) = (self.value(place, kind), self.value(place, other));
        match self.rng.u8(..100) {
            0..10 => format!("{left} IS {}NULL", self.not()),
            10..20 => format!("{left} IS {}DISTINCT FROM {right}", self.not()),
            20..28 => format!(
                "{left} {}IN ({right}, {})",
                self.not(),
                self.value(place, kind)
            ),
            28..34 => self.value(place, Kind::Boolean),
            _ => format!("{left} {} {right}", self.pick(&OPERATORS)),
        }
    }

    /// A column against constants. The first columns, which keys are made of, come up most.
    pub(super) fn restriction(&mut self, place: &Place) -> String {
        let reach = self.pick(&[1, 3, usize::MAX]).min(place.own.len());
        let position = self.rng.usize(..reach);
        let Term { text, kind } = &place.own[position];
        let [one, two, three] = [(); 3].map(|()| self.constant(*kind));
        let operator = self.pick(&OPERATORS);
        match self.rng.u8(..100) {
            0..12 => format!("{text} {}IN ({one}, {two}, {three})", self.not()),
            12..20 => format!("{text} {}BETWEEN {one} AND {two}", self.not()),
            20..26 => format!("{text} > {one} AND {text} <= {two}"),
            26..36 => format!("{text} IS {}NULL", self.not()),
            36..42 if *kind != Kind::Array => {
                let [one, two] = [(); 2].map(|()| self.literal(*kind));
                let quantifier = self.pick(&["ANY", "ANY", "ALL"]);
                format!("{text} {operator} {quantifier} (ARRAY[{one}, {two}])")
            }
            42..54 if *kind == Kind::Text => {
                let test = self.pick(&[
                    "# LIKE 'a%'",
                    "# LIKE '_b%'",
                    "lower(#) = 'b'",
                    "lower(#) = 'é'",
                    "# ILIKE 'é%'",
                    r"# ~ '^\w+$'",
                ]);
                test.replace('#', text)
            }
            42..54 if *kind == Kind::Bytes => {
                format!(
                    "{text} LIKE '{}'",
                    self.pick(&["a%", "\\x0025", "\\xff25", "_"])
                )
            }
            42..54 if *kind == Kind::Date => {
                format!("{text} < '2024-02-01' AND {}", self.due(text))
            }
            54..66 => {
                let row = &place.own[position..place.own.len().min(position + 3)];
                let values: Vec<_> = row.iter().map(|it| self.constant(it.kind)).collect();
                format!(
                    "({}) {operator} ({})",
                    texts(row).join(", "),
                    values.join(", ")
                )
            }
            66..72 => format!("{one} {operator} {text}"),
            _ => format!("{text} {operator} {one}"),
        }
    }

    /// One of two tests of a date, whose constants are equal and yet give other answers.
    pub(super) fn due(&mut self, date: &str) -> String {
        let term = self.pick(&["1 month", "30 days"]);
        format!("{date} + interval '{term}' > '2024-01-31'")
    }

    fn constant(&mut self, kind: Kind) -> String {
        if self.chance(85) {
            return self.bare(kind);
        }
        let other = self.pick(kind.kin());
        self.literal(other)
    }

    /// Ties one of `near` to one of `far`, if any two can be compared.
    pub(super) fn link(&mut self, near: &[Term], far: &[Term], operator: &str) -> Option<String> {
        (0..6).find_map(|_| {
            let reach = self.pick(&[1, 3, usize::MAX]);
            let one = self.rng.choice(&near[..reach.min(near.len())])?;
            let kind = self.comparable(one.kind);
            let fitting: Vec<_> = far.iter().filter(|it| it.kind == kind).collect();
            let mut sides = [&one.text, &self.rng.choice(fitting)?.text];
            self.rng.shuffle(&mut sides);
            Some(format!("{} {operator} {}", sides[0], sides[1]))
        })
    }

    pub(super) fn operator(&mut self) -> &'static str {
        if self.chance(65) {
            "="
        } else {
            self.pick(&OPERATORS)
        }
    }

    fn subquery_test(&mut self, place: &Place) -> String {
        let width = self.pick(&[1, 1, 1, 2]);
        let kinds: Vec<_> = (0..width).map(|_| self.kind_at(place)).collect();
        let others: Vec<_> = kinds.iter().map(|&kind| self.comparable(kind)).collect();
        if self.chance(35) {
            return format!(
                "{}EXISTS ({})",
                self.not(),
                self.query(&place.inside(), &others).text
            );
        }
        let subject: Vec<_> = kinds.iter().map(|&kind| self.value(place, kind)).collect();
        let (subject, operator) = (subject.join(", "), self.pick(&OPERATORS));
        let mut inside = place.inside();
        if self.chance(50) {
            inside.outer.clear();
        }
        let test = match self.rng.u8(..100) {
            0..55 => format!("{}IN", self.not()),
            55..90 => format!("{operator} {}", self.pick(&["ANY", "ALL"])),
            _ => {
                let (query, order) = (self.unordered(&inside, &others), self.total_order(width));
                return format!(
                    "({subject}) {operator} ({} ORDER BY {order} LIMIT 1)",
                    query.text
                );
            }
        };
        format!("({subject}) {test} ({})", self.query(&inside, &others).text)
    }

    fn comparable(&mut self, kind: Kind) -> Kind {
        if self.chance(80) {
            kind
        } else {
            self.pick(kind.kin())
        }
    }

    fn not(&mut self) -> &'static str {
        self.pick(&["", "NOT "])
    }
}
