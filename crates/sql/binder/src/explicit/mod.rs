//! The text of a view or of a standard body, made to say what it was bound to.
//!
//! A dump is loaded with an empty search path, into a catalog that has every later overload and
//! column. So the text is bound as it is when it runs, the binder's [`Choices`] are noted, and
//! whatever would now be read otherwise is printed so that it cannot be:
//!
//! ```text
//! round(cents)               public.round(CAST(cents AS bigint))
//! email IN (a, b)            (email OPERATOR(public.=) a) OR (email OPERATOR(public.=) b)
//! WHERE id = source          WHERE id = $1        once the table that it updates has such a column
//! ```
//!
//! A text that needs none of this stays as it was written. The names of relations and types, and
//! the literals that name objects, are left for `pg_catalog` to bring up to date in place.

mod choices;
mod comparisons;
mod open_times;
mod revision;
mod rivals;

use std::rc::Rc;

use catalog::{Body, Namespace, Object, Routine, View, ViewType};
use parser::Printer;
use parser::ast::{Output, QueryBody, Statement};

pub use choices::Choices;
use comparisons::Unfolding;
use open_times::with_open_times;
use revision::Revision;
pub use rivals::rivals;

use crate::Bound;
use crate::any_style::in_any_style;
use crate::inputs::{Inference, Inputs};
use crate::query::Views;
use crate::routine::{inputs_of, with_bindings};
use crate::scope::Scope;

/// Each unfolding leaves simpler comparisons: a list's rows, then a row's, then its values'.
const MAX_UNFOLDINGS: usize = 4;

