//! Gives a schema to each call and operator that needs one, and its present name to each column.

use std::cell::RefCell;
use std::collections::BTreeSet;

use catalog::{Bindings, FullType, Namespace, Oid, ViewSource, ViewType};
use parser::Reviser;
use parser::ast::{
    Alias, Call, CallArguments, ColumnName, Expression, FromFunction, Literal, QualifiedName,
    Quantifier, SubqueryUse, Subscript, TypeName,
};
use types::{Function, Type, signature};

use super::choices::{Callee, Choices, Site};
use super::comparisons::{are_quoted, with_pairs_wrapped};
use super::hidden_home;
use crate::query::default_name;

pub(super) struct Revision<'a> {
    choices: &'a Choices,
    /// Those of the routine, if it is no view.
    bindings: Option<&'a Bindings>,
    names: &'a Namespace,
    /// The names that columns of the targets have taken since the text was bound.
    taken: BTreeSet<String>,
    /// The types of the casts that it has added, each under a name that no text spells.
    types: RefCell<Vec<ViewType>>,
}

impl<'a> Revision<'a> {
    pub fn new(choices: &'a Choices, bindings: Option<&'a Bindings>, names: &'a Namespace) -> Self {
        let mut taken = BTreeSet::new();
        let sources = bindings.iter().flat_map(|it| &it.sources);
        for source in sources.filter(|it| choices.targets.contains(&it.relation)) {
            let now = names.catalog.column_names(source.relation).into_iter();
            let new = now
                .enumerate()
                .filter(|(at, it)| source.columns.get(*at) != Some(it));
            taken.extend(new.filter_map(|it| it.1));
        }
        Self {
            choices,
            bindings,
            names,
            taken,
            types: RefCell::default(),
        }
    }

    pub fn into_types(self) -> Vec<ViewType> {
        self.types.into_inner()
    }

    fn cast(&self, value: Expression, to: FullType) -> Expression {
        let (mut types, to) = (self.types.borrow_mut(), placeholder(self.names, to));
        let cast = Expression::Cast(value.into(), named(&to));
        if !types.contains(&to) {
            types.push(to);
        }
        cast
    }

    fn column(&self, column: &ColumnName) -> Option<Expression> {
        let reference = self.choices.columns.get(&column.location.0)?;
        let needs_it = match (&column.table, &reference.explicit) {
            (None, _) => self.taken.contains(&column.name),
            (Some(_), Expression::Column(_) | Expression::Coalesce(_)) => false,
            // It is a parameter, after the routine's name or before that of a field.
            (Some(_), _) => self.choices.is_renamed || self.taken.contains(&column.name),
        };
        (needs_it || reference.is_outdated).then(|| reference.explicit.clone())
    }

    fn call(&self, written: &Call) -> Option<Expression> {
        let QualifiedName { schema, name } = &written.function;
        let site = self
            .choices
            .called
            .contains(name)
            .then(|| Site::of(written));
        let chosen = site.and_then(|it| self.choices.calls.get(&it));
        let (function, has_rivals) = match chosen.map(|it| it.0) {
            Some(Callee::Type) => {
                let value = crate::user_type::plain_arguments(written)?.first()?.clone();
                return Some(Expression::Cast(value.into(), type_name(&written.function)));
            }
            Some(Callee::Routine(oid, _)) => self.routine(oid, schema.is_some())?,
            Some(Callee::Extension(extension)) => self.extension_function(extension, written)?,
            None => (self.library_function(&written.function)?, false),
        };
        let conversions = chosen.map_or(&[][..], |it| &it.1);
        let is_positional = written.names.is_empty() && !written.is_variadic;
        let has_casts = has_rivals
            && conversions.iter().any(Option::is_some)
            && (is_positional || matches!(chosen, Some((Callee::Routine(..), _))));
        let gathered = match chosen {
            Some((Callee::Routine(_, first), _)) if has_rivals => *first,
            _ => None,
        };
        if function == written.function && !has_casts && gathered.is_none() {
            return None;
        }
        let mut call = Call {
            function,
            ..written.clone()
        };
        if has_casts {
            self.cast_arguments(&mut call, conversions);
        }
        if let (Some(first), CallArguments::All(all)) = (gathered, &mut call.arguments) {
            let elements = all.split_off(first);
            all.push(Expression::Array(elements));
            call.is_variadic = true;
        }
        Some(Expression::Call(call.into()))
    }

    fn cast_arguments(&self, call: &mut Call, conversions: &[Option<FullType>]) {
        let (arguments, keys) = match &mut call.arguments {
            CallArguments::Star => return,
            CallArguments::All(all) => (all, &mut [][..]),
            // With DISTINCT, each key of an aggregate's order must repeat an argument.
            CallArguments::Distinct(all) => (all, &mut call.order[..]),
        };
        for (argument, ty) in arguments.iter_mut().zip(conversions) {
            if let Some(cast) = ty.map(|ty| self.cast(argument.clone(), ty)) {
                let repeats = keys.iter_mut().filter(|it| it.expression == *argument);
                repeats.for_each(|it| it.expression = cast.clone());
                *argument = cast;
            }
        }
    }

