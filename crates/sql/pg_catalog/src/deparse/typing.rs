//! The type of a bound expression, which does not record them all.

use types::signature::Parameter;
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
            // A slice of an `oidvector` is a plain array.
            Slice => self.type_of(operands.first()?)?.element()?.array(),
            Collate(_) | Omitted => self.type_of(operands.first()?),
            Subscript => self.type_of(operands.first()?)?.element(),
            Record => Some(Type::Record),
            Service(_) => match self
                .declared_as(operation, operands, None)?
                .declaration()
                .returns
            {
                Pattern::Exactly(ty) => Some(ty),
                _ => None,
            },
            Subquery(_) => None,
            _ => Some(Type::Boolean),
        }
    }

    /// Its type in a place that wants a value of type `wanted`. An `xid8` is kept as an integer, but no
    /// cast leads from an integer to an `xid8`. So what looks like one in such a place is an `xid8` already.
    pub(super) fn type_as(&self, expression: &Expr, wanted: Option<Type>) -> Option<Type> {
        match self.type_of(expression)? {
            own if own.is_integer() && wanted == Some(Type::Xid8) => wanted,
            own => Some(own),
        }
    }

    /// Whether it is a composite value or a record.
    pub(super) fn is_row(&self, expression: &Expr) -> bool {
        match expression {
            Expr::Parameter(_) => self.is_of_trigger,
            Expr::Constant(value) => matches!(value, Value::Record(_)),
            _ => self.type_of(expression).is_some_and(Type::is_row),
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

    /// The overload in the library that stands for this call. Several may share one operation. Of those
    /// it is the first that suits the operands best, and then the one that gives the type `returns`.
    pub(super) fn declared_as(
        &self,
        operation: Operation,
        operands: &[Expr],
        returns: Option<Type>,
    ) -> Option<Function> {
        if let Operation::Function(function, _) = operation {
            return Some(function);
        }
        let is_misfit = |(parameter, operand): &(&Parameter, &Expr)| {
            let own = match operand {
                Expr::Constant(Value::Text(_)) => Some(Type::Text),
                _ => self.type_of(operand),
            };
            matches!((parameter.pattern, own), (Pattern::Exactly(ty), Some(own)) if ty.category() != own.category())
        };
        let overloads = Function::all().filter(|function| {
            function.operation(Type::Void) == Some(operation)
                && written(*function, operands).len() == function.declaration().parameters.len()
        });
        overloads.min_by_key(|function| {
            let declared = function.declaration();
            let misfits = declared
                .parameters
                .iter()
                .zip(operands)
                .filter(is_misfit)
                .count();
            (
                misfits,
                Some(declared.returns) != returns.map(Pattern::Exactly),
            )
        })
    }

    pub(super) fn field_of(&self, record: &Expr, index: usize) -> Option<catalog::Column> {
        self.fields_of(record)?.into_iter().nth(index)
    }

    /// The fields of a composite value, of a `ROW(..)`, or of the record of a routine's outputs.
    pub(super) fn fields_of(&self, row: &Expr) -> Option<Vec<catalog::Column>> {
        let catalog = self.mirror.catalog();
        let (Type::Record, Expr::Apply(operation, operands)) = (self.type_of(row)?, row) else {
            return catalog.row_columns(self.type_of(row)?);
        };
        match (operation, &operands[..]) {
            (Operation::Record, [.., Expr::Constant(Value::Record(template))]) => {
                let fields = template.fields().iter();
                Some(Vec::from_iter(
                    fields.map(|it| catalog::Column::new(&it.name, it.ty)),
                ))
            }
            (Operation::Service(types::Service::Routine(call)), _) => {
                let routine = catalog.routine(catalog::Oid(call.oid))?;
                let column = |(output, name): (&catalog::Parameter, String)| {
                    let ty = match output.ty.pattern() {
                        Pattern::Exactly(ty) => ty,
                        _ => self.settled_output(routine, output, operands)?,
                    };
                    Some(catalog::Column {
                        modifier: output.ty.modifier(),
                        ..catalog::Column::new(&name, ty)
                    })
                };
                (routine.outputs().zip(routine.output_names()))
                    .map(column)
                    .collect()
            }
            // These give one of their operands, and the binder has seen that all have the same fields.
            _ => operands.iter().find_map(|it| self.fields_of(it)),
        }
    }

    /// The type of a polymorphic output, by that of an input which is tied to it.
    fn settled_output(
        &self,
        routine: &catalog::Routine,
        output: &catalog::Parameter,
        operands: &[Expr],
    ) -> Option<Type> {
        let Expr::Constant(Value::Record(settled)) = operands.get(routine.inputs().count())? else {
            return None;
        };
        let wanted = output.ty.pattern();
        let mut inputs = routine.inputs().zip(settled.fields().iter());
        let (input, field) = inputs.find(|(it, _)| it.ty.pattern().is_tied_to(wanted))?;
        let is_array = |it| matches!(it, Pattern::AnyArray | Pattern::AnyCompatibleArray);
        match (is_array(input.ty.pattern()), is_array(wanted)) {
            (true, false) => field.ty.element(),
            (false, true) => field.ty.array(),
            _ => Some(field.ty),
        }
    }

    /// Whether it can only be null, and shows no type. Release 0.4.1 stored `NULL::some_type` so.
    pub(super) fn is_bare_null(&self, expression: &Expr) -> bool {
        use Operation::{Case, Coalesce, Field, Greatest, Least, NullIf, Switch};
        let is_null = |it: &Expr| self.is_bare_null(it);
        match expression {
            Expr::Constant(value) => value.is_null(),
            Expr::Apply(Field(_) | Coalesce | Greatest | Least, operands) => {
                operands.iter().all(is_null)
            }
            Expr::Apply(NullIf, operands) => operands.iter().all(is_null),
            Expr::Apply(operation @ (Case | Switch), operands) => {
                let first = if *operation == Case { 1 } else { 2 };
                (operands
                    .iter()
                    .skip(first)
                    .step_by(2)
                    .chain(operands.last()))
                .all(is_null)
            }
            _ => false,
        }
    }

    /// The binder has made them agree, but for the casts that change no value.
    pub(super) fn common_type<'e>(&self, all: impl IntoIterator<Item = &'e Expr>) -> Option<Type> {
        let types = all.into_iter().filter_map(|it| self.type_of(it));
        types.reduce(|common, next| match (common, next) {
            (Type::Varchar, Type::Text) | (Type::Integer, Type::Oid) => next,
            (Type::Char | Type::Name, Type::Text | Type::Varchar) => next,
            (_, Type::Xid8) => next,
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