#[derive(Clone, Copy)]
enum Owner<'a> {
    View(&'a Rc<View>),
    /// It has bindings.
    Routine(&'a Routine),
}

#[derive(Clone, Copy, PartialEq)]
enum Times {
    AsWritten,
    KeptOpen,
}

/// The [`catalog::Speller`].
pub fn explicit(names: &Namespace, object: &Object) -> Option<Object> {
    spell(names, object, Times::KeptOpen)
}

/// A speller for a text that goes back into the catalog as it is, and so needs no [`open_times`].
pub fn explicit_names(names: &Namespace, object: &Object) -> Option<Object> {
    spell(names, object, Times::AsWritten)
}

fn spell(names: &Namespace, object: &Object, times: Times) -> Option<Object> {
    match object {
        Object::View(view) => {
            let (query, types) =
                Owner::View(view).explicit(&view.query, names, Times::AsWritten)?;
            let mut view = View::clone(view);
            view.query = query;
            view.types.extend(types);
            Some(view.into())
        }
        Object::Routine(routine) => {
            let mut routine = match routine.bindings() {
                Some(_) => Routine::clone(routine),
                None => with_bindings(routine, names).ok()?.routine,
            };
            // The casts that keep a time open inside a row's literal must name the row's type.
            let read = Owner::Routine(&routine)
                .bind(routine.standard_text()?, names)?
                .1
                .literals;
            if let Body::Standard {
                bindings: Some(bindings),
                ..
            } = &mut routine.body
            {
                let rows = read.into_iter().filter(|it| it.1.scalar().is_row());
                let rows = rows.map(|it| revision::placeholder(names, (it.1, None)));
                Rc::make_mut(bindings).types.extend(rows);
            }
            let (new, types) =
                Owner::Routine(&routine).explicit(routine.standard_text()?, names, times)?;
            if let Body::Standard { text, bindings, .. } = &mut routine.body {
                *text = new;
                Rc::make_mut(bindings.as_mut()?).types.extend(types);
            }
            Some(routine.into())
        }
        _ => None,
    }
}

/// The types that `literal` is read as, if `text` can be bound in place of a view's or a routine's own.
pub fn readings(
    names: &Namespace,
    owner: &Object,
    text: &str,
    literal: &str,
) -> Option<Vec<types::Type>> {
    let owner = match owner {
        Object::Routine(it) => Owner::Routine(it),
        other => Owner::View(other.query()?),
    };
    let all = owner.bind(text, names)?.1.literals.into_iter();
    Some(all.filter(|it| it.0 == literal).map(|it| it.1).collect())
}

impl Owner<'_> {
    /// With the types that the new text spells besides.
    fn explicit(
        self,
        text: &str,
        names: &Namespace,
        times: Times,
    ) -> Option<(String, Vec<ViewType>)> {
        let mut text = text.to_owned();
        let mut bound = self.bind(&text, names)?;
        if times == Times::KeptOpen
            && let Some(open) = with_open_times(self, &text, &bound.1, names)
        {
            (bound, text) = (self.bind(&open, names)?, open);
        }
        for _ in 0..MAX_UNFOLDINGS {
            let unfolded = self.print(&text, &bound.0, &Unfolding::new(&bound.1, names));
            let Some((again, unfolded)) =
                unfolded.and_then(|it| Some((self.bind(&it, names)?, it)))
            else {
                break;
            };
            (bound, text) = (again, unfolded);
        }
        let bindings = match self {
            Self::View(_) => None,
            Self::Routine(it) => it
                .bindings()
                .inspect(|own| bound.1.is_renamed = own.label != it.name),
        };
        let revision = Revision::new(&bound.1, bindings.map(Rc::as_ref), names);
        let revised = self.print(&text, &bound.0, &revision);
        Some((revised.unwrap_or(text), revision.into_types()))
    }

    fn bind(self, text: &str, names: &Namespace) -> Option<(Vec<Statement>, Choices)> {
        let statements = match self {
            Self::View(_) => parser::parse_stored(text),
            Self::Routine(_) => parser::parse_standard_body(text),
        };
        let statements = statements.ok()?;
        let choices = match self {
            Self::View(_) => self.choices(&statements, names),
            Self::Routine(_) => in_any_style(names, text, |it| self.choices(&statements, it)),
        };
        Some((statements, *choices.ok()??))
    }

    /// `None` for a routine that has no bindings.
    fn choices(self, statements: &[Statement], names: &Namespace) -> Bound<Option<Box<Choices>>> {
        let mut choices = Some(Box::default());
        for statement in statements {
            let (mut inputs, views) = match self {
                Self::View(it) => (
                    Inputs::new(&[], Inference::FirstUse),
                    Views::Expanding(it.clone()),
                ),
                Self::Routine(it) => match it.bindings() {
                    Some(bindings) => (inputs_of(it), Views::Running(bindings.clone())),
                    None => return Ok(None),
                },
            };
            let mut scope = Scope::new(names, &mut inputs);
            scope.resolver.enter_view();
            (scope.views, scope.choices) = (views, choices);
            crate::work(statement, &mut scope)?;
            choices = scope.choices;
        }
        Ok(choices)
    }

    /// `None` if `reviser` changes nothing in the statements of `text`.
    fn print(
        self,
        text: &str,
        statements: &[Statement],
        reviser: &dyn parser::Reviser,
    ) -> Option<String> {
        let mut printer = Printer::new(reviser);
        match (self, statements) {
            (Self::View(_), _) => printer.statement(statements.first()?)?,
            (_, [Statement::Select(query)])
                if text.starts_with(['r', 'R'])
                    && let QueryBody::Select(select) = &query.body
                    && let [Output::Expression { expression, .. }] = &select.outputs[..] =>
            {
                printer.put("RETURN ").expression(expression)
            }
            _ => {
                printer.put("BEGIN ATOMIC\n");
                for statement in statements {
                    printer.put(" ").statement(statement)?.put(";\n");
                }
                printer.put("END")
            }
        };
        printer.if_revised()
    }
}

/// The schema of an extension, if the search path does not lead to it.
fn hidden_home<'n>(names: &'n Namespace, extension: &str) -> Option<&'n str> {
    let home = names.catalog.extension_named(extension)?.schema?;
    let is_hidden = names.schemas().all(|it| it.oid != home);
    is_hidden.then_some(&names.catalog.schema(home)?.name)
}
