//! A call of a user's function or aggregate, and CALL.

use catalog::{Column, Extent, FullType, Parameter, Privileges, Routine, RoutineKind, RoutineType};
use parser::ast::{Call, CallArguments, Expression, QualifiedName, TypeName};
use types::signature::{self, Pattern};
use types::{
    Collation, Expr, Function, Modifier, Operation, RoutineCall, Service, SqlError, SqlState, Type,
    Value,
};

use super::overloads::{Reading, choose, passed};
use super::template::template;
use crate::algebra::Relation;
use crate::call::wrong_kind;
use crate::coerce::types_of;
use crate::scope::{Clause, Scope, Typed};
use crate::{Bound, Derivation, ResultColumn, Work};

/// A call whose arguments have been converted.
pub(super) struct Applied {
    /// As a [`RoutineCall`] has them.
    pub operands: Vec<Expr>,
    /// For each input, the type and the domain to which it has been converted.
    pub inputs: Vec<ResultColumn>,
    returns: Type,
    modifier: Option<Modifier>,
    outputs: Vec<ResultColumn>,
    collation: Option<Collation>,
}

impl Scope<'_> {
    /// `None` if the call is the library's to bind.
    pub(crate) fn routine_call(&mut self, call: &Call) -> Bound<Option<Typed>> {
        let (name, routines) = (&call.function, self.routines_named(&call.function)?);
        if routines.is_empty() {
            return Ok(None);
        }
        let written = match &call.arguments {
            CallArguments::Star => &[][..],
            CallArguments::All(all) | CallArguments::Distinct(all) => all,
        };
        let is_plain = matches!(call.arguments, CallArguments::All(_))
            && call.filter.is_none()
            && call.order.is_empty()
            && call.over.is_none();
        let captured = Vec::from_iter(self.levels.iter().map(|it| it.captures.len()));
        let mut arguments = self.bind_all_but_rows(written)?;
        let extension = self.extension_function(name);
        let reading = match self.chooses_as_of_old(&routines) {
            true => {
                super::old_overloads::choose(call, routines, &arguments, self.library_version())?
            }
            false => self.choose_minding_cursors((call, &arguments), routines, |routines| {
                self.choose_on_path(call, routines, &arguments, extension.as_deref())
            })?,
        };
        if let Some(reading) = &reading {
            self.note_reading(call, reading, &arguments);
        }
        self.bind_rows(written, &mut arguments, reading.as_ref())?;
        let Some(reading) = reading else {
            if !is_plain || call.is_variadic || signature::is_aggregate(&name.name) {
                return Ok(None);
            }
            let name = extension.unwrap_or(name.name.clone());
            return self.plain_call(&name, arguments, &call.names).map(Some);
        };
        let routine = reading.routine.clone();
        let collation = Derivation::among(&arguments)?;
        let mut applied = self.apply_routine(&reading, arguments)?;
        check_kind(&routine, name, is_plain)?;
        if routine.kind == RoutineKind::Aggregate {
            // The arguments are bound again, perhaps in an outer query, whose columns are then not read here.
            for (level, count) in self.levels.iter_mut().zip(captured) {
                level.captures.truncate(count);
            }
            let group = self.group_as_array(call, &reading)?;
            applied.operands.splice(..applied.inputs.len(), [group]);
            applied.operands.extend(template(&applied.inputs)?);
        }
        Ok(Some(
            self.result_of_routine(&routine, applied)?
                .deriving(collation),
        ))
    }

    /// A `ROW(..)` is left for [`bind_rows`](Self::bind_rows), since its parameter gives its values their types.
    pub(super) fn bind_all_but_rows(&mut self, written: &[Expression]) -> Bound<Vec<Typed>> {
        let bind = |it: &Expression| match it {
            Expression::Row(_) => Ok(Typed::new(Expr::Constant(Value::Null), Type::Record)),
            _ => self.bind(it),
        };
        written.iter().map(bind).collect()
    }

    pub(super) fn bind_rows(
        &mut self,
        written: &[Expression],
        arguments: &mut [Typed],
        reading: Option<&Reading>,
    ) -> Bound<()> {
        for (place, row) in written
            .iter()
            .enumerate()
            .filter(|it| matches!(it.1, Expression::Row(_)))
        {
            let ty = match reading.map(|it| it.patterns[place]) {
                Some(Pattern::Exactly(ty)) => ty,
                _ => Type::Record,
            };
            arguments[place] = self.bind_as(row, ty, signature::Coercion::Implicit)?;
        }
        Ok(())
    }

    fn result_of_routine(&mut self, routine: &Routine, applied: Applied) -> Bound<Typed> {
        if routine.returns_set {
            self.admit_set()?;
        }
        // It may call `set_config`.
        self.inputs.sets_variables |= routine.is_volatile();
        let call = RoutineCall {
            oid: routine.oid.0,
            returns: applied.returns,
            returns_set: routine.returns_set,
            is_volatile: routine.is_volatile(),
            collation: applied.collation,
        };
        let callee = Operation::Service(Service::Routine(call));
        self.note_call(callee);
        let expr = Expr::Apply(callee, applied.operands);
        let modifier = if routine.returns_outputs() {
            self.record_modifier(applied.outputs)
        } else {
            applied.modifier
        };
        Ok(Typed {
            modifier,
            ..Typed::new(expr, applied.returns)
        })
    }

    pub(super) fn apply_routine(
        &mut self,
        reading: &Reading,
        arguments: Vec<Typed>,
    ) -> Bound<Applied> {
        let (routine, parameters) = (&*reading.routine, passed(&reading.routine));
        self.need_to_call(routine);
        let collation = self.collation_inside(routine, Derivation::among(&arguments)?);
        let (mut patterns, mut types) = (reading.patterns.clone(), types_of(&arguments));
        let mut domains = self.domains_given(&patterns, &arguments);
        domains.extend(self.domains_omitted(reading));
        let modifier_of = |ty: RoutineType| ty.modifier().or(domain_for(ty.pattern(), &domains));
        let mut given = vec![Vec::new(); parameters.len()];
        (reading.places.iter().zip(arguments)).for_each(|(place, it)| given[*place].push(it));
        for (parameter, _) in parameters.iter().zip(&given).filter(|it| it.1.is_empty()) {
            patterns.push(parameter.ty.pattern());
            types.push(parameter.default.as_ref().and_then(|it| it.1));
        }
        let settle = |pattern: Pattern| signature::instantiate(pattern, &patterns, &types);
        let (mut operands, mut fields) = (Vec::new(), Vec::new());
        for (place, (parameter, given)) in parameters
            .iter()
            .zip(given)
            .enumerate()
            .filter(|it| it.1.0.mode.is_input())
        {
            let ty = settle(parameter.ty.pattern())?;
            let domain = domain_for(parameter.ty.pattern(), &domains);
            fields.push(ResultColumn {
                modifier: domain,
                ..ResultColumn::new(&types::Field::unnamed(place, ty).name, ty)
            });
            let is_fitted = given
                .iter()
                .all(|it| it.ty.is_some() || is_spared(it, routine));
            let is_of_base_type = domain.is_none() && settle_on_a_base_type(parameter, &given);
            let mut operand = match reading.gathers && place + 1 == parameters.len() {
                true => self.gathered(parameter, ty, given)?,
                false => self.argument_bound(parameter, (ty, domain), given)?,
            };
            // A cast from a domain to its base type takes no operation, but decides what the routine gives.
            if is_of_base_type {
                self.mark_type(&mut operand, ty);
            }
            operands.push(match domain.is_none() || is_fitted {
                true => operand,
                false => self.fit_argument(Typed::new(operand, ty), parameter, (ty, domain))?,
            });
        }
        if routine.is_polymorphic() {
            operands.extend(template(&fields)?);
        }
        let outputs = (routine.outputs().zip(routine.output_names())).map(|(it, name)| {
            Ok(ResultColumn {
                modifier: modifier_of(it.ty),
                ..ResultColumn::new(&name, settle(it.ty.pattern())?)
            })
        });
        Ok(Applied {
            operands,
            inputs: with_declared_domains(fields, routine),
            outputs: outputs.collect::<Bound<_>>()?,
            returns: settle(routine.returns.pattern())?,
            modifier: modifier_of(routine.returns),
            collation,
        })
    }

    /// For each argument whose type is known, its pattern and its domain. To `anyarray` that is the
    /// domain of its elements, and a domain over an array is just that array.
    fn domains_given(
        &self,
        patterns: &[Pattern],
        arguments: &[Typed],
    ) -> Vec<(Pattern, Option<Modifier>)> {
        let domain = |(&pattern, argument): (&Pattern, &Typed)| {
            let ty = argument.ty?;
            let base = self.resolver.domain_base(ty, argument.modifier);
            let counts = match pattern {
                Pattern::AnyArray | Pattern::AnyCompatibleArray => base == Some(ty.scalar()),
                _ => base.is_some(),
            };
            Some((pattern, argument.modifier.filter(|_| counts)))
        };
        patterns.iter().zip(arguments).filter_map(domain).collect()
    }

    /// The same for the defaults of the `anycompatible` parameters that a call leaves out.
    fn domains_omitted(&self, reading: &Reading) -> Vec<(Pattern, Option<Modifier>)> {
        let parameters = passed(&reading.routine).into_iter().enumerate();
        let omitted = parameters.filter(|(place, it)| {
            !reading.places.contains(place) && it.ty.pattern().is_tied_to(Pattern::AnyCompatible)
        });
        let typed = |(_, parameter): (_, &Parameter)| {
            let (default, ty) = parameter.default.as_ref()?;
            let modifier = match default.unmarked() {
                Expr::Apply(Operation::Guarded(_, domain), _) => Some(domain),
                _ => None,
            };
            let value = Typed {
                modifier,
                ..Typed::new(default.clone(), (*ty)?)
            };
            Some((parameter.ty.pattern(), value))
        };
        let (patterns, defaults): (Vec<_>, Vec<_>) = omitted.filter_map(typed).unzip();
        self.domains_given(&patterns, &defaults)
    }

    /// The domain of what one of the library's functions returns, if that is polymorphic.
    pub(crate) fn domain_returned(
        &self,
        function: Function,
        arguments: &[Typed],
    ) -> Option<Modifier> {
        arguments.iter().find_map(|it| it.modifier?.as_domain())?;
        let declared = function.declaration();
        let patterns = Vec::from_iter(declared.parameters.iter().map(|it| it.pattern));
        self.domain_among(declared.returns, &patterns, arguments)
    }

    /// The domain that `wanted` stands for in a call whose parameters have `patterns`.
    pub(crate) fn domain_among(
        &self,
        wanted: Pattern,
        patterns: &[Pattern],
        arguments: &[Typed],
    ) -> Option<Modifier> {
        // The library reads a literal as the base type, so the result may break the domain's checks.
        let mut given = patterns.iter().zip(arguments);
        let is_checked = given.all(|(pattern, it)| it.ty.is_some() || !pattern.is_tied_to(wanted))
            // It gives any of an enum's labels, too.
            && !patterns.contains(&Pattern::AnyEnum);
        domain_for(wanted, &self.domains_given(patterns, arguments)).filter(|_| is_checked)
    }

    fn fit_argument(
        &mut self,
        value: Typed,
        parameter: &Parameter,
        (ty, modifier): (Type, Option<Modifier>),
    ) -> Bound<Expr> {
        let column = Column {
            modifier,
            ..Column::new(&parameter.name, ty)
        };
        self.assign_rechecking(catalog::Guards::None, value, &column)
    }

    /// The array of a VARIADIC parameter. Each element is held to the domain of that, if it has one.
    fn gathered(&mut self, parameter: &Parameter, ty: Type, given: Vec<Typed>) -> Bound<Expr> {
        let domain = parameter.ty.modifier();
        let element = |it| match domain {
            Some(_) => self.fit_argument(it, parameter, (ty.scalar(), domain)),
            None => self.convert(it, ty.scalar()),
        };
        let elements = given.into_iter().map(element).collect::<Bound<_>>()?;
        Ok(Expr::Apply(Operation::Array(ty), elements))
    }

    fn argument_bound(
        &mut self,
        parameter: &Parameter,
        (ty, domain): FullType,
        mut given: Vec<Typed>,
    ) -> Bound<Expr> {
        match given.pop() {
            Some(row) if ty == Type::Record && row.ty.is_some() => Ok(row.expr),
            Some(value) => self.fit_argument(value, parameter, (ty, parameter.ty.modifier())),
            None => self.omitted_argument(parameter, (ty, domain)),
        }
    }

    /// A parameter's default, as an argument of type `ty`. A polymorphic one may stand for a `domain`.
    pub(crate) fn omitted_argument(
        &mut self,
        parameter: &Parameter,
        (ty, domain): FullType,
    ) -> Bound<Expr> {
        // A stored call marks what it leaves out, so that the copy can follow its routine.
        let is_stored = matches!(self.clause(), crate::scope::Clause::Stored(_));
        let value = match &parameter.default {
            Some((default, Some(from))) if is_stored => Typed::new(default.clone(), *from),
            Some((default, Some(from))) => Typed::new(default.unmarked(), *from),
            Some((default, None)) => Typed::unknown(default.clone()),
            None => unreachable!("the reading has been found to fit"),
        };
        self.note_calls_in(&value.expr);
        let mut value = self.convert(value, ty)?;
        if domain.is_some() {
            value = self.fit_argument(Typed::new(value, ty), parameter, (ty, domain))?;
        }
        Ok(match is_stored {
            true => Expr::Apply(Operation::Omitted, vec![value]),
            false => value,
        })
    }

    fn need_to_call(&mut self, routine: &Routine) {
        self.mention(routine.oid.0);
        self.need_to_execute(routine.oid);
        if self.views.referents().is_none() {
            self.need(Privileges::USAGE, routine.schema, Extent::Whole);
        }
    }

    /// A call in FROM that has a column definition list, if it is of a user's function that returns `record`.
    pub(crate) fn routine_with_columns(
        &mut self,
        call: &Expression,
        definitions: &[(String, TypeName)],
    ) -> Bound<Option<Typed>> {
        let (Expression::Call(call), [_, ..]) = (call, definitions) else {
            return Ok(None);
        };
        let value = self
            .routine_call(call)?
            .filter(|it| it.ty == Some(Type::Record) && it.modifier.is_none());
        let Some(Typed {
            expr: Expr::Apply(operation, mut operands),
            ..
        }) = value
        else {
            return Ok(None);
        };
        let mut columns = Vec::new();
        for (name, ty) in definitions {
            let (ty, modifier) = self.type_named(ty)?;
            columns.push(ResultColumn {
                modifier,
                ..ResultColumn::new(name, ty)
            });
        }
        operands.extend(template(&columns)?);
        Ok(Some(Typed {
            modifier: self.record_modifier(columns),
            ..Typed::new(Expr::Apply(operation, operands), Type::Record)
        }))
    }

    /// CALL is bound as a query of one row: the procedure's OID; for each output, the slot of the
    /// variable that was given for it, or null; the name of its collation, or null; and the operands of the call.
    pub(crate) fn procedure_call(
        &mut self,
        call: &Call,
    ) -> Bound<(Work, Option<Vec<ResultColumn>>)> {
        let (name, routines) = (&call.function, self.routines_named(&call.function)?);
        let CallArguments::All(written) = &call.arguments else {
            return Err(wrong_kind(format!("{name} is not an aggregate function")));
        };
        self.enter(Clause::Plain("CALL arguments"));
        let mut arguments = self.bind_all_but_rows(written)?;
        if !self.nested.subqueries.is_empty() {
            return Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                "cannot use subquery in CALL argument",
            ));
        }
        let reading = choose_procedure(call, routines, &arguments, self)?;
        self.note_reading(call, &reading, &arguments);
        self.bind_rows(written, &mut arguments, Some(&reading))?;
        let slot = |place| match arguments[reading.places.iter().position(|it| *it == place)?].expr
        {
            Expr::Parameter(index) => Some(*self.inputs.variables.get(index)? as i64),
            _ => None,
        };
        let outputs = reading
            .routine
            .parameters
            .iter()
            .enumerate()
            .filter(|it| it.1.mode.is_output());
        let mut row = vec![Expr::Constant(i64::from(reading.routine.oid.0).into())];
        row.extend(outputs.map(|(place, _)| Expr::Constant(slot(place).into())));
        let Applied {
            operands,
            inputs: _,
            outputs,
            returns: _,
            modifier: _,
            collation,
        } = self.apply_routine(&reading, arguments)?;
        row.push(Expr::Constant(collation.map(Collation::name).into()));
        row.extend(operands);
        Ok((
            Work::Select(Relation::unit().project(row)),
            Some(outputs).filter(|it| !it.is_empty()),
        ))
    }
}

