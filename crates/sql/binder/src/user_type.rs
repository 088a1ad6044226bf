//! Making values of composite types and domains.

use catalog::Column;
use parser::ast::{Call, CallArguments, ColumnName, Expression, TypeName};
use types::signature::Coercion;
use types::{Expr, Field, Function, Operation, Record, SqlError, SqlState, Type, Value};

use crate::coerce::{misfit, mismatch};
use crate::scope::{Clause, Scope, Typed};
use crate::{Bound, ResultColumn};

impl Scope<'_> {
    /// What `name` means, if it is the `VALUE` of a domain's `CHECK`.
    pub fn domain_value(&self, name: &ColumnName) -> Option<Typed> {
        self.subject
            .as_ref()
            .filter(|_| name.table.is_none() && name.name == "value")
            .cloned()
    }

    /// Binds a call whose meaning depends on a type's definition: a cast written as `mood('a')`, or
    /// `json_populate_record`.
    pub fn call_on_user_type(&mut self, call: &Call) -> Bound<Option<Typed>> {
        let (schema, name) = (call.function.schema.as_deref(), &*call.function.name);
        match (plain_arguments(call), name) {
            (Some([base, object]), "json_populate_record" | "jsonb_populate_record") => {
                let ty = if name.starts_with("jsonb") {
                    Type::Jsonb
                } else {
                    Type::Json
                };
                let (base, object) = (self.bind(base)?, self.argument(name, object, ty)?);
                self.populate_record(name, base, object).map(Some)
            }
            (Some([value]), _)
                if !(Function::named(name).iter())
                    .any(|it| it.declaration().is_in(self.library_version()))
                    && self.names_a_cast(schema, name)
                    && !self.prefers_a_routine(call, value)? =>
            {
                self.note_cast(call);
                let (schema, name) = (schema.map(str::to_owned), name.to_owned());
                let written = TypeName {
                    schema,
                    name,
                    modifiers: Vec::new(),
                    is_array: false,
                };
                self.cast(value, &written).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Whether a call that has a type's name is of a routine. As in PostgreSQL it is if one takes just its
    /// argument's type, or if the cast would take more than another name for the value, or its text.
    fn prefers_a_routine(&mut self, call: &Call, value: &Expression) -> Bound<bool> {
        let routines = self.routines_named(&call.function)?;
        // 0.4.0 took any such call for a cast, so one may be in a stored definition or in a dump.
        let may_be_old = self.views.referents().is_some()
            || self.made_with.is_some()
            || self.resolver.allows_old_spellings();
        if routines.is_empty() && may_be_old {
            return Ok(false);
        }
        let Typed { ty, modifier, .. } = self.bind(value)?;
        let domain = modifier.filter(|it| it.as_domain().is_some());
        let given = Vec::from_iter(ty.map(|ty| catalog::RoutineType::Plain(ty, domain)));
        let (schema, name) = (call.function.schema.as_deref(), &call.function.name);
        let to = match self.views.referents() {
            Some(bound) => bound.type_spelled(schema, name),
            None => self.resolver.type_named(schema, name),
        };
        let is_text = |it: Type| it.category() == types::Category::String;
        let converts = (ty.zip(to))
            .filter(|(from, to)| !are_binary_coercible(*from, to.0))
            .is_some_and(|(from, (to, _))| from != to && !is_text(from) && !is_text(to));
        Ok(converts || (ty.is_some() && routines.iter().any(|it| it.signature() == given)))
    }

    /// Whether a call of this name is a cast to an enum or a domain.
    fn names_a_cast(&self, schema: Option<&str>, name: &str) -> bool {
        if let Some(bound) = self.views.referents() {
            let then = bound.type_spelled(schema, name);
            return then.is_some_and(|(ty, domain)| !ty.is_row() || domain.is_some());
        }
        let is_known = |oid| self.made_with.as_ref().is_none_or(|it| it.contains(&oid));
        self.resolver.cast_named(schema, name).is_some_and(is_known)
    }

    /// The composite value `base`, with each field replaced by its namesake in a JSON `object`.
    fn populate_record(&mut self, function: &str, mut base: Typed, object: Expr) -> Bound<Typed> {
        base.expr = self.share(base.expr);
        let object = self.share(object);
        let fields = self.populated_fields(function, &base, &object)?;
        let row = self.populated_row(&base, &fields);
        let is_null = |value: &Expr| Expr::Apply(Operation::IsNull, vec![value.clone()]);
        // The first arm sees to it that both arguments are evaluated, and in order.
        let arms = vec![
            Expr::Apply(Operation::And, vec![is_null(&base.expr), is_null(&object)]),
            Expr::Constant(Value::Null),
            is_null(&object),
            base.expr,
            row,
        ];
        let ty = base.ty.expect("it has fields");
        Ok(Typed {
            modifier: base.modifier.filter(|it| it.as_domain().is_some()),
            ..Typed::new(Expr::Apply(Operation::Case, arms), ty)
        })
    }

    /// One row of `json_populate_recordset`, which makes it of `base` and a JSON `object`, and its columns.
    pub fn populate_one_of_set(
        &mut self,
        function: &str,
        base: &Typed,
        object: &Expr,
    ) -> Bound<(Expr, Vec<ResultColumn>)> {
        if self.is_unrepeatable(&base.expr) {
            let feature = format!("a volatile value as the first argument of {function}");
            return Err(SqlError::unsupported(feature));
        }
        let fields = self.populated_fields(function, base, object)?;
        let row = self.populated_row(base, &fields);
        Ok((row, fields.into_iter().map(|(_, column)| column).collect()))
    }

    /// A row of these fields, held to the checks of the domain of `base`, if it has one.
    fn populated_row(&self, base: &Typed, fields: &[(Expr, ResultColumn)]) -> Expr {
        let parts = fields
            .iter()
            .map(|(value, column)| (column.field(), value.clone()));
        let ty = base.ty.expect("it has fields");
        self.resolver
            .constrain(Expr::record(parts), ty, base.modifier)
    }

    /// The fields of `base`, each replaced by its namesake in `object`. Both are copied for each field.
    fn populated_fields(
        &mut self,
        function: &str,
        base: &Typed,
        object: &Expr,
    ) -> Bound<Vec<(Expr, ResultColumn)>> {
        if base.ty == Some(Type::Record) || matches!(self.clause(), Clause::Stored(_)) {
            let feature = format!("{function} in a definition, or of an anonymous record,");
            return Err(SqlError::unsupported(feature));
        }
        // A body, like a whole row, makes do with whichever fields there are.
        if !self.views.defines_a_body() {
            self.fields(base)?;
        }
        let fields = self
            .unread_fields(base, None)?
            .ok_or_else(|| mismatch(format!("first argument of {function} must be a row type")))?;
        self.inputs
            .count_expressions(2 * fields.len() * object.node_count())?;
        let field = |(old, column, _): (Typed, ResultColumn, _)| {
            let new = self.member(
                object.clone(),
                &column.name,
                (column.ty, column.lasting_modifier()),
            )?;
            let (is_given, ty) = (object.clone().has_member(&column.name), column.ty);
            let constrain = |value| self.resolver.constrain(value, ty, column.modifier);
            let case = |arms: [Expr; 3]| Expr::Apply(Operation::Case, arms.into());
            let value = if self.resolver.domain_base(ty, column.modifier).is_none() {
                constrain(case([is_given, new, old.expr]))
            } else {
                // As in PostgreSQL, a field that is kept is not checked again, but one of no row is.
                let lacks_row = Expr::Apply(Operation::IsNull, vec![base.expr.clone()]);
                let is_new = Expr::Apply(Operation::Or, vec![is_given, lacks_row]);
                case([is_new, constrain(new), old.expr])
            };
            Ok((
                value,
                ResultColumn {
                    origin: None,
                    ..column
                },
            ))
        };
        fields.into_iter().map(field).collect()
    }

    fn columns_of(&self, ty: Type) -> Bound<Vec<Column>> {
        let missing = || {
            SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("type {ty} does not exist"),
            )
        };
        self.resolver.row_columns(ty).ok_or_else(missing)
    }

    /// What [`Record::finish_input`] needs, to read the composite type `ty` or an array of it.
    pub fn template(&self, ty: Type) -> Bound<Record> {
        let columns = self.columns_of(ty.scalar())?;
        let detail = |column: &Column| {
            Ok(match column.ty.scalar() {
                Type::Composite(_) => self.template(column.ty)?.into(),
                Type::Enum(_) => {
                    let (found, labels) = self.labels(column.ty)?;
                    let fields = [0, 1].map(|it| Field::unnamed(it, Type::Text));
                    Record::new(fields.into(), vec![labels, found.name.as_str().into()])?.into()
                }
                _ => (self.resolver.base_modifier(column.ty, column.modifier))
                    .map(|it| i64::from(it.number()))
                    .into(),
            })
        };
        let fields = columns.iter().map(|it| ResultColumn::like(it).field());
        Record::new(
            fields.collect(),
            columns.iter().map(detail).collect::<Bound<_>>()?,
        )
    }

    /// Makes a value of the composite type `ty`, or an array of them, from text or from a record.
    pub fn convert_to_composite(&mut self, value: Typed, from: Type, ty: Type) -> Bound<Expr> {
        if let (Type::Record, Expr::Apply(Operation::Record, parts)) = (from, &value.expr)
            && let Some((Expr::Constant(Value::Record(template)), parts)) = parts.split_last()
        {
            let field = |(field, part): (&Field, &Expr)| match part.unmarked() {
                // It was settled as text only for want of a better type.
                literal @ Expr::Constant(_) if field.ty == Type::Text => Typed::unknown(literal),
                _ => Typed::new(part.clone(), field.ty),
            };
            let values = template.fields().iter().zip(parts).map(field).collect();
            return Ok(self.row_as(values, ty, Coercion::Assignment)?.expr);
        }
        if let Clause::Stored(place) = self.clause()
            && place != Clause::TRANSFORM
        {
            let error =
                SqlError::unsupported(format!("a cast from {from} to a composite type in {place}"));
            return Err(error.with_hint("Use ROW(...)."));
        }
        self.finish_input(value.expr.cast(from, Type::Text).cast(Type::Text, ty), ty)
    }

    /// Binds an expression that is to be of type `ty`. If that is composite, it gives each value of
    /// a `ROW(..)` its type.
    pub fn bind_as(&mut self, expression: &Expression, ty: Type, place: Coercion) -> Bound<Typed> {
        match (expression, ty) {
            (Expression::Row(values), Type::Composite(_)) => {
                let values = self.row_values(values)?;
                self.row_as(values, ty, place)
            }
            _ => self.bind(expression),
        }
    }

    fn row_as(&mut self, values: Vec<Typed>, ty: Type, place: Coercion) -> Bound<Typed> {
        let refusal = |detail: String| {
            let message = format!("cannot cast type record to {ty}");
            Err(SqlError::new(SqlState::CANNOT_COERCE, message).with_detail(detail))
        };
        let (columns, mut parts) = (self.columns_of(ty)?, Vec::new());
        if values.len() != columns.len() {
            let how = if values.len() < columns.len() {
                "few"
            } else {
                "many"
            };
            return refusal(format!("Input has too {how} columns."));
        }
        for ((value, column), number) in values.into_iter().zip(&columns).zip(1..) {
            if let Some(from) = misfit(&value, column.ty, place) {
                return refusal(format!(
                    "Cannot cast type {from} to {} in column {number}.",
                    column.ty
                ));
            }
            let value = match place {
                Coercion::Explicit => self.cast_typed(value, (column.ty, column.modifier))?.expr,
                _ => self.assign(value, column)?,
            };
            parts.push((ResultColumn::like(column).field(), value));
        }
        let mut row = Expr::record(parts);
        self.mark_type(&mut row, ty);
        Ok(Typed::new(row, ty))
    }
}

/// Those of a call that has nothing else.
pub fn plain_arguments(call: &Call) -> Option<&[Expression]> {
    let is_plain = call.over.is_none()
        && call.filter.is_none()
        && call.order.is_empty()
        && call.names.is_empty()
        && !call.is_variadic;
    match &call.arguments {
        CallArguments::All(arguments) if is_plain => Some(arguments),
        _ => None,
    }
}

/// Whether PostgreSQL casts between these two by only giving the value another type. Text is left out.
fn are_binary_coercible(one: Type, other: Type) -> bool {
    use Type::{
        Bit, Integer, Oid, RegClass, RegNamespace, RegProc, RegProcedure, RegRole, RegType, Varbit,
    };
    let is_pair = |pair| {
        matches!(
            pair,
            (Bit, Varbit)
                | (
                    Integer | Oid,
                    Oid | RegClass | RegType | RegProc | RegProcedure | RegNamespace | RegRole
                )
                | (RegProc, RegProcedure)
        )
    };
    is_pair((one, other)) || is_pair((other, one))
}
