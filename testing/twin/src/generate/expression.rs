//! Values of a given kind.

use super::kind::Kind;
use super::{Generator, MAX_WORK, Place, Risk, Term};

/// Forms that suit any kind, for which `#_` stands.
const GENERAL: [&str; 6] = [
    "CASE WHEN #b THEN #_ ELSE #_ END",
    "CASE WHEN #b THEN #_ END",
    "CASE #i WHEN 1 THEN #_ WHEN #i THEN NULL ELSE #_ END",
    "coalesce(#_, #_)",
    "nullif(#_, #_)",
    "greatest(#_, #_)",
];

/// What is wrong, or at least out of place, in most clauses.
const SLIPS: [&str; 8] = [
    "nowhere",
    "x99.i0",
    "x1.nothing",
    "x1.i1",
    "i1",
    "count(*)",
    "rank() OVER ()",
    "nothing(1)",
];

impl Generator {
    /// Usually just a column.
    pub(super) fn value(&mut self, place: &Place, kind: Kind) -> String {
        let size = self.pick(&[0, 0, 0, 1, 1, 2]);
        self.expression(place, kind, size)
    }

    pub(super) fn expression(&mut self, place: &Place, kind: Kind, size: usize) -> String {
        if self.slips(3) {
            return self.pick(&SLIPS).to_owned();
        }
        if self.slips(6) {
            let other = self.kind();
            return self.expression(place, other, size);
        }
        if size == 0 {
            return self.leaf(place, kind);
        }
        match self.rng.u8(..100) {
            0..30 if place.has_room() => self.scalar_subquery(place, kind),
            0..75 if kind == Kind::Boolean => format!("({})", self.condition(place, size - 1)),
            _ if kind == Kind::Integer && self.takes(Risk::MayFail, 50) => {
                self.fill("(#i / #i)", place, kind, size)
            }
            0..75 => {
                let form = self.pick(&kind.forms());
                self.fill(form, place, kind, size)
            }
            _ => {
                let form = self.pick(&GENERAL);
                self.fill(form, place, kind, size)
            }
        }
    }

    /// Replaces each `#` and the letter after it by a value of that kind.
    pub(super) fn fill(&mut self, form: &str, place: &Place, own: Kind, size: usize) -> String {
        let mut parts = form.split('#');
        let mut text = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let kind = match part.chars().next() {
                Some('_') | None => own,
                Some(letter) => Kind::lettered(letter),
            };
            let size = self.rng.usize(..size.max(1));
            text += &self.expression(place, kind, size);
            text += &part[1..];
        }
        text
    }

    fn leaf(&mut self, place: &Place, kind: Kind) -> String {
        match self.term(place, &[kind]) {
            Some(term) if self.chance(88) => term.text,
            _ => self.literal(kind),
        }
    }

    /// Something that can be read here and is of one of `kinds`.
    pub(super) fn term(&mut self, place: &Place, kinds: &[Kind]) -> Option<Term> {
        let mut lists = [&place.own, &place.outer];
        if self.chance(20) {
            lists.reverse();
        }
        lists.into_iter().find_map(|terms| {
            let fitting: Vec<_> = terms.iter().filter(|it| kinds.contains(&it.kind)).collect();
            self.rng.choice(fitting).cloned()
        })
    }

    /// The kind of something that can be read here, as a rule.
    pub(super) fn kind_at(&mut self, place: &Place) -> Kind {
        match place.own.is_empty() || self.chance(15) {
            true => self.kind(),
            false => self.pick(&place.own).kind,
        }
    }

    fn scalar_subquery(&mut self, place: &Place, kind: Kind) -> String {
        let inside = place.inside();
        if kind == Kind::Array && self.chance(60) {
            let query = self.unordered(&inside, &[Kind::Integer]).text;
            return format!("ARRAY({query} ORDER BY 1{} LIMIT 5)", self.direction());
        }
        if self.takes(Risk::MayFail, 50) {
            return format!("({})", self.query(&inside, &[kind]).text);
        }
        if self.chance(45) {
            return format!("({})", self.summary(&inside, kind));
        }
        let query = self.unordered(&inside, &[kind]).text;
        format!("({query} ORDER BY 1{} LIMIT 1)", self.direction())
    }

    pub(super) fn direction(&mut self) -> &'static str {
        self.pick(&[
            "",
            "",
            "",
            " DESC",
            " DESC",
            " NULLS FIRST",
            " DESC NULLS LAST",
        ])
    }
}

impl Place {
    /// Whether a subquery may stand here.
    pub(super) fn has_room(&self) -> bool {
        self.depth > 0 && self.runs * 10 <= MAX_WORK
    }
}
