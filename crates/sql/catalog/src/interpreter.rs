//! Evaluates the expressions of indexes and of generated columns, which may call immutable routines.

use std::collections::BTreeSet;
use std::rc::Rc;

use types::{Expr, SqlError, Value};

use crate::{Body, Catalog, Column, Index, Oid, Routine, Source, Table};

type Evaluate = dyn Fn(&Rc<Catalog>, &Expr, &[Value]) -> Result<Value, SqlError>;

/// Gives what an expression that calls routines makes of a row. That must follow from the catalog
/// and the row alone, since an entry is found for removal by working it out again.
#[derive(Clone)]
pub struct Interpreter(pub Rc<Evaluate>);

impl Default for Interpreter {
    fn default() -> Self {
        Self(Rc::new(|_, _, _| {
            Err(SqlError::internal("no routine can be run here"))
        }))
    }
}

impl std::fmt::Debug for Interpreter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Interpreter")
    }
}

impl Catalog {
    pub fn compute(self: &Rc<Self>, expr: &Expr, row: &[Value]) -> Result<Value, SqlError> {
        match expr.contains(&|it| it.routine().is_some()) {
            true => self.interpreter.0(self, expr, row),
            false => expr.evaluate(row, &[]),
        }
    }

    /// Whether it is pure, but for calls of routines that claim to be.
    pub fn is_immutable(&self, expr: &Expr) -> bool {
        let Expr::Apply(operation, operands) = expr else {
            return expr.is_pure();
        };
        let is_itself = match operation.routine() {
            Some(call) => self
                .routine(Oid(call.oid))
                .is_some_and(|it| it.traits.stability == crate::Stability::Immutable),
            None => Expr::Apply(*operation, Vec::new()).is_pure(),
        };
        is_itself && operands.iter().all(|it| self.is_immutable(it))
    }

    /// Those that an expression calls itself, the outermost first.
    pub fn routines_in(&self, expr: &Expr) -> Vec<&Rc<Routine>> {
        let Expr::Apply(operation, operands) = expr else {
            return Vec::new();
        };
        let own = operation.routine().and_then(|it| self.routine(Oid(it.oid)));
        own.into_iter()
            .chain(operands.iter().flat_map(|it| self.routines_in(it)))
            .collect()
    }

    /// Where [`compute`](Self::compute) looks for the names in bodies that set no path of their own.
    pub fn path_for(&self, expr: &Expr) -> Vec<String> {
        let schemas = self
            .routines_in(expr)
            .into_iter()
            .filter_map(|it| self.schema(it.schema));
        schemas
            .map(|it| it.name.clone())
            .chain(["public".to_owned()])
            .collect()
    }

    /// Whether an index's entries may depend on a routine. Bodies find others by name as they run,
    /// so any word that could name it counts.
    pub fn may_call(&self, index: &Index, routine: Oid) -> bool {
        let path = Vec::from_iter(index.expressions().flat_map(|it| self.path_for(it))).join(" ");
        let mut ahead = Vec::from_iter(index.expressions().flat_map(|it| self.routines_in(it)));
        let (mut reached, mut words) = (BTreeSet::new(), path.to_lowercase());
        while let Some(caller) = ahead.pop() {
            if !reached.insert(caller.oid) {
                continue;
            }
            if let Body::PlPgSql(text) | Body::Sql(text) = &caller.body {
                words += &format!(" {text} {:?}", caller.traits.settings).to_lowercase();
            }
            let is_named = |it: &&Rc<Routine>| {
                has_word(&words, &it.name)
                    && self
                        .schema(it.schema)
                        .is_some_and(|it| has_word(&words, &it.name))
            };
            ahead.extend(self.routines().filter(is_named));
            ahead.extend(self.used_by(caller).filter_map(|it| self.routine(it)));
        }
        reached.contains(&routine)
    }
}

impl Table {
    /// Whether any of its indexes or generated columns calls a routine.
    pub fn computes_by_routines(&self) -> bool {
        let calls =
            |it: &Column| matches!(&it.source, Source::Generated(value) if !value.is_pure());
        self.columns.iter().any(calls)
            || self
                .indexes
                .iter()
                .flat_map(Index::expressions)
                .any(|it| !it.is_pure())
    }
}

fn has_word(text: &str, word: &str) -> bool {
    let (word, continues) = (word.to_lowercase().replace('"', "\"\""), |it: char| {
        it.is_alphanumeric() || it == '_'
    });
    text.match_indices(&word).any(|(at, _)| {
        !text[..at].ends_with(continues) && !text[at + word.len()..].starts_with(continues)
    })
}