    /// Whether a type has had another name since the text was bound.
    fn is_renamed(&self, TypeName { schema, name, .. }: &TypeName) -> bool {
        let catalog = &self.names.catalog;
        let then = self
            .bindings
            .and_then(|it| it.referents().type_spelled(schema.as_deref(), name));
        let owner = then.and_then(|(ty, domain)| catalog.object(catalog.type_owner(ty, domain)?));
        owner.is_some_and(|it| it.name() != name)
    }

    /// A name that leads to a routine, and whether it leads to any other.
    fn routine(&self, oid: Oid, has_schema: bool) -> Option<(QualifiedName, bool)> {
        let routine = self.names.catalog.routine(oid)?;
        let (name, home) = (&routine.name, self.names.catalog.schema(routine.schema)?);
        let is_alone = !has_schema
            && matches!(self.names.routines(None, name)[..], [only] if only.oid == oid)
            && !signature::is_built_in(name);
        let function = QualifiedName {
            schema: (!is_alone).then(|| home.name.clone()),
            name: name.clone(),
        };
        let mut extensions = catalog::AvailableExtension::ALL.iter();
        let has_rivals = self.names.routines(Some(&home.name), name).len() > 1
            || self
                .names
                .type_named(function.schema.as_deref(), name)
                .is_some()
            || extensions.any(|it| !Function::named(&format!("{}.{name}", it.name)).is_empty());
        Some((function, has_rivals))
    }

    fn extension_function(&self, extension: &str, call: &Call) -> Option<(QualifiedName, bool)> {
        let (catalog, name) = (&self.names.catalog, call.function.name.clone());
        let home = match catalog.extension_named(extension)?.schema {
            Some(schema) => &catalog.schema(schema)?.name,
            None => "pg_catalog",
        };
        let has_rivals = catalog.routines_named(&name).next().is_some();
        let needs_schema = has_rivals
            || call.function.schema.is_some()
            || hidden_home(self.names, extension).is_some();
        let schema = needs_schema.then(|| home.to_owned());
        Some((QualifiedName { schema, name }, has_rivals))
    }

    fn library_function(
        &self,
        QualifiedName { schema, name }: &QualifiedName,
    ) -> Option<QualifiedName> {
        let needs_schema = match schema.as_deref() {
            None => !self.names.routines(None, name).is_empty(),
            Some("pg_catalog" | "information_schema" | "ledgerline") => false,
            // It is one that an extension has too.
            Some(_) => true,
        };
        needs_schema.then(|| built_in(name))
    }

    /// What uses an extension's operator, in a form that finds it though its schema is off the path.
    fn comparison(&self, written: &Expression) -> Option<Expression> {
        use Expression::{In, IsDistinct, NullIf, Operator, Quantified, Subquery};
        let extension = self.choices.operators.get(&Site::of(written))?;
        let home = hidden_home(self.names, extension);
        let catalog = &self.names.catalog;
        let qualified = |name: &str| match (name.rsplit_once('.'), home) {
            (None, home) => Some(format!("{}.{name}", home?)),
            (Some((schema, symbol)), _) => {
                let home = catalog.schema(catalog.extension_named(extension)?.schema?)?;
                (home.name != schema).then(|| format!("{}.{symbol}", home.name))
            }
        };
        // An array's elements are compared as their type says, whatever the path.
        let array = |values: &[Expression]| {
            Some(self.cast(
                Expression::Array(values.to_vec()),
                (Type::Citext.array()?, None),
            ))
        };
        // An array of a null is equal to another.
        let array_or_null = |it: &Expression| {
            let null = Expression::Literal(Literal::Null);
            Some(NullIf(
                [array(std::slice::from_ref(it))?, array(&[null])?].into(),
            ))
        };
        let pairs = home.and(self.choices.caseless_pairs.get(&Site::of(written)));
        if let Some(rows) = pairs.and_then(|it| with_pairs_wrapped(written, it, array_or_null)) {
            return Some(rows);
        }
        Some(match written {
            Operator(name, operands) => Operator(qualified(name)?, operands.clone()),
            Quantified(name, word, pair) => Quantified(qualified(name)?, *word, pair.clone()),
            Subquery(subquery) => {
                let mut subquery = subquery.clone();
                let (SubqueryUse::Any(_, name) | SubqueryUse::All(_, name)) = &mut subquery.usage
                else {
                    return None;
                };
                *name = qualified(name)?;
                Subquery(subquery)
            }
            _ if home.is_none() => return None,
            In(subject, all) if are_quoted(all) => {
                let pair = [Expression::clone(subject), array(all)?];
                Quantified(qualified("=")?, Quantifier::Any, pair.into())
            }
            IsDistinct(pair) => IsDistinct([array(&pair[..1])?, array(&pair[1..])?].into()),
            NullIf(pair) => {
                let unwanted = self.cast(pair[1].clone(), (Type::Citext, None));
                let rest =
                    Call::plain(built_in("array_remove"), vec![array(&pair[..1])?, unwanted]);
                let first = Subscript::One(Expression::Literal(Literal::Integer(1)));
                let value =
                    Expression::Subscript(Expression::Call(rest.into()).into(), vec![first]);
                // Like NULLIF, this may stand in FROM.
                Expression::Coalesce(vec![value])
            }
            _ => return None,
        })
    }

