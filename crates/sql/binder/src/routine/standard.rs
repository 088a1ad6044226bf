//! `BEGIN ATOMIC` and `RETURN` bodies: noting what their names mean, and binding them so ever after.
//!
//! A body that was stored below cluster version 7 has no [`Bindings`]. Its names are looked up on the
//! path that it was made with, and `definition::routine::unbound` sees that no definition changes
//! what they lead to.

use std::rc::Rc;

use catalog::{Actor, Bindings, Body, BoundRow, Namespace, Needs, Oid, Role, Routine, ViewRow};
use parser::ast::Statement;
use types::SqlError;
use types::signature::Pattern;

use super::{Environment, ValueType};
use crate::any_style::in_any_style;
use crate::inputs::Inputs;
use crate::query::{Noted, Views, Wording};
use crate::scope::Scope;
use crate::{Bound, BoundStatement, ResultColumn, Work};

/// A routine whose body has been given its bindings.
pub struct BoundBody {
    pub routine: Routine,
    /// Those of its last statement.
    pub columns: Option<Vec<ResultColumn>>,
    pub wording: Wording,
    pub needs: Needs,
}

/// Binds a statement of a body in SQL, quoted or not, whose inputs have these types.
pub fn bind_in_body(
    statement: &Statement,
    routine: &Routine,
    (types, collation): (Vec<ValueType>, Option<types::Collation>),
    names: &Namespace,
) -> Bound<BoundStatement> {
    let inputs = Inputs::of_routine(Environment {
        collation,
        ..Environment::of_inputs(routine, types)
    });
    let Body::Standard {
        search_path,
        mentions,
        bindings,
        text: _,
    } = &routine.body
    else {
        return crate::bind_statement(statement, names, inputs, &|_| {});
    };
    match bindings {
        Some(bindings) => crate::bind_statement(statement, names, inputs, &|scope| {
            scope.views = Views::Running(bindings.clone());
        }),
        None => crate::bind_statement(statement, &on_path(names, search_path), inputs, &|scope| {
            // A caller that may not use a schema is not led to a namesake in the next.
            scope.resolver.enter_view();
            scope.looked_up_by = Some(routine.owner);
            scope.made_with = Some([&mentions[..], &[routine.oid]].concat());
        }),
    }
}

/// `names`, with these schemas as its search path.
pub fn on_path(names: &Namespace, schemas: &[Oid]) -> Namespace {
    let schemas = schemas.iter().filter_map(|it| names.catalog.schema(*it));
    Namespace {
        // No temporary table may take the place of a permanent one that a body was made with.
        path: Rc::from_iter(
            schemas
                .map(|it| it.name.clone())
                .chain([catalog::PG_TEMP.into()]),
        )
        .into(),
        ..names.clone()
    }
}

/// A routine that was stored with no bindings, with those that its body has under `names`.
pub fn with_bindings(routine: &Routine, names: &Namespace) -> Bound<BoundBody> {
    let Body::Standard {
        search_path,
        mentions,
        ..
    } = &routine.body
    else {
        unreachable!("only a standard body has bindings")
    };
    let names = Namespace {
        actor: Actor::new(Role::LEDGERLINE),
        ..on_path(names, search_path)
    };
    let made_with = [&mentions[..], &[routine.oid]].concat();
    let text = routine.standard_text().unwrap_or_default();
    in_any_style(&names, text, |it| bind_body(routine, it, Some(&made_with)))
}

/// Binds a standard body afresh, with each `*` spelled out if it can be. See [`Scope::made_with`].
pub fn bind_body(
    routine: &Routine,
    names: &Namespace,
    made_with: Option<&[Oid]>,
) -> Bound<BoundBody> {
    let bind = |text: &str| note_meanings(routine, text, names, made_with);
    let mut text = routine.standard_text().unwrap_or_default().to_owned();
    let mut body = bind(&text)?;
    while let Some(spelled_out) = body.wording.settle_stars(&text)?
        && parser::spelling_of_body(&spelled_out).is_ok()
        && let Ok(same) = bind(&spelled_out)
    {
        (text, body) = (spelled_out, same);
    }
    Ok(body)
}

/// The variables of a routine that is not polymorphic.
pub fn inputs_of(routine: &Routine) -> Inputs {
    let types = routine.inputs().map(|it| match it.ty.pattern() {
        Pattern::Exactly(ty) => ValueType::new(ty, it.ty.modifier()),
        _ => unreachable!("a polymorphic body is bound only when it is called"),
    });
    Inputs::of_routine(Environment::of_inputs(routine, types.collect()))
}

fn note_meanings(
    routine: &Routine,
    text: &str,
    names: &Namespace,
    made_with: Option<&[Oid]>,
) -> Bound<BoundBody> {
    let mut views = Views::Defining(Noted::of_body());
    let (mut wording, mut mentions, mut needs, mut columns) = Default::default();
    for statement in parser::parse_standard_body(text)? {
        let mut inputs = inputs_of(routine);
        let mut scope = Scope {
            views,
            wording,
            mentions,
            needs,
            made_with: made_with.map(<[Oid]>::to_vec),
            ..Scope::new(names, &mut inputs)
        };
        let work;
        (work, columns) = crate::work(&statement, &mut scope)?;
        if matches!(work, Work::Utility) {
            let feature = "a utility statement in an unquoted function body";
            return Err(SqlError::unsupported(feature));
        }
        (views, wording, mentions, needs) =
            (scope.views, scope.wording, scope.mentions, scope.needs);
    }
    let Views::Defining(Noted { sources, rows, .. }) = views else {
        unreachable!("expanding a view puts this back")
    };
    let bindings = Bindings {
        label: routine.name.clone(),
        sources,
        types: wording.types.clone(),
        literals: wording.named_literals(),
        rows: rows.iter().map(|it| bound_row(&it.0, names)).collect(),
        routines: wording.routines.iter().cloned().collect(),
        extensions: wording.extensions.borrow().iter().cloned().collect(),
        hidden_extensions: wording.hidden_extensions.borrow().iter().copied().collect(),
        has_old_overloads: wording.has_old_overloads,
        calls_new_built_ins: wording.calls_new_built_ins,
        constraints: wording.constraints.iter().cloned().collect(),
    };
    let mut mentions = mentions.into_inner();
    mentions.extend(bindings.sources.iter().map(|it| it.relation));
    mentions.extend(bindings.rows.iter().map(|it| it.owner));
    let literals = bindings.literals.iter();
    mentions.extend(literals.filter_map(|it| names.catalog.type_owner(it.ty, None)));
    mentions.remove(&routine.oid);
    let body = Body::Standard {
        text: text.to_owned(),
        search_path: names.schemas().map(|it| it.oid).collect(),
        mentions: mentions.into_iter().collect(),
        bindings: Some(bindings.into()),
    };
    Ok(BoundBody {
        routine: Routine {
            body,
            ..routine.clone()
        },
        columns,
        wording,
        needs,
    })
}

fn bound_row(row: &ViewRow, names: &Namespace) -> BoundRow {
    let columns = names.catalog.column_names(row.owner);
    let shown = (0..)
        .zip(&columns)
        .filter_map(|(at, it)| Some((at, it.as_ref()?)));
    let read = shown
        .enumerate()
        .filter(|(place, (_, name))| *place < row.aliased || row.read.contains(name));
    BoundRow {
        owner: row.owner,
        read: read.map(|(_, (at, _))| at).collect(),
        columns,
    }
}
