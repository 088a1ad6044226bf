//! Writes a label's new name into the texts of views and of standard bodies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use catalog::{Body, Namespace, Object, Oid, Routine, UserType, View, ViewLiteral};
use types::Value;

use super::editor::Editor;
use super::enumeration::{named_by, relabelled};
use super::expression::quote_literal;
use crate::Bound;
use crate::explicit::readings;

/// The text of `owner`, and the label of `enumeration` that is being renamed, under its new name.
struct Respelling<'a> {
    editor: &'a Editor<'a>,
    owner: Object,
    enumeration: Oid,
    label: &'a types::Label,
}

impl Editor<'_> {
    pub(super) fn respell_label_in_texts(&mut self, enumeration: Oid, label: &Value) -> Bound<()> {
        let Value::Label(label) = label else {
            unreachable!("it is an enum's")
        };
        for owner in self.names.catalog.clone().objects() {
            let respelling = Respelling {
                editor: self,
                owner: owner.clone(),
                enumeration,
                label,
            };
            if let Some(new) = respelling.respelled()? {
                self.put(new);
            }
        }
        Ok(())
    }
}

impl Respelling<'_> {
    fn respelled(&self) -> Bound<Option<Object>> {
        match &self.owner {
            owner if let Some(old) = owner.query() => {
                let mut view = View::clone(old);
                Ok(self
                    .respell(&mut view.query, &mut view.literals)?
                    .then(|| owner.with_query(view)))
            }
            Object::Routine(old) => {
                let mut routine = Routine::clone(old);
                let Body::Standard {
                    text,
                    bindings: Some(bindings),
                    ..
                } = &mut routine.body
                else {
                    return Ok(None);
                };
                let literals = &mut Rc::make_mut(bindings).literals;
                Ok(self.respell(text, literals)?.then(|| routine.into()))
            }
            _ => Ok(None),
        }
    }

    /// Writes anew each literal of `text` that holds the label, and says if there was any.
    fn respell(&self, text: &mut String, literals: &mut [ViewLiteral]) -> Bound<bool> {
        let (label, mut edits) = (Value::Label(self.label.clone()), BTreeMap::new());
        for literal in &mut *literals {
            let value = relabelled(&literal.value, &label);
            if !value.is_identical(&literal.value) {
                let places = self.places_of(literal, text)?.into_iter();
                (literal.text, literal.value) = (value.to_string(), value);
                edits.extend(places.map(|it| (it.start, literal.text.clone())));
            }
        }
        if edits.is_empty() {
            return Ok(false);
        }
        for (span, quoted) in parser::quoted_literals(text)?.into_iter().rev() {
            if let Some(new) = edits.get(&span.start) {
                text.replace_range(span, &quote_literal(new));
            } else if edits.values().any(|new| *new == quoted) {
                // The text already reads the new spelling, and perhaps as something else.
                let alike = literals.iter_mut().filter(|it| it.text == quoted);
                alike.for_each(|it| it.is_sole = false);
            }
        }
        Ok(true)
    }

    /// Where `text` has the literal. If it also reads that spelling as something else, each place in
    /// turn is given a spelling of its own for the same value, to see what the binder takes it for.
    fn places_of(&self, literal: &ViewLiteral, text: &str) -> Bound<Vec<Range<usize>>> {
        let all = parser::quoted_literals(text)?.into_iter();
        let alike = all.filter(|it| it.1 == literal.text).map(|it| it.0);
        if literal.is_sole {
            return Ok(alike.collect());
        }
        let (names, synonym) = self.with_a_synonym(text);
        let marked = relabelled(&literal.value, &synonym).to_string();
        let (mut places, mut rest) = (Vec::new(), text.to_owned());
        for span in alike.rev() {
            let mut trial = text.to_owned();
            trial.replace_range(span.clone(), &quote_literal(&marked));
            let types = readings(&names, &self.owner, &trial, &marked).unwrap_or_default();
            if !types.is_empty() && types.iter().all(|it| *it == literal.ty) {
                rest.replace_range(span.clone(), &quote_literal(&marked));
                places.push(span);
            }
        }
        // One place may be read both ways, as in `'open' IN (state, note)`.
        match readings(&names, &self.owner, &rest, &literal.text) {
            Some(others) if !others.contains(&literal.ty) => Ok(places),
            _ => Err(named_by(
                "a label",
                self.owner.kind_word(),
                self.owner.name(),
            )),
        }
    }

    /// Names under which the label has its old name, and also one that `text` does not spell.
    fn with_a_synonym(&self, text: &str) -> (Namespace, Value) {
        let old = self.editor.before().user_type(self.enumeration);
        let mut enumeration = UserType::clone(old.expect("it is being altered"));
        let mut name = "synonym".to_owned();
        while text.contains(&name) || enumeration.label_named(&name).is_some() {
            name = name.repeat(2);
        }
        let (oid, rank) = (self.enumeration, self.label.number);
        let synonym = Value::Label(types::Label {
            number: rank,
            name: name.as_str().into(),
        });
        enumeration.labels.push(catalog::Label { oid, name, rank });
        let mut names = self.editor.names.clone();
        Rc::make_mut(&mut names.catalog).put(enumeration.into());
        (names, synonym)
    }
}
