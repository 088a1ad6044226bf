//! FROM clauses: tables, subqueries and functions, and joins of them.

use super::kind::Kind;
use super::{Generator, MAX_WORK, Place, Source, Term, texts};

pub struct From {
    pub text: String,
    pub columns: Vec<Term>,
    /// Rows that are alike in these are alike in all.
    pub identity: Vec<Term>,
    /// If it is one table with a primary key.
    pub key: Vec<Term>,
    pub rows: usize,
    /// Whether all of its items are tables.
    pub is_stored: bool,
}

impl Generator {
    /// Also gives the conditions that join its list of items, which belong in WHERE.
    pub(super) fn from(&mut self, place: &Place) -> (From, Vec<String>) {
        let (mut from, mut links) = (self.joined(place), Vec::new());
        while self.chance(14) && has_room(place, &from) {
            let next = self.beside(place, &from, true);
            let operator = self.operator();
            links.extend(self.link(&next.columns, &from.columns, operator));
            from = from.combine(", ", next, "");
        }
        (from, links)
    }

    fn joined(&mut self, place: &Place) -> From {
        let mut from = self.item(place, &[]);
        while self.chance(if place.outer.is_empty() { 38 } else { 20 }) && has_room(place, &from) {
            let kind = self.pick(&[
                "", "", "", " LEFT", " LEFT", " LEFT", " RIGHT", " FULL", " CROSS",
            ]);
            let may_look_left = !matches!(kind, " RIGHT" | " FULL") || self.slips(20);
            let next = self.beside(place, &from, may_look_left);
            let (natural, condition) = self.join_condition(place, kind, &from, &next);
            from = from.combine(&format!("{natural}{kind} JOIN "), next, &condition);
        }
        from
    }

    fn beside(&mut self, place: &Place, left: &From, may_look_left: bool) -> From {
        let place = Place {
            runs: place.runs * left.rows.max(1),
            ..place.clone()
        };
        if self.chance(12) {
            let mut nested = self.joined(&place);
            if nested.is_join() {
                nested.text = format!("({})", nested.text);
            }
            return nested;
        }
        self.item(&place, if may_look_left { &left.columns } else { &[] })
    }

    fn join_condition(
        &mut self,
        place: &Place,
        kind: &str,
        left: &From,
        right: &From,
    ) -> (&'static str, String) {
        let (left_names, right_names) = (left.names(), right.names());
        let is_sole =
            |name: &&str, names: &[&str]| names.iter().filter(|it| *it == name).count() == 1;
        let common = (left_names.iter().copied())
            .filter(|name| is_sole(name, &left_names) && is_sole(name, &right_names));
        let common: Vec<_> = common.collect();
        let is_plain = !(left.is_join() || right.is_join()) || self.slips(10);
        match self.rng.u8(..100) {
            _ if kind == " CROSS" => return ("", String::new()),
            0..3 if is_plain => return (" NATURAL", String::new()),
            3..18 if !common.is_empty() => {
                return ("", format!(" USING ({})", self.some(&common, 2).join(", ")));
            }
            _ => {}
        }
        let operator = if kind == " FULL" {
            "="
        } else {
            self.operator()
        };
        let mut parts = Vec::from_iter(self.link(&right.columns, &left.columns, operator));
        if self.chance(8) {
            parts.extend(self.link(&right.columns, &left.columns, "="));
        }
        if parts.is_empty() || self.chance(22) {
            let mut sides = [&left.columns[..], &right.columns];
            self.rng.shuffle(&mut sides);
            let place = Place {
                own: sides.concat(),
                runs: place.runs * left.rows.max(1) * right.rows.max(1),
                ..place.clone()
            };
            parts.push(self.condition(&place, 1));
        }
        ("", format!(" ON {}", parts.join(" AND ")))
    }

