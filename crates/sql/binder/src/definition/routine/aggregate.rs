//! CREATE AGGREGATE.

use std::rc::Rc;

use catalog::{
    Aggregation, Body, ParameterMode, Privileges, Routine, RoutineKind, RoutineType, Stability,
    Support,
};
use parser::ast::QualifiedName;
use parser::ast::definition::CreateAggregate;
use types::signature::{self, Pattern};
use types::{SqlError, SqlState, Type};

use super::create::check_pseudo_types;
use crate::Bound;
use crate::definition::editor::Editor;
use crate::definition::refuse;

impl Editor<'_> {
    pub(super) fn create_aggregate(&mut self, create: &CreateAggregate) -> Bound<()> {
        if create
            .parameters
            .iter()
            .any(|it| it.mode != ParameterMode::In)
        {
            return Err(SqlError::unsupported("VARIADIC in an aggregate"));
        }
        let state = self.parameter_type(&create.state)?;
        let inputs = create
            .parameters
            .iter()
            .map(|it| self.parameter_type(&it.ty));
        let inputs = [Ok(state)]
            .into_iter()
            .chain(inputs)
            .collect::<Bound<Vec<_>>>()?;
        let (transition, next) = self.support(&create.transition, &inputs)?;
        if specimen(next) != specimen(state) {
            return refuse(
                SqlState::DATATYPE_MISMATCH,
                format!(
                    "return type of transition function {} is not that of the state",
                    create.transition
                ),
            );
        }
        let (finish, returns) = create
            .finish
            .as_ref()
            .map(|it| self.support(it, &[state]))
            .transpose()?
            .unzip();
        let body = Body::Aggregate(Aggregation {
            transition,
            state,
            initial: create.initial.clone(),
            finish,
        });
        let mut routine = self.new_routine(
            RoutineKind::Aggregate,
            &create.name,
            &create.parameters,
            body,
        )?;
        (routine.returns, routine.traits.stability) =
            (returns.unwrap_or(state), Stability::Immutable);
        check_pseudo_types(&routine)?;
        self.configure_routine(&mut routine, &create.options)?;
        self.put_routine(routine, create.or_replace).map(drop)
    }

    /// The function of this name that takes `inputs`, and what it returns.
    fn support(
        &self,
        name: &QualifiedName,
        inputs: &[RoutineType],
    ) -> Bound<(Support, RoutineType)> {
        let schema = name.schema.as_deref();
        let with_library = schema.is_none_or(|it| it == "pg_catalog");
        schema
            .filter(|_| !with_library)
            .map(|it| self.usable_schema(it))
            .transpose()?;
        let mut own = self.names.routines(schema, &name.name);
        own.retain(|it| {
            it.kind == RoutineKind::Function
                && !it.returns_set
                && it.inputs().count() == inputs.len()
        });
        // An overload for just these domains wins over those for their base types, the library's too.
        let is_exact = |it: &Rc<Routine>| it.signature() == inputs;
        let has_exact =
            inputs.iter().any(|it| it.modifier().is_some()) && own.iter().any(|it| is_exact(it));
        own.retain(|it| !has_exact || is_exact(it));
        let library = (with_library && !has_exact).then_some(self.names.cluster_version);
        let ahead = (own
            .iter()
            .take_while(|it| self.names.precedes_library(it.schema)))
        .count();
        let overloads = Vec::from_iter(own.iter().map(|it| {
            let wanted = it.signature();
            let is_another = |at: &usize| wanted[*at].modifier() != inputs[*at].modifier();
            signature::Overload {
                patterns: wanted.iter().map(|it| it.pattern()).collect(),
                domains: (0..wanted.len())
                    .filter(|it| wanted[*it].modifier().is_some() && is_another(it))
                    .collect(),
            }
        }));
        let types = Vec::from_iter(inputs.iter().map(|it| Some(specimen(*it))));
        let is_polymorphic = inputs
            .iter()
            .any(|it| matches!(it, RoutineType::Polymorphic(_)));
        let (support, declared, settled) =
            match signature::choose_routine(&name.name, library, &overloads, ahead, &types)? {
                Some(place) => {
                    self.require(Privileges::EXECUTE, own[place].oid)?;
                    let declared = own[place].returns.pattern();
                    (
                        Support::Routine(own[place].oid),
                        declared,
                        signature::instantiate(declared, &overloads[place].patterns, &types)?,
                    )
                }
                None => {
                    let found = signature::function(&name.name, &types)?;
                    (
                        Support::BuiltIn(name.name.clone()),
                        found.function.declaration().returns,
                        found.returns,
                    )
                }
            };
        match is_polymorphic && !matches!(declared, Pattern::Exactly(_)) {
            true => Ok((support, RoutineType::Polymorphic(declared.oid()))),
            false => Ok((support, RoutineType::Plain(settled, None))),
        }
    }
}

/// A type that `ty` may stand for, and that only a polymorphic function takes if `ty` is polymorphic.
fn specimen(ty: RoutineType) -> Type {
    let nobodys = Type::Enum(catalog::Oid::FIRST_FREE.0);
    match ty.pattern() {
        Pattern::Exactly(ty) => ty,
        Pattern::AnyArray | Pattern::AnyCompatibleArray => nobodys.array().unwrap_or(nobodys),
        _ => nobodys,
    }
}