/// `inputs` have the domains that polymorphic parameters stand for. This adds those of the other parameters.
fn with_declared_domains(mut inputs: Vec<ResultColumn>, routine: &Routine) -> Vec<ResultColumn> {
    for (input, parameter) in inputs.iter_mut().zip(routine.inputs()) {
        input.modifier = parameter.ty.modifier().or(input.modifier);
    }
    inputs
}

/// PostgreSQL puts a body in SQL in place of its call, and so checks no null that it leaves unused.
fn is_spared(argument: &Typed, routine: &Routine) -> bool {
    argument.expr == Expr::Constant(Value::Null) && matches!(routine.body, catalog::Body::Sql(_))
}

/// The domain that a polymorphic type stands for, if all the arguments that are tied to it have that one.
fn domain_for(wanted: Pattern, given: &[(Pattern, Option<Modifier>)]) -> Option<Modifier> {
    let mut tied = given.iter().filter(|it| it.0.is_tied_to(wanted));
    let first = tied.next()?.1;
    first.filter(|_| tied.all(|it| it.1 == first))
}

fn check_kind(routine: &Routine, name: &QualifiedName, is_plain: bool) -> Bound<()> {
    Err(match routine.kind {
        RoutineKind::Procedure => {
            wrong_kind(format!("{name} is a procedure")).with_hint("To call a procedure, use CALL.")
        }
        RoutineKind::Function if !is_plain => {
            wrong_kind(format!("{name} is not an aggregate or a window function"))
        }
        RoutineKind::Function if routine.returns.is_trigger() => SqlError::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            "trigger functions can only be called as triggers",
        ),
        RoutineKind::Function | RoutineKind::Aggregate => return Ok(()),
    })
}

