//! Making an expression be of the type that its place demands.

use types::signature::{self, Coercion, Signature};
use types::{Expr, Modifier, Operation, Pattern, Service, SqlError, SqlState, Type, Value, wire};

use crate::scope::{Clause, Scope, Typed};
use crate::{Bound, TimeLiterals};
use catalog::{Column, Guards};
use parser::ast::{Expression, Literal, TypeName};

/// Reads a literal that is to be an interval, whose fields say what a bare number counts, and what is kept.
pub fn read_by_fields(typed: Typed, to: Type, modifier: Option<Modifier>) -> Bound<Typed> {
    let modifier = modifier.filter(|it| it.as_domain().is_none());
    Ok(match (typed.ty, &typed.expr, to, modifier) {
        (None, Expr::Constant(Value::Text(text)), Type::Interval, Some(fields)) => {
            let whole = Expr::Constant(fields.parse_interval(text)?.into());
            let kept = fit(whole, to, modifier).evaluate_alone(&[])?;
            Typed::new(Expr::Constant(kept), to)
        }
        _ => typed,
    })
}

pub fn fit(expr: Expr, ty: Type, modifier: Option<Modifier>) -> Expr {
    match modifier {
        Some(modifier) => Expr::Apply(Operation::Fit(ty, modifier), vec![expr]),
        None => expr,
    }
}

pub fn types_of(operands: &[Typed]) -> Vec<Option<Type>> {
    operands.iter().map(|operand| operand.ty).collect()
}

/// The modifier that all of `operands` have, if they are all of type `ty`.
pub fn common_modifier(operands: &[Typed], ty: Type) -> Option<Modifier> {
    let first = operands.first()?.modifier?;
    operands
        .iter()
        .all(|it| it.ty == Some(ty) && it.modifier == Some(first))
        .then_some(first)
}

pub fn mismatch(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::DATATYPE_MISMATCH, message)
}

/// The type of `typed`, if it cannot become `to` in such a place.
pub fn misfit(typed: &Typed, to: Type, place: Coercion) -> Option<Type> {
    typed
        .ty
        .filter(|&from| signature::coercion(from, to).is_none_or(|needed| needed > place))
}

