//! The names of types, and the enums behind some of them.

use std::rc::Rc;

use catalog::{FullType, Namespace, Oid, UserType};
use parser::ast::TypeName;
use types::signature::{self, array_of};
use types::{Array, Label, Modifier, SqlError, SqlState, Type, Value};

use crate::Bound;
use crate::resolver::Resolver;
use crate::scope::Scope;

const EFFORT_FOR_A_LABEL: usize = 64;

pub fn named_type(names: &Namespace, written: &TypeName) -> Bound<(Type, Option<Modifier>)> {
    resolve_type(&Resolver::new(names), written)
}

/// As a client would declare it. See [`Resolver::domain_declared_as`].
pub fn parameter_type(names: &Namespace, written: &TypeName) -> Bound<Type> {
    let (ty, modifier) = named_type(names, written)?;
    match names.catalog.domain_of(ty, modifier) {
        Some((named, domain)) if domain.ty == ty => Ok(Type::Enum(named.oid.0)),
        Some((named, _)) => array_of(Type::Enum(named.oid.0)),
        None => Ok(ty),
    }
}

pub fn resolve_type(resolver: &Resolver, written: &TypeName) -> Bound<(Type, Option<Modifier>)> {
    let TypeName {
        schema,
        name,
        is_array,
        ..
    } = written;
    if let Some(schema) = schema.as_ref().filter(|it| resolver.is_closed(it)) {
        return Err(catalog::denied_for("schema", schema));
    }
    let is_built_in = matches!(schema.as_deref(), None | Some("pg_catalog"));
    let made = |name| resolver.type_named(schema.as_deref(), name);
    // Until the cluster has a built-in type, its name may be a user's.
    let is_early = |ty: &Type| ty.since().is_some_and(|it| it > resolver.cluster_version());
    let built_in =
        Type::built_in(name).filter(|it| is_built_in && !(is_early(it) && made(name).is_some()));
    let array = |(ty, domain): FullType| Some((array_of(ty).ok()?, domain));
    let ty = (built_in.map(|it| (it, None)))
        .or_else(|| made(name))
        .or_else(|| array(made(name.strip_prefix('_')?)?));
    let ty = ty.ok_or_else(|| match schema {
        _ if (is_built_in && signature::is_missing_type(name))
            || schema.as_deref() == Some("information_schema") =>
        {
            SqlError::unsupported(format!("the type {name}"))
        }
        _ if is_built_in && pg_catalog::Relation::named("pg_catalog", name).is_some() => {
            SqlError::unsupported("a system catalog's row type")
        }
        Some(schema) if !is_built_in && !resolver.has_schema(schema) => SqlError::new(
            SqlState::INVALID_SCHEMA_NAME,
            format!("schema \"{schema}\" does not exist"),
        ),
        _ => {
            let schema = schema.as_ref().map_or(String::new(), |it| format!("{it}."));
            let brackets = if *is_array { "[]" } else { "" };
            SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("type \"{schema}{name}{brackets}\" does not exist"),
            )
        }
    })?;
    if let Some(version) = ty.0.since() {
        resolver.require_version(version, ty.0)?;
    }
    modified(ty, written)
}

/// Applies the modifiers and the brackets that follow the name of `ty`.
pub fn modified((ty, domain): FullType, written: &TypeName) -> Bound<FullType> {
    if (domain.is_some() || ty.scalar().is_row()) && !written.modifiers.is_empty() {
        let message = format!("type modifier is not allowed for type \"{}\"", written.name);
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    }
    if domain.is_some() && written.is_array && ty != ty.scalar() {
        return Err(SqlError::unsupported("an array of a domain over an array"));
    }
    let modifier = Modifier::new(ty, &written.modifiers)?.or(domain);
    Ok((if written.is_array { array_of(ty)? } else { ty }, modifier))
}

/// A [`Type`] shows an enum or a composite type by its OID. This puts the names in.
pub fn name_types(names: &Namespace, mut error: SqlError) -> SqlError {
    if !["enum(", "composite("]
        .iter()
        .any(|it| error.message.contains(it))
    {
        return error;
    }
    for it in names.catalog.objects() {
        if let Some((ty, None)) = it.own_type() {
            error.message = error.message.replace(&ty.to_string(), it.name());
        }
    }
    error
}

/// An enum's values, in their order.
pub fn labels_of(enumeration: &UserType) -> Bound<Array> {
    base::effort::progress(EFFORT_FOR_A_LABEL * enumeration.labels.len());
    let labels = enumeration.labels.iter().map(|it| {
        let (number, name) = (it.rank, it.name.as_str().into());
        Label { number, name }.into()
    });
    Array::list(array_of(Type::Enum(enumeration.oid.0))?, labels.collect())
}

impl Scope<'_> {
    /// The enum that `ty` is, or is an array of, and its values in their order.
    pub fn labels(&self, ty: Type) -> Bound<(Rc<UserType>, Value)> {
        let found = self.resolver.user_type(Oid(ty.scalar().oid()));
        let found = found.ok_or_else(|| {
            SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("type {ty} does not exist"),
            )
        })?;
        if let Some(labels) = self.enum_labels.borrow().get(&found.oid) {
            return Ok((found.clone(), labels.clone()));
        }
        let labels = Value::from(labels_of(found)?);
        self.resolver.note_labels(found.oid);
        (self.enum_labels.borrow_mut()).insert(found.oid, labels.clone());
        Ok((found.clone(), labels))
    }
}