fn choose_procedure(
    call: &Call,
    routines: Vec<std::rc::Rc<Routine>>,
    arguments: &[Typed],
    scope: &Scope<'_>,
) -> Bound<Reading> {
    let name = &call.function;
    let choose = |routines| {
        choose(
            call,
            routines,
            arguments,
            None,
            scope.library_version(),
            &|_| false,
        )
    };
    let reading = scope
        .choose_minding_cursors((call, arguments), routines, choose)
        .and_then(|it| match it {
            None if !signature::is_aggregate(&name.name) => {
                signature::function(&name.to_string(), &types_of(arguments)).map(|_| None)
            }
            found => Ok(found),
        });
    let reading = reading.map_err(|mut error| {
        error.message = error.message.replacen("function", "procedure", 1);
        error
    })?;
    reading
        .filter(|it| it.routine.kind == RoutineKind::Procedure)
        .ok_or_else(|| {
            wrong_kind(format!("{name} is not a procedure"))
                .with_hint("To call a function, use SELECT.")
        })
}

/// A query that calls one of an aggregate's functions with all the variables of `environment`.
pub fn support_call(
    names: &catalog::Namespace,
    support: &catalog::Support,
    environment: super::Environment,
) -> Bound<crate::BoundStatement> {
    let written = Vec::from_iter((0..environment.numbered).map(Expression::Parameter));
    let work = |scope: &mut Scope<'_>| {
        let arguments = scope.bind_all(&written)?;
        let value = match support {
            catalog::Support::BuiltIn(name) => scope.plain_call(name, arguments, &[])?,
            catalog::Support::Routine(oid) => {
                let routine = scope
                    .resolver
                    .routine(*oid)
                    .expect("references are whole")
                    .clone();
                let reading = Reading {
                    places: (0..arguments.len()).collect(),
                    patterns: routine.inputs().map(|it| it.ty.pattern()).collect(),
                    gathers: false,
                    routine,
                };
                let applied = scope.apply_routine(&reading, arguments)?;
                // Its name was looked up when the aggregate was made, whose owner answers for the call.
                let uses = &mut scope.needs.uses;
                uses.retain(|it| !matches!(it.what, catalog::Use::Object(object, right, _) if right == Privileges::USAGE || object == *oid));
                scope.result_of_routine(&reading.routine, applied)?
            }
        };
        let column = ResultColumn::of("state", &value);
        Ok((
            Work::Select(Relation::unit().project(vec![value.expr])),
            Some(vec![column]),
        ))
    };
    crate::bind_with(names, crate::inputs::Inputs::of_routine(environment), &work)
}

/// Whether `parameter` is polymorphic, and the arguments that are `given` for it have a type but no domain.
fn settle_on_a_base_type(parameter: &catalog::Parameter, given: &[Typed]) -> bool {
    !matches!(parameter.ty.pattern(), Pattern::Exactly(_))
        && given.iter().any(|it| it.ty.is_some())
        && (given.iter()).all(|it| it.modifier.and_then(Modifier::as_domain).is_none())
}
