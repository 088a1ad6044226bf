//! Making arrays and rows, and taking them apart.

use catalog::Column;
use parser::ast::{Expression, Quantifier, Subscript};
use types::signature::{self, array_of};
use types::{Array, Expr, Field, Modifier, Operation, SqlError, SqlState, Test, Type};

use crate::coerce::{common_modifier, mismatch, read_by_fields, types_of};
use crate::collation::Derivation;
use crate::scope::{Scope, Typed};
use crate::{Bound, ResultColumn};

impl Scope<'_> {
    /// `ARRAY[..]`. `wanted` is the type to which it is being cast, if it is.
    pub fn array(
        &mut self,
        elements: &[Expression],
        wanted: Option<(Type, Option<Modifier>)>,
    ) -> Bound<Typed> {
        let elements = elements.iter().map(|element| match element {
            Expression::Array(row) => self.array(row, wanted),
            _ => self.bind_as(
                element,
                wanted.map_or(Type::Record, |it| it.0.scalar()),
                signature::Coercion::Explicit,
            ),
        });
        let elements = elements.collect::<Bound<Vec<_>>>()?;
        let are_rows = elements
            .iter()
            .any(|it| matches!(it.ty, Some(Type::Array(_))));
        let part = match wanted {
            Some((wanted, _)) if are_rows => wanted,
            Some((wanted, _)) => wanted.scalar(),
            None if elements.is_empty() => {
                let error = SqlError::new(
                    SqlState::INDETERMINATE_DATATYPE,
                    "cannot determine type of empty array",
                );
                return Err(error.with_hint(
                    "Explicitly cast to the desired type, for example ARRAY[]::integer[].",
                ));
            }
            None => signature::common_type("ARRAY", &types_of(&elements))?,
        };
        let modifier =
            common_modifier(&elements, part).filter(|it| !are_rows || it.as_domain().is_none());
        let collation = Derivation::among(&elements)?;
        let fields = wanted.and_then(|(_, modifier)| modifier);
        let operands = (elements.into_iter())
            .map(|element| self.convert_explicitly(read_by_fields(element, part, fields)?, part));
        let operands = operands.collect::<Bound<_>>()?;
        let ty = if are_rows { part } else { array_of(part)? };
        let operation = if are_rows {
            Operation::Matrix(ty)
        } else {
            Operation::Array(ty)
        };
        Ok(Typed {
            modifier,
            ..Typed::new(Expr::Apply(operation, operands), ty).deriving(collation)
        })
    }

    /// `left operator ANY (array)`, or `ALL`.
    pub fn quantified(
        &mut self,
        operator: &str,
        quantifier: Quantifier,
        [left, right]: &[Expression; 2],
    ) -> Bound<Typed> {
        let (left, right) = (self.bind(left)?, self.bind(right)?);
        let wrong = |what| {
            SqlError::new(
                SqlState::WRONG_OBJECT_TYPE,
                format!("op ANY/ALL (array) requires {what}"),
            )
        };
        let element = right
            .ty
            .map(|ty| ty.element().ok_or_else(|| wrong("array on right side")));
        let signature = self.operator(operator, &[left.ty, element.transpose()?])?;
        let test = match self.collated(signature.callee, Derivation::among([&left, &right])?)? {
            _ if signature.returns != Type::Boolean => {
                return Err(wrong("operator to yield boolean"));
            }
            Operation::Compare(comparison) => Test::Compare(comparison),
            Operation::Function(function, _) if signature.extra.is_empty() => {
                Test::Function(function)
            }
            _ => {
                return Err(SqlError::unsupported(format!(
                    "ANY or ALL with this operator {operator}"
                )));
            }
        };
        let operands = vec![
            self.convert(left, signature.parameters[0])?,
            self.convert(right, array_of(signature.parameters[1])?)?,
        ];
        let operation = match quantifier {
            Quantifier::Any => Operation::Any(test),
            Quantifier::All => Operation::All(test),
        };
        Ok(Typed::new(Expr::Apply(operation, operands), Type::Boolean))
    }

    pub fn subscript(&mut self, whole: &Expression, subscripts: &[Subscript]) -> Bound<Typed> {
        let whole = self.bind(whole)?;
        let is_slice = subscripts
            .iter()
            .any(|it| matches!(it, Subscript::Slice(..)));
        let part = match whole.ty {
            Some(Type::Jsonb) => return self.json_path(whole, subscripts),
            Some(Type::Name) if !is_slice && subscripts.len() == 1 => Some(Type::Char),
            ty => ty.and_then(Type::element),
        };
        let part = part.ok_or_else(|| {
            not_subscriptable(whole.ty.map_or("unknown".to_owned(), |ty| ty.to_string()))
        })?;
        Array::check_dimensions(subscripts.len())?;
        let mut operands = vec![whole.expr];
        if !operands[0].reads_columns() {
            self.mark_type(&mut operands[0], whole.ty.unwrap_or(part));
        }
        for subscript in subscripts {
            let mut bound = |bound: Option<&Expression>, otherwise: i32| match bound {
                Some(bound) => self.index(bound),
                None => Ok(Expr::Constant(i64::from(otherwise).into())),
            };
            match subscript {
                Subscript::One(only) if !is_slice => operands.push(self.index(only)?),
                Subscript::One(upper) => operands.extend([bound(None, 1)?, bound(Some(upper), 1)?]),
                Subscript::Slice(lower, upper) => {
                    operands.extend([
                        bound(lower.as_ref(), i32::MIN)?,
                        bound(upper.as_ref(), i32::MAX)?,
                    ]);
                }
            }
        }
        let (operation, ty) = if is_slice {
            (Operation::Slice, array_of(part)?)
        } else {
            (Operation::Subscript, part)
        };
        // A part of a value of a domain is not of that domain.
        let domain = whole
            .modifier
            .and_then(Modifier::as_domain)
            .and_then(|it| self.resolver.user_type(catalog::Oid(it))?.domain());
        Ok(Typed {
            modifier: domain
                .filter(|it| whole.ty == Some(it.ty))
                .map_or(whole.modifier, |it| it.modifier),
            ..Typed::new(Expr::Apply(operation, operands), ty).deriving(whole.collation)
        })
    }

    pub fn index(&mut self, subscript: &Expression) -> Bound<Expr> {
        let subscript = self.bind(subscript)?;
        self.convert_for_storage(subscript, Type::Integer, |_| {
            mismatch("array subscript must have type integer")
        })
    }

    /// A jsonb's subscripts are a path.
    fn json_path(&mut self, whole: Typed, subscripts: &[Subscript]) -> Bound<Typed> {
        let steps = subscripts.iter().map(|subscript| {
            let step = self.json_step(subscript)?;
            self.convert(step, Type::Text)
        });
        let ty = array_of(Type::Text)?;
        let path = Expr::Apply(Operation::Array(ty), steps.collect::<Bound<_>>()?);
        self.apply_operator("#>", vec![whole, Typed::new(path, ty)])
    }

    fn json_step(&mut self, subscript: &Subscript) -> Bound<Typed> {
        let Subscript::One(step) = subscript else {
            return Err(mismatch("jsonb subscript does not support slices"));
        };
        let step = self.bind(step)?;
        match step.ty {
            None | Some(Type::SmallInt | Type::Integer | Type::Text | Type::Varchar) => Ok(step),
            Some(ty) => Err(mismatch(format!("subscript type {ty} is not supported"))),
        }
    }

    /// `SET column[subscripts] = part`, where `whole` is what the column holds so far.
    pub fn store(
        &mut self,
        column: &Column,
        whole: Expr,
        subscripts: &[Subscript],
        part: &Expression,
    ) -> Bound<Expr> {
        let ty = match column.ty {
            Type::Jsonb | Type::Array(_) => column.ty.scalar(),
            ty => return Err(not_subscriptable(ty)),
        };
        let is_slice = |it: &Subscript| matches!(it, Subscript::Slice(..));
        if column.ty != Type::Jsonb && subscripts.iter().any(is_slice) {
            return Err(SqlError::unsupported("assignment to a slice of an array")
                .with_hint("Assign each element, or the whole array."));
        }
        if column.domain_default.is_some() {
            return Err(SqlError::unsupported(
                "assignment to a part of a domain's value",
            ));
        }
        if whole.depth() >= Expr::MAX_DEPTH {
            let message = format!("column \"{}\" is assigned too many elements", column.name);
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        let part = self.bind(part)?;
        let mut operands = vec![
            whole,
            self.assign(
                part,
                &Column {
                    ty,
                    ..column.clone()
                },
            )?,
        ];
        for subscript in subscripts {
            operands.push(match subscript {
                _ if column.ty == Type::Jsonb => {
                    let step = self.json_step(subscript)?;
                    self.settle(step)?.0
                }
                Subscript::One(index) => self.index(index)?,
                Subscript::Slice(..) => unreachable!("a slice of an array has been refused"),
            });
        }
        Ok(Expr::Apply(Operation::Store(column.ty), operands))
    }

    /// The values of `ROW(..)`, with each `table.*` in it spread out.
    pub fn row_values(&mut self, values: &[Expression]) -> Bound<Vec<Typed>> {
        let mut spread = Vec::new();
        for value in values {
            match value {
                Expression::WholeRow(table, location) => {
                    self.note_star(Some(table), *location);
                    spread.extend(self.star(Some(table))?.into_iter().map(|it| it.0))
                }
                Expression::Field(record, None) => {
                    spread.extend(self.all_fields(record)?.into_iter().map(|it| it.0))
                }
                _ => spread.push(self.bind(value)?),
            }
        }
        Ok(spread)
    }

    pub fn row_constructor(&mut self, values: &[Expression]) -> Bound<Typed> {
        let mut fields = Vec::new();
        for (index, value) in self.row_values(values)?.into_iter().enumerate() {
            let (modifier, collation) = (value.modifier, value.collation.implicit());
            let (mut expr, ty) = self.settle(value)?;
            self.mark_type(&mut expr, ty);
            let value = Typed {
                modifier,
                ..Typed::new(expr, ty).deriving(collation)
            };
            let column = ResultColumn::of(&Field::unnamed(index, ty).name, &value);
            fields.push((value, column));
        }
        Ok(self.record(fields))
    }

    /// `(record).*`
    pub fn all_fields(&mut self, record: &Expression) -> Bound<Vec<(Typed, ResultColumn)>> {
        self.take_apart(record, None)
    }

    fn take_apart(
        &mut self,
        record: &Expression,
        name: Option<&str>,
    ) -> Bound<Vec<(Typed, ResultColumn)>> {
        let (written, mut record) = (record, self.bind(record)?);
        self.mark_field_as_written(&mut record);
        let mut fields = self.fields_named(&record, name)?;
        // Aliases for a relation's columns do not hide the names that its row's type has for them.
        if let (Some([]), Some(ty @ Type::Composite(_))) = (fields.as_deref(), record.ty) {
            fields = self.fields_named(&Typed::new(record.expr.clone(), ty), name)?;
        }
        self.note_taken_apart(
            written,
            name,
            record.ty,
            fields.as_deref().unwrap_or_default(),
        );
        // As in PostgreSQL, each field of `(f()).*` makes the call anew.
        for (field, _) in fields.iter_mut().flatten().skip(1) {
            if let Expr::Apply(Operation::Field(_), whole) = &mut field.expr
                && whole[0] == record.expr
                && self.has_effects(&record.expr)
            {
                whole[0] = self.bind(written)?.expr;
            }
        }
        fields.ok_or_else(|| match record.ty {
            Some(Type::Record) => {
                SqlError::unsupported("taking apart a record whose fields are not known")
            }
            ty => {
                let message = format!("type {} is not composite", ty.unwrap_or(Type::Text));
                SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
            }
        })
    }

    /// `(record).name`
    pub fn field(&mut self, record: &Expression, name: &str) -> Bound<Typed> {
        if let Some(column) = self.column_in_row(record, name) {
            return self.column(&column);
        }
        let found = self.take_apart(record, Some(name))?.into_iter().next();
        found.map(|(value, _)| value).ok_or_else(|| {
            let message = format!("could not identify column \"{name}\" in record data type");
            SqlError::new(SqlState::UNDEFINED_COLUMN, message)
        })
    }
}

fn not_subscriptable(ty: impl std::fmt::Display) -> SqlError {
    mismatch(format!(
        "cannot subscript type {ty} because it does not support subscripting"
    ))
}