    fn source(&self, table: &QualifiedName) -> Option<&ViewSource> {
        (self.bindings?.referents()).source_spelled(table.schema.as_deref(), &table.name)
    }

    /// Aliases under which the columns of a function in FROM have the names that they had.
    fn columns_as_then(&self, function: &FromFunction, given: &[String]) -> Option<Vec<String>> {
        let owner = self.choices.row_sources.get(&Site::of(function))?;
        let row = self.bindings?.rows.iter().find(|it| it.owner == *owner)?;
        let now = Some(self.names.catalog.column_names(*owner)).filter(|it| *it != row.columns)?;
        let (mut given, mut aliases) = (given.iter().cloned(), Vec::new());
        for (at, now) in now.iter().enumerate() {
            let alias = match row.columns.get(at).cloned().flatten() {
                Some(then) => given.next().unwrap_or(then),
                None => format!("unread {}", aliases.len() + 1),
            };
            aliases.extend(now.is_some().then_some(alias));
        }
        aliases.extend(given);
        Some(aliases)
    }
}

impl Reviser for Revision<'_> {
    fn expression(&self, written: &Expression) -> Option<Expression> {
        match written {
            Expression::Column(column) => self.column(column),
            Expression::Call(call) => self.call(call),
            Expression::Field(record, Some(name)) if !self.choices.fields.is_empty() => {
                let now = self.choices.fields.get(&Site::of(&(record, name)))?;
                Some(Expression::Field(record.clone(), Some(now.clone())))
            }
            // It stays, but an output that is named after its type needs an alias.
            Expression::Cast(_, to) if self.is_renamed(to) => Some(written.clone()),
            _ if self.choices.operators.is_empty() => None,
            _ => self.comparison(written),
        }
    }

    fn output_name(&self, written: &Expression) -> Option<String> {
        name_to_keep(written)
    }

    fn fields(&self, record: &Expression) -> Option<Vec<Expression>> {
        let names = self.choices.spreads.get(&Site::of(record))?.iter();
        Some(
            names
                .map(|it| Expression::Field(record.clone().into(), Some(it.clone())))
                .collect(),
        )
    }

    fn alias_of_functions(&self, all: &[FromFunction], alias: Option<&Alias>) -> Option<Alias> {
        let (first, given) = (all.first()?, alias.map_or(&[][..], |it| &it.columns));
        let name = alias
            .map(|it| it.name.clone())
            .or_else(|| name_to_keep(&first.call))?;
        let columns = self.columns_as_then(first, given);
        let is_renamed = || match self.expression(&first.call) {
            Some(Expression::Call(call)) => alias.is_none() && call.function.name != name,
            other => alias.is_none() && other.is_some(),
        };
        (columns.is_some() || is_renamed()).then(|| Alias {
            name: name.clone(),
            columns: columns.unwrap_or_default(),
        })
    }

    fn target_column(&self, table: &QualifiedName, column: &str) -> Option<String> {
        let source = self.source(table)?;
        let at = (source.columns.iter()).position(|it| it.as_deref() == Some(column))?;
        let mut now = self.names.catalog.column_names(source.relation).into_iter();
        now.nth(at)?.filter(|it| it != column)
    }

    fn constraint(&self, table: &QualifiedName, name: &str) -> Option<String> {
        let table = self.names.catalog.table(self.source(table)?.relation)?;
        Some(self.bindings?.constraint(table, name)?.name.clone()).filter(|it| it != name)
    }
}

/// What an output is called for want of an alias, unless a subquery in it says, and so keeps it.
pub(super) fn name_to_keep(output: &Expression) -> Option<String> {
    let name = default_name(output, &|_| Some("?column?"));
    (name != "?column?").then(|| name.to_owned())
}

/// A spelling of a type that no text has, and that printing replaces by its present name.
pub(super) fn placeholder(names: &Namespace, (ty, domain): FullType) -> ViewType {
    let name = format!("type {}", names.catalog.type_oid(ty, domain));
    ViewType {
        schema: None,
        name,
        ty,
        domain,
    }
}

pub(super) fn named(ViewType { schema, name, .. }: &ViewType) -> Box<TypeName> {
    let (schema, name) = (schema.clone(), name.clone());
    type_name(&QualifiedName { schema, name })
}

fn built_in(name: &str) -> QualifiedName {
    QualifiedName {
        schema: Some("pg_catalog".to_owned()),
        name: name.to_owned(),
    }
}

fn type_name(QualifiedName { schema, name }: &QualifiedName) -> Box<TypeName> {
    Box::new(TypeName {
        schema: schema.clone(),
        name: name.clone(),
        modifiers: Vec::new(),
        is_array: false,
    })
}
