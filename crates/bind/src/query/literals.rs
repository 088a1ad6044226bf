//! The literals of a new view whose meaning depends on when, and in which zone, they are read.
//!
//! A view is kept as text and read again at each use. So `'today'`, or a moment that names no zone,
//! is written into that text as what it meant when the view was made. A dump then keeps it too.

use std::collections::{BTreeMap, BTreeSet};

use value::{SqlError, Value};

use super::Views;
use crate::Bound;
use crate::scope::Scope;

/// For each quoted text, the spellings that its uses need.
#[derive(Default)]
pub struct Literals(BTreeMap<String, BTreeSet<String>>);

impl Scope<'_> {
    /// `moment` is the literal's value, if reading `text` again might give another.
    pub fn note_literal(&mut self, text: &str, moment: Option<&Value>) {
        if matches!(self.views, Views::Defining(_)) {
            let spellings = self.literals.0.entry(text.to_owned()).or_default();
            spellings.insert(moment.map_or_else(|| text.to_owned(), Value::to_string));
        }
    }
}

impl Literals {
    /// `query`, with literals that mean the same at any time and in any zone.
    pub fn settle_in(&self, query: &str) -> Bound<String> {
        let mut settled = query.to_owned();
        for (span, text) in syntax::quoted_literals(query)?.into_iter().rev() {
            let mut spellings = self.0.get(&text).into_iter().flatten();
            match (spellings.next(), spellings.next()) {
                (Some(only), None) if *only != text => {
                    settled.replace_range(span, &format!("'{only}'"))
                }
                (_, None) => {}
                (_, Some(_)) => {
                    let feature = format!("a view that reads '{text}' as two different values");
                    let hint = "Spell one of them otherwise: a blank at its end will do.";
                    return Err(SqlError::unsupported(feature).with_hint(hint));
                }
            }
        }
        Ok(settled)
    }
}
