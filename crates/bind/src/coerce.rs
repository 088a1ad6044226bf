//! Making an expression be of the type that its place demands.

use value::signature::{self, Coercion, Signature};
use value::{Expr, Operation, Precision, SqlError, SqlState, Type, Value, wire};

use crate::Bound;
use crate::scope::{Scope, Typed};
use schema::Column;
use syntax::ast::{Expression, TypeName};

/// Types that PostgreSQL has and we lack, so that naming one is not mistaken for a slip.
const MISSING_TYPES: &str = "bigserial bit bpchar bytea char cidr date float4 float8 inet interval json jsonb \
    macaddr money name oid point regclass regproc regtype serial serial2 serial4 serial8 smallserial time timestamp \
    timestamptz timetz tsquery tsvector uuid varbit varchar xml";

pub fn named_type(TypeName { name, modifiers }: &TypeName) -> Bound<(Type, Option<Precision>)> {
    let Some(ty) = Type::from_catalog_name(name) else {
        return Err(if MISSING_TYPES.split(' ').any(|missing| missing == name) {
            SqlError::unsupported(format!("the type {name}"))
        } else {
            SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("type \"{name}\" does not exist"),
            )
        });
    };
    match (ty, modifiers.as_slice()) {
        (_, []) => Ok((ty, None)),
        (Type::Numeric, &[digits]) => Ok((ty, Some(Precision::new(digits, 0)?))),
        (Type::Numeric, &[digits, scale]) => Ok((ty, Some(Precision::new(digits, scale)?))),
        (Type::Numeric, _) => Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            "invalid NUMERIC type modifier",
        )),
        _ => {
            let message = format!("type modifier is not allowed for type \"{name}\"");
            Err(SqlError::new(SqlState::SYNTAX_ERROR, message))
        }
    }
}

pub fn fit(expr: Expr, precision: Option<Precision>) -> Expr {
    match precision {
        Some(precision) => Expr::Apply(Operation::Fit(precision), vec![expr]),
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
        let (to, precision) = named_type(name)?;
        let typed = self.bind(expression)?;
        if let Some(from) = misfit(&typed, to, Coercion::Explicit) {
            return Err(SqlError::new(
                SqlState::CANNOT_COERCE,
                format!("cannot cast type {from} to {to}"),
            ));
        }
        Ok(Typed::new(fit(self.convert(typed, to)?, precision), to))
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
            name,
            ty,
            precision,
            ..
        } = column;
        let typed = self.bind(expression)?;
        if let Some(from) = misfit(&typed, *ty, Coercion::Assignment) {
            let message =
                format!("column \"{name}\" is of type {ty} but expression is of type {from}");
            let error = SqlError::new(SqlState::DATATYPE_MISMATCH, message);
            return Err(error.with_hint("You will need to rewrite or cast the expression."));
        }
        Ok(fit(self.convert(typed, *ty)?, *precision))
    }
}