    /// `left` is what it may read if it is lateral.
    fn item(&mut self, place: &Place, left: &[Term]) -> From {
        let is_lateral = !left.is_empty() && self.chance(45);
        let mut inside = place.inside();
        if is_lateral {
            inside.outer = [left, &inside.outer].concat();
        }
        let source = match self.rng.u8(..100) {
            0..30 if place.has_room() => {
                let kinds = self.kinds();
                let query = self.query(&inside, &kinds);
                let keyword = if is_lateral { "LATERAL " } else { "" };
                Source::of(format!("{keyword}({})", query.text), &kinds, query.rows)
            }
            30..37 => self.function(&inside.only(&inside.outer)),
            _ => return self.named(place),
        };
        let (alias, names) = (self.alias(), texts(&source.columns).join(", "));
        From::of(
            format!("{} {alias} ({names})", source.name),
            &alias,
            &source,
        )
    }

    fn named(&mut self, place: &Place) -> From {
        let fitting = self
            .sources
            .iter()
            .filter(|it| it.rows * place.runs <= MAX_WORK);
        let fitting: Vec<_> = fitting.cloned().collect();
        // The WITH queries come last, and should not go unread.
        let source = match fitting.last() {
            Some(last) if last.name.starts_with('x') && self.chance(50) => last.clone(),
            Some(_) => self.pick(&fitting),
            None => self.sources[0].clone(),
        };
        let alias = if self.slips(3) {
            "x1".to_owned()
        } else {
            self.alias()
        };
        From::of(format!("{} {alias}", source.name), &alias, &source)
    }

    fn function(&mut self, place: &Place) -> Source {
        use Kind::{BigInt, Integer, Text};
        let forms: [(&str, &[Kind]); 6] = [
            ("generate_series(1, #i % 5)", &[Integer]),
            (
                "generate_series(#i % 3, 4, 2) WITH ORDINALITY",
                &[Integer, BigInt],
            ),
            ("unnest(#a)", &[Integer]),
            (
                "unnest(#a, ARRAY[#t, 'b']) WITH ORDINALITY",
                &[Integer, Text, BigInt],
            ),
            (
                "ROWS FROM (generate_series(0, 2), upper(#t))",
                &[Integer, Text],
            ),
            (
                "jsonb_each_text(jsonb_build_object('a', #i, 'b', #t))",
                &[Text, Text],
            ),
        ];
        let (form, kinds) = self.pick(&forms);
        Source::of(self.fill(form, place, Integer, 1), kinds, 5)
    }
}

fn has_room(place: &Place, from: &From) -> bool {
    place.runs * from.rows.max(2) * 6 <= MAX_WORK && from.columns.len() < 30
}

impl From {
    pub fn of(text: String, alias: &str, source: &Source) -> Self {
        let qualify = |column: &Term| Term {
            text: format!("{alias}.{}", column.text),
            kind: column.kind,
        };
        let columns: Vec<_> = source.columns.iter().map(qualify).collect();
        let key = columns[..source.key_width].to_vec();
        Self {
            text,
            identity: if key.is_empty() { &columns } else { &key }.clone(),
            key,
            columns,
            rows: source.rows,
            is_stored: source.name.starts_with('r'),
        }
    }

    fn combine(self, between: &str, right: Self, after: &str) -> Self {
        Self {
            text: format!("{}{between}{}{after}", self.text, right.text),
            columns: [self.columns, right.columns].concat(),
            identity: [self.identity, right.identity].concat(),
            key: Vec::new(),
            is_stored: self.is_stored && right.is_stored,
            rows: self.rows.max(1) * right.rows.max(1),
        }
    }

    /// Its columns' names, without their qualifiers.
    pub fn names(&self) -> Vec<&str> {
        let names = self.columns.iter().map(|it| it.text.split('.').next_back());
        names.flatten().collect()
    }

    fn is_join(&self) -> bool {
        let mut aliases = self.columns.iter().map(|it| it.text.split('.').next());
        let first = aliases.next();
        aliases.any(|alias| Some(alias) != first)
    }
}
