//! The type of a bound expression, which does not record them all.

use types::{Expr, Function, Operation, Pattern, Type, Value};

use super::expression::Printer;

impl Printer<'_> {
    /// `None` if it takes the type that its surroundings want, as a quoted literal or a null does.
    pub(super) fn type_of(&self, expression: &Expr) -> Option<Type> {
        use Operation::*;
        let (operation, operands) = match expression {
            Expr::Column(position) => return Some(self.columns.get(*position)?.ty),
            Expr::Parameter(_) => return None,
            Expr::Constant(value) => return type_of_constant(value),
            Expr::Apply(operation, operands) => (*operation, &operands[..]),
        };
        match operation {
            Arithmetic(_, ty) | Function(_, ty) | Cast(ty) | Fit(ty, _) | Cut(ty, _) => Some(ty),
            Array(ty) | Matrix(ty) | Store(ty) | Service(types::Service::Reference(ty)) => Some(ty),
            Written(ty) | Guarded(ty, _) | Subject(ty) => Some(ty),
            Field(index) => Some(self.field_of(operands.first()?, index)?.ty),
            Service(types::Service::Routine(call)) => Some(call.returns),
            Case => {
                let results = operands.iter().skip(1).step_by(2);
                self.common_type(results.chain(operands.last()))
            }
            Switch => {
                let results = operands.iter().skip(2).step_by(2);
                self.common_type(results.chain(operands.last()))
            }
            NullIf if operands.len() > 2 => self.type_of(&operands[0]),
            Coalesce | Greatest | Least | NullIf => self.common_type(operands),
            Slice | Collate(_) | Omitted => self.type_of(operands.first()?),
            Subscript => self.type_of(operands.first()?)?.element(),
            Record => Some(Type::Record),
            Service(_) => match declared_as(operation, operands)?.declaration().returns {
                Pattern::Exactly(ty) => Some(ty),
                _ => None,
            },
            Subquery(_) => None,
            _ => Some(Type::Boolean),
        }
    }

    /// Whether its printed text might be bound as a value of a domain, or an array of one.
    pub(super) fn may_have_a_domain(&self, expression: &Expr) -> bool {
        use Operation::*;
        let is_domain = |it: Option<types::Modifier>| it.and_then(|it| it.as_domain()).is_some();
        let is_polymorphic = |it| !matches!(it, Pattern::Exactly(_));
        let is_passed_on = || (expression.operands().iter()).any(|it| self.may_have_a_domain(it));
        match expression {
            Expr::Column(at) => self
                .columns
                .get(*at)
                .is_some_and(|it| is_domain(it.modifier)),
            Expr::Parameter(_) | Expr::Constant(_) => false,
            Expr::Apply(operation, operands) => match *operation {
                Subject(_) => true,
                Guarded(_, modifier) => is_domain(Some(modifier)),
                Field(at) => {
                    (self.field_of(&operands[0], at)).is_some_and(|it| is_domain(it.modifier))
                }
                Service(types::Service::Routine(call)) => {
                    let routine = self.mirror.catalog().routine(catalog::Oid(call.oid));
                    routine.is_some_and(|it| {
                        is_domain(it.returns.modifier())
                            || (is_polymorphic(it.returns.pattern()) && is_passed_on())
                    })
                }
                Function(it, _) => is_polymorphic(it.declaration().returns) && is_passed_on(),
                Case | Switch | Coalesce | Greatest | Least | NullIf => is_passed_on(),
                Array(_) | Matrix(_) | Subscript | Slice | Collate(_) | Written(_) => {
                    is_passed_on()
                }
                _ => false,
            },
        }
    }

    pub(super) fn field_of(&self, record: &Expr, index: usize) -> Option<catalog::Column> {
        self.mirror
            .catalog()
            .row_columns(self.type_of(record)?)?
            .into_iter()
            .nth(index)
    }

    /// The binder has made them agree, but for the casts that change no value.
    pub(super) fn common_type<'e>(&self, all: impl IntoIterator<Item = &'e Expr>) -> Option<Type> {
        let types = all.into_iter().filter_map(|it| self.type_of(it));
        types.reduce(|common, next| match (common, next) {
            (Type::Varchar, Type::Text) | (Type::Integer, Type::Oid) => next,
            (Type::Char | Type::Name, Type::Text | Type::Varchar) => next,
            _ if is_wider_integer(next.scalar(), common.scalar()) => next,
            _ => common,
        })
    }
}

fn is_wider_integer(ty: Type, than: Type) -> bool {
    ty.is_integer() && ty.size_bytes() > than.size_bytes()
}

fn type_of_constant(value: &Value) -> Option<Type> {
    Some(match value {
        Value::Null | Value::Text(_) | Value::Label(_) | Value::Record(_) => return None,
        Value::Boolean(_) => Type::Boolean,
        Value::Integer(integer) if i32::try_from(*integer).is_ok() => Type::Integer,
        Value::Integer(_) => Type::BigInt,
        Value::Numeric(_) => Type::Numeric,
        Value::Real(_) => Type::Real,
        Value::Double(_) => Type::Double,
        Value::Padded(_) => Type::Bpchar,
        Value::Caseless(_) => Type::Citext,
        Value::Bytes(_) => Type::Bytea,
        Value::Lsn(_) => Type::Lsn,
        Value::Uuid(_) => Type::Uuid,
        Value::Inet(_) => Type::Inet,
        Value::Date(_) => Type::Date,
        Value::Time(_) => Type::Time,
        Value::Timestamp(_) => Type::Timestamp,
        Value::TimestampTz(_) => Type::TimestampTz,
        Value::Interval(_) => Type::Interval,
        Value::Jsonb(_) => Type::Jsonb,
        Value::Array(array) => array.ty(),
    })
}

/// The first overload in the library that stands for this call.
pub(super) fn declared_as(operation: Operation, operands: &[Expr]) -> Option<Function> {
    if let Operation::Function(function, _) = operation {
        return Some(function);
    }
    Function::all().find(|function| {
        function.operation(Type::Void) == Some(operation)
            && written(*function, operands).len() == function.declaration().parameters.len()
    })
}

/// The operands but for those that the binder adds.
pub(super) fn written(function: Function, operands: &[Expr]) -> &[Expr] {
    let declaration = function.declaration();
    let added = [
        function.needs_labels(),
        declaration.with_types,
        declaration.with_now,
        declaration.with_zone,
    ];
    let added = added.into_iter().filter(|is_added| *is_added).count();
    &operands[..operands
        .len()
        .saturating_sub(added + declaration.implied.len())]
}
