//! Which names an extension has made visible.

use catalog::BoundName;
use parser::ast::QualifiedName;
use types::signature::{self, Signature};
use types::{Function, Operation, SqlError, SqlState, Type};

use crate::Bound;
use crate::query::Views;
use crate::scope::Scope;

impl Scope<'_> {
    /// What the library calls the extension's function that has this name, if there is one in sight.
    pub fn extension_function(
        &self,
        QualifiedName { schema, name }: &QualifiedName,
    ) -> Option<String> {
        if matches!(schema.as_deref(), None | Some("pg_catalog"))
            && !Function::named(name).is_empty()
        {
            return None;
        }
        catalog::AvailableExtension::ALL
            .iter()
            .find_map(|available| {
                let known_as = match (available.name, &**name) {
                    // It was pgcrypto's before it was built in, and is still there too.
                    ("pgcrypto", "gen_random_uuid") => name.clone(),
                    (extension, _) => format!("{extension}.{name}"),
                };
                Function::named(&known_as).first()?;
                self.finds_extension(available.name, schema.as_deref())
                    .then_some(known_as)
            })
    }

    /// Whether an extension is in `schema`, or else on the search path.
    fn finds_extension(&self, name: &str, schema: Option<&str>) -> bool {
        let Some((oid, home)) = self.resolver.extension(name) else {
            return false;
        };
        let is_found = match schema {
            _ if let Views::Running(bindings) = &self.views => {
                BoundName::find(&bindings.extensions, schema, name).any(|it| it == oid)
            }
            _ if let Views::Expanding(view) = &self.views => {
                view.mentions.contains(&oid)
                    && (schema.is_some() || !view.hidden_extensions.contains(&oid))
            }
            _ if self.resolver.is_closed(home) => false,
            Some(schema) => schema == home,
            None => {
                home == "pg_catalog" || self.resolver.path().names().iter().any(|it| it == home)
            }
        };
        if is_found {
            self.mention(oid.0);
        }
        if is_found && self.views.defines_a_body() {
            let found = BoundName::new(schema, name, oid);
            self.wording.extensions.borrow_mut().insert(found);
        }
        is_found
    }

    /// What `choose` makes of a call of `name`. As in PostgreSQL, a `citext` whose own overloads are out
    /// of sight is given to those of text.
    pub fn among_visible<Callee>(
        &self,
        name: &str,
        types: &[Option<Type>],
        choose: impl Fn(&str, &[Option<Type>]) -> Bound<Signature<Callee>>,
    ) -> Bound<Signature<Callee>> {
        let signature = choose(name, types)?;
        let is_caseless = signature.function.declaration().extension == Some("citext");
        match is_caseless && !name.contains('.') && self.hides_overloads_of_citext() {
            true => choose(name, &as_text(types)),
            false => Ok(signature),
        }
    }

    /// They are in sight of a stored text unless it says otherwise, as they were in earlier releases.
    fn hides_overloads_of_citext(&self) -> bool {
        let Some((oid, _)) = self.resolver.extension("citext") else {
            return false;
        };
        match &self.views {
            Views::Running(bindings) => bindings.hidden_extensions.contains(&oid),
            Views::Expanding(view) => view.hidden_extensions.contains(&oid),
            _ if self.made_with.is_some() => false,

            Views::Defining(_) | Views::Outside => {
                self.mention(oid.0);
                let is_hidden = !self.finds_extension("citext", None);
                (self.wording.hidden_extensions.borrow_mut()).extend(is_hidden.then_some(oid));
                is_hidden
            }
        }
    }

    /// Resolves an operator, whose `name` may have a schema before it.
    pub fn operator(&self, name: &str, operands: &[Option<Type>]) -> Bound<Signature<Operation>> {
        let (schema, symbol) = name
            .rsplit_once('.')
            .map_or((None, name), |(schema, it)| (Some(schema), it));
        let signature = signature::operator(symbol, operands)?;
        let extension = signature.function.declaration().extension;
        if extension.map_or(schema.is_none(), |it| self.finds_extension(it, schema)) {
            self.note_function(signature.function);
            return Ok(signature);
        }
        // As in PostgreSQL, a `citext` whose operators are out of sight is compared as text.
        if schema.is_none() && operands.contains(&Some(Type::Citext)) {
            return self.operator(symbol, &as_text(operands));
        }
        let types = operands
            .iter()
            .map(|it| it.map_or("unknown".to_owned(), |it| it.to_string()));
        let message = format!(
            "operator does not exist: {}",
            Vec::from_iter(types).join(&format!(" {name} "))
        );
        Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message))
    }
}

fn as_text(types: &[Option<Type>]) -> Vec<Option<Type>> {
    let plain = |ty| if ty == Type::Citext { Type::Text } else { ty };
    types.iter().map(|it| it.map(plain)).collect()
}
