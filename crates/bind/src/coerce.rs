//! Making an expression be of the type that its place demands.

use value::signature::{self, Coercion, Signature};
use value::{Expr, Modifier, Operation, SqlError, SqlState, Type, Value, wire};

use crate::Bound;
use crate::scope::{Scope, Typed};
use schema::Column;
use syntax::ast::{Expression, TypeName};

pub fn named_type(TypeName { name, modifiers }: &TypeName) -> Bound<(Type, Option<Modifier>)> {
    let Some(ty) = Type::from_catalog_name(name) else {
        return Err(if signature::is_missing_type(name) {
            SqlError::unsupported(format!("the type {name}"))
        } else {
            SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("type \"{name}\" does not exist"),
            )
        });
    };
    Ok((ty, Modifier::new(ty, modifiers)?))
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

/// The type of `typed`, if it cannot become `to` in such a place.
fn misfit(typed: &Typed, to: Type, place: Coercion) -> Option<Type> {
    typed
        .ty
        .filter(|&from| signature::coercion(from, to).is_none_or(|needed| needed > place))
}

impl Scope<'_> {
    /// Converts to a type that the caller knows to be within reach.
    pub fn convert(&mut self, typed: Typed, to: Type) -> Bound<Expr> {
        match (typed.ty, typed.expr) {
            (Some(from), expr) => Ok(expr.cast(from, to)),
            (None, Expr::Constant(Value::Text(text))) => wire::parse(to, &text).map(Expr::Constant),
            (None, Expr::Parameter(index)) => {
                self.inputs.infer(index, to)?;
                Ok(Expr::Parameter(index))
            }
            (None, null) => Ok(null),
        }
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
        let pairs = arguments.into_iter().zip(&signature.parameters);
        pairs
            .map(|(argument, &ty)| self.convert(argument, ty))
            .chain(signature.extra.iter().cloned().map(Ok))
            .collect()
    }

    /// Converts the operands of `construct`, such as COALESCE, to the one type that suits them all.
    pub fn unify(&mut self, construct: &str, operands: Vec<Typed>) -> Bound<(Vec<Expr>, Type)> {
        let ty = signature::common_type(construct, &types_of(&operands))?;
        let converted = operands
            .into_iter()
            .map(|operand| self.convert(operand, ty));
        Ok((converted.collect::<Bound<_>>()?, ty))
    }

    pub fn cast(&mut self, expression: &Expression, name: &TypeName) -> Bound<Typed> {
        let (to, modifier) = named_type(name)?;
        let typed = self.bind(expression)?;
        if let Some(from) = misfit(&typed, to, Coercion::Explicit) {
            return Err(SqlError::new(
                SqlState::CANNOT_COERCE,
                format!("cannot cast type {from} to {to}"),
            ));
        }
        let mut expr = self.convert(typed, to)?;
        if let Some(modifier) = modifier {
            expr = Expr::Apply(Operation::Cut(to, modifier), vec![expr]);
        }
        Ok(Typed::new(expr, to))
    }

    /// Binds the argument of `construct`, such as LIMIT, which must be of type `to`.
    pub fn argument(&mut self, construct: &str, expression: &Expression, to: Type) -> Bound<Expr> {
        let typed = self.bind(expression)?;
        if let Some(from) = misfit(&typed, to, Coercion::Assignment) {
            let message = format!("argument of {construct} must be type {to}, not type {from}");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        self.convert(typed, to)
    }

    pub fn condition(&mut self, construct: &str, expression: &Expression) -> Bound<Expr> {
        self.argument(construct, expression, Type::Boolean)
    }

    /// Binds a value that is to be stored in `column`.
    pub fn assigned(&mut self, expression: &Expression, column: &Column) -> Bound<Expr> {
        if matches!(expression, Expression::Default) {
            return Ok(column.default());
        }
        let Column {
            name, ty, modifier, ..
        } = column;
        let typed = self.bind(expression)?;
        if let Some(from) = misfit(&typed, *ty, Coercion::Assignment) {
            let message =
                format!("column \"{name}\" is of type {ty} but expression is of type {from}");
            let error = SqlError::new(SqlState::DATATYPE_MISMATCH, message);
            return Err(error.with_hint("You will need to rewrite or cast the expression."));
        }
        Ok(fit(self.convert(typed, *ty)?, *ty, *modifier))
    }
}