impl Scope<'_> {
    /// Converts to a type that the caller knows to be within reach.
    pub fn convert(&mut self, typed: Typed, to: Type) -> Bound<Expr> {
        if let (Some(from), Type::Composite(_)) = (typed.ty.filter(|it| *it != to), to.scalar()) {
            return self.convert_to_composite(typed, from, to);
        }
        match (typed.ty, typed.expr) {
            (Some(from), expr) if from != to && matches!(to.scalar(), Type::Enum(_)) => {
                self.finish_input(expr.cast(from, to), to)
            }
            (Some(from), mut expr) => {
                if (from, to) == (Type::Json, Type::Jsonb) {
                    self.mark_type(&mut expr, from);
                }
                Ok(expr.cast(from, to))
            }
            (None, Expr::Constant(Value::Text(text))) => self.read_literal(&text, to),
            (None, Expr::Parameter(index)) => {
                self.inputs.infer(index, to)?;
                self.read_parameter(index, to)
            }
            (None, Expr::Apply(mark @ Operation::Collate(_), mut operands)) => {
                let value = self.convert(Typed::unknown(operands.remove(0)), to)?;
                Ok(match to.is_collatable() {
                    true => Expr::Apply(mark, vec![value]),
                    false => value,
                })
            }
            (None, null) => Ok(null),
        }
    }

    /// Likewise, but a definition remembers that a `name` or a `"char"` has become text, which takes
    /// no operation. A constant beside it would otherwise be printed as one of those, and cut short.
    fn convert_visibly(&mut self, typed: Typed, to: Type) -> Bound<Expr> {
        let is_widened = matches!(
            (typed.ty.map(Type::scalar), to.scalar()),
            (Some(Type::Name | Type::Char), Type::Text | Type::Varchar)
        );
        let mut expr = self.convert(typed, to)?;
        if is_widened {
            self.mark_type(&mut expr, to);
        }
        Ok(expr)
    }

    fn read_literal(&mut self, text: &str, ty: Type) -> Bound<Expr> {
        let times = TimeLiterals::of(ty, text);
        self.inputs.time_literals = self.inputs.time_literals.max(times);
        if ty.scalar() == Type::RegRole {
            self.note_role_constant()?;
        }
        // A plan outlives the day, and the roles that there are.
        if (times == TimeLiterals::Relative && self.resolver.now().is_none())
            || ty.scalar() == Type::RegRole
        {
            return Ok(Expr::Constant(text.into()).cast(Type::Text, ty));
        }
        let style = self.resolver.style();
        let value = wire::read(ty, wire::Format::Text, text.as_bytes(), &style)?;
        let value = match ty.scalar() {
            Type::Enum(_) => self
                .finish_input(Expr::Constant(value), ty)?
                .evaluate_alone(&[])?,
            Type::Composite(_) => {
                let value = self.template(ty)?.finish_input(ty, &value, &style)?;
                self.note_literal(text, ty, &value);
                let mut constant = Expr::Constant(value);
                self.mark_type(&mut constant, ty);
                return self.check_input(constant.guarded(ty, self.resolver.field_guards(ty)));
            }
            scalar if scalar.is_reference() => {
                let value = self.literal_as_then(text, ty).unwrap_or(value);
                self.resolver.reference(ty, &value)?
            }
            _ => value,
        };
        self.note_literal(text, ty, &value);
        let mut constant = Expr::Constant(value);
        // An unmarked reference is taken to be to a relation.
        if ty.is_reference() && ty != Type::RegClass {
            self.mark_type(&mut constant, ty);
        }
        Ok(constant)
    }

    pub fn read_parameter(&mut self, index: usize, ty: Type) -> Bound<Expr> {
        let value = self.finish_input(Expr::Parameter(index), ty)?;
        match value {
            Expr::Apply(Operation::Guarded(..), _) => self.check_input(value),
            _ => Ok(value),
        }
    }

    /// Makes a value of type `ty` out of what [`wire`] read as one. See [`Type::needs_catalog`].
    pub fn finish_input(&self, input: Expr, ty: Type) -> Bound<Expr> {
        Ok(match ty.scalar() {
            Type::Enum(_) => {
                let (found, labels) = self.labels(ty)?;
                input.enum_from_text(ty, &found.name, labels)
            }
            Type::Composite(_) => (input.record_from_input(ty, self.template(ty)?))
                .guarded(ty, self.resolver.field_guards(ty)),
            scalar if scalar.is_reference() => {
                Expr::Apply(Operation::Service(Service::Reference(ty)), vec![input])
            }
            _ => input,
        })
    }

    /// Settles an expression that nothing else will: an unknown becomes text.
    pub fn settle(&mut self, typed: Typed) -> Bound<(Expr, Type)> {
        let ty = typed.ty.unwrap_or(Type::Text);
        Ok((self.convert(typed, ty)?, ty))
    }

    pub fn convert_arguments<Callee>(
        &mut self,
        arguments: Vec<Typed>,
        signature: &Signature<Callee>,
    ) -> Bound<Vec<Expr>> {
        let function = signature.function.declaration();
        if let Some(version) = function.since {
            self.resolver.require_version(version, &function.name)?;
            self.wording.calls_new_built_ins |=
                matches!(self.views, crate::query::Views::Defining(_));
        }
        self.note_arguments(signature.function, &arguments, &signature.parameters);
        let pairs = arguments.into_iter().zip(&signature.parameters);
        let operands = pairs.map(|(argument, &ty)| self.convert(argument, ty));
        let mut operands = operands.collect::<Bound<Vec<_>>>()?;
        if let Some(Operation::Function(..) | Operation::Service(_)) =
            signature.function.operation(signature.returns)
        {
            let declared = &signature.function.declaration().parameters;
            for (place, operand) in operands.iter_mut().enumerate() {
                let pattern = declared.get(place).or(declared.last()).map(|it| it.pattern);
                if !matches!(pattern, Some(Pattern::Exactly(_))) {
                    self.mark_type(operand, signature.parameters[place]);
                }
            }
        }
        operands.extend_from_slice(&signature.extra);
        if signature.function.needs_labels() {
            self.resolver.note_listing_of_labels();
            operands.push(Expr::Constant(self.labels(signature.returns)?.1));
        }
        Ok(operands)
    }

    /// In a definition, notes the type of an expression whose place would take any other. The
    /// expression may not show it: a null could be of any type, a `json` is just text, and a cast
    /// from `varchar[]` to `text[]` takes no operation.
    pub fn mark_type(&self, expr: &mut Expr, ty: Type) {
        if matches!(self.clause(), Clause::Stored(_)) {
            let value = std::mem::replace(expr, Expr::Constant(Value::Null));
            *expr = Expr::Apply(Operation::Written(ty), vec![value]);
        }
    }

    /// Converts the operands of `construct`, such as COALESCE, to the one type that suits them all.
    pub fn unify(&mut self, construct: &str, operands: Vec<Typed>) -> Bound<(Vec<Expr>, Type)> {
        let ty = signature::common_type(construct, &types_of(&operands))?;
        let converted = operands
            .into_iter()
            .map(|operand| self.convert_visibly(operand, ty));
        Ok((converted.collect::<Bound<_>>()?, ty))
    }

    pub fn cast(&mut self, expression: &Expression, name: &TypeName) -> Bound<Typed> {
        let (to, modifier) = self.type_named(name)?;
        let typed = match (expression, to, self.resolver.base_modifier(to, modifier)) {
            (Expression::Array(elements), Type::Array(_), _) => {
                self.array(elements, Some((to, modifier)))?
            }
            (Expression::Literal(Literal::String(text)), Type::Interval, Some(fields)) => {
                Typed::new(Expr::Constant(fields.parse_interval(text)?.into()), to)
            }
            _ => self.bind_as(expression, to, Coercion::Explicit)?,
        };
        self.cast_typed(typed, (to, modifier))
    }

    pub fn cast_typed(
        &mut self,
        mut typed: Typed,
        (to, modifier): catalog::FullType,
    ) -> Bound<Typed> {
        if to == Type::Record && typed.ty.is_some_and(Type::is_row) {
            return Ok(typed);
        }
        if self.is_read_by_domain(&typed, (to, modifier)) {
            let collation = typed.collation;
            return Ok(self
                .read_as_domain(typed, (to, modifier))?
                .deriving(collation));
        }
        let guards = self.guards_for(&typed, (to, modifier), Guards::Validated);
        let fields = typed.modifier.filter(|_| to.scalar() == Type::Record);
        let (collation, base) = (typed.collation, self.resolver.base_modifier(to, modifier));
        let mut expr = match (typed.ty, to, base) {
            // Which of its bits are taken depends on how many are wanted.
            (Some(from @ (Type::Integer | Type::BigInt)), Type::Bit, Some(_)) => {
                self.mark_type(&mut typed.expr, from);
                typed.expr
            }
            _ => self.convert_explicitly(typed, to)?,
        };
        if let Some(base) = base {
            expr = Expr::Apply(Operation::Cut(to, base), vec![expr]);
        }
        expr = self.hold_to(guards, expr, (to, modifier));
        Ok(Typed {
            modifier: modifier.or(fields),
            ..Typed::new(expr, to).deriving(collation)
        })
    }

    pub fn convert_explicitly(&mut self, typed: Typed, to: Type) -> Bound<Expr> {
        if let Some(from) = misfit(&typed, to, Coercion::Explicit) {
            let message = format!("cannot cast type {from} to {to}");
            return Err(SqlError::new(SqlState::CANNOT_COERCE, message));
        }
        let from = typed.ty;
        let mut expr = self.convert_visibly(typed, to)?;
        // A constant `name` would be printed as text, whose collation is another.
        // A null would not show what fields it has.
        let is_null_row = matches!(
            (&expr, to.scalar()),
            (Expr::Constant(Value::Null), Type::Composite(_))
        );
        if from.is_none() && (to == Type::Name || is_null_row) {
            self.mark_type(&mut expr, to);
        }
        // Widening an integer takes no operation, but a definition must remember that it was asked for.
        let is_widened = from.is_some_and(|from| {
            let (from, to) = (from.scalar(), to.scalar());
            from.is_integer() && to.is_integer() && from.size_bytes() < to.size_bytes()
        });
        Ok(
            match is_widened && matches!(self.clause(), Clause::Stored(_)) {
                true => Expr::Apply(Operation::Written(to), vec![expr]),
                false => expr,
            },
        )
    }

    /// Converts as an assignment would. `refusal` is given the type, if that cannot be.
    pub fn convert_for_storage(
        &mut self,
        typed: Typed,
        to: Type,
        refusal: impl FnOnce(Type) -> SqlError,
    ) -> Bound<Expr> {
        match misfit(&typed, to, Coercion::Assignment) {
            Some(from) => Err(refusal(from)),
            None => self.convert(typed, to),
        }
    }

    /// Binds the argument of `construct`, such as LIMIT, which must be of type `to`.
    pub fn argument(&mut self, construct: &str, expression: &Expression, to: Type) -> Bound<Expr> {
        let typed = self.bind(expression)?;
        self.convert_for_storage(typed, to, |from| {
            mismatch(format!(
                "argument of {construct} must be type {to}, not type {from}"
            ))
        })
    }

    pub fn condition(&mut self, construct: &str, expression: &Expression) -> Bound<Expr> {
        self.argument(construct, expression, Type::Boolean)
    }

    /// Binds a value that is to be stored in `column`.
    pub fn assigned(&mut self, expression: &Expression, column: &Column) -> Bound<Expr> {
        if matches!(expression, Expression::Default) {
            return Ok(column.default());
        }
        let typed = self.bind_as(expression, column.ty, Coercion::Assignment)?;
        self.assign(typed, column)
    }

    /// Makes a value fit to be stored in `column`.
    pub fn assign(&mut self, typed: Typed, column: &Column) -> Bound<Expr> {
        self.assign_rechecking(Guards::Validated, typed, column)
    }

    /// The same, where a value that is of the column's domain already is held only to `again`.
    pub fn assign_rechecking(
        &mut self,
        again: Guards,
        typed: Typed,
        column: &Column,
    ) -> Bound<Expr> {
        let Column {
            name, ty, modifier, ..
        } = column;
        let base = self.resolver.base_modifier(*ty, *modifier);
        if self.is_read_by_domain(&typed, (*ty, *modifier)) {
            return Ok(self.read_as_domain(typed, (*ty, *modifier))?.expr);
        }
        let guards = self.guards_for(&typed, (*ty, *modifier), again);
        let typed = read_by_fields(typed, *ty, base)?;
        let expr = self.convert_for_storage(typed, *ty, |from| {
            mismatch(format!(
                "column \"{name}\" is of type {ty} but expression is of type {from}"
            ))
            .with_hint("You will need to rewrite or cast the expression.")
        })?;
        Ok(self.hold_to(guards, fit(expr, *ty, base), (*ty, *modifier)))
    }

    fn hold_to(&self, guards: Guards, value: Expr, (ty, modifier): catalog::FullType) -> Expr {
        let mut value = self.resolver.constrain_by(guards, value, (ty, modifier));
        if guards != Guards::All
            && matches!(self.clause(), Clause::Stored(_))
            && self.resolver.domain_base(ty, modifier).is_some()
        {
            value.mark_as_of_its_domain();
        }
        value
    }

    /// A stored expression has those that the next `ALTER DOMAIN` would give it.
    fn guards_for(&self, typed: &Typed, wanted: catalog::FullType, again: Guards) -> Guards {
        let is_same = (typed.ty, typed.modifier) == (Some(wanted.0), wanted.1);
        match self.clause() {
            _ if !is_same => Guards::All,

            Clause::Stored(_) => Guards::Validated,
            _ => again,
        }
    }
}
