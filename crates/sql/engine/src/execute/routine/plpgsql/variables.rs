//! Declaring variables, and assigning to them or to their parts.

use binder::{FieldModifiers, ValueType};
use catalog::RoutineType;
use parser::ast::plpgsql::{DeclaredType, Part, Slot, Sql, Target};
use types::{Expr, Field, Operation, Record, SqlError, Type, Value};

use super::queries::only_value_in_full;
use super::{Interpreter, null_not_allowed};
use crate::Failure;
use crate::execute::Row;
use crate::execute::routine::Variable;
use crate::execute::routine::convert::mismatch;

impl Interpreter<'_, '_> {
    pub(super) fn take_arguments(&mut self) -> Result<(), Failure> {
        if let Some(invocation) = self.invocation {
            let mut arguments = invocation.arguments.iter().cloned();
            for (parameter, ty) in invocation.routine.parameters.iter().zip(&invocation.types) {
                let value = parameter
                    .mode
                    .is_input()
                    .then(|| arguments.next())
                    .flatten();
                self.variables.push(Variable::new(value.into(), ty.clone()));
            }
        }
        self.variables
            .push(Variable::new(false.into(), Type::Boolean));
        if let Some((firing, invocation)) = self.nest.firing.zip(self.invocation) {
            self.variables.extend(
                firing
                    .variables(&invocation.catalog)?
                    .map(|(value, ty)| Variable::new(value, ty)),
            );
        }
        if self
            .invocation
            .is_some_and(|it| it.routine.returns == RoutineType::EventTrigger)
            && let Some(it) = self.nest.session_state.calls.occasions.current()
        {
            self.variables
                .extend([it.event.name(), it.tag].map(|it| Variable::new(it.into(), Type::Text)));
        }
        if let Some(invocation) = self.invocation {
            invocation.note_catalog(&mut self.variables);
        }
        self.variables.resize(
            self.program.variables.len(),
            Variable::new(Value::Null, Type::Record),
        );
        self.declared = self
            .variables
            .iter()
            .map(|it| ValueType::new(it.ty.ty, it.ty.modifier))
            .collect();
        Ok(())
    }

    /// Gives a variable both its value and its type.
    pub(super) fn give(&mut self, slot: Slot, value: Value, ty: impl Into<ValueType>) {
        self.declared[slot] = ty.into();
        self.variables[slot] = Variable::new(value, self.declared[slot].clone());
    }

    pub(super) fn set_found(&mut self, found: bool) {
        self.variables[self.found].value = found.into();
    }

    /// Gives a variable its type, and its default or else null.
    pub(super) async fn declare(&mut self, slot: Slot) -> Result<(), Failure> {
        let variable = &self.program.variables[slot];
        let names = self.nest.session_state.names_in(self.nest.catalog().await?);
        let ty = match &variable.ty {
            DeclaredType::Named(written) => match binder::declared_type(&names, written)? {
                RoutineType::Plain(ty, modifier) => ValueType::new(ty, modifier),
                RoutineType::Cursor => ValueType::cursor(),
                _ => {
                    return Err(SqlError::unsupported(format!(
                        "the pseudo-type of variable \"{}\"",
                        variable.name
                    ))
                    .into());
                }
            },
            DeclaredType::RowOf(relation) => binder::row_type_of(&names, relation)?.into(),
            DeclaredType::Like(other, None) => self.declared[*other].clone(),
            DeclaredType::Like(other, Some(field)) => {
                let (mut fields, place) = self
                    .find_field(*other, &self.variables[*other].ty, field)
                    .await?;
                fields.swap_remove(place).1
            }
            DeclaredType::Given => unreachable!("no block declares one of these"),
        };
        let collation = match &variable.ty {
            DeclaredType::Named(written) => binder::declared_collation(&names, written),
            DeclaredType::Like(other, None) => self.own_collations.get(other).copied(),
            _ => None,
        };
        self.own_collations.extend(collation.map(|it| (slot, it)));
        self.give(slot, Value::Null, ty);
        match &variable.default {
            Some(default) => {
                self.assign_expression(
                    &Target {
                        slot,
                        path: Vec::new(),
                    },
                    default,
                )
                .await
            }
            None => {
                self.store(slot, (Value::Null, self.declared[slot].ty))
                    .await
            }
        }
    }

    pub(super) async fn assign_expression(
        &mut self,
        target: &Target,
        value: &Sql,
    ) -> Result<(), Failure> {
        if target.path.is_empty()
            && self.variables[target.slot].own_array().is_some()
            && Box::pin(self.append_in_place(target.slot, value)).await?
        {
            return Ok(());
        }
        let outcome = self.run_sql(value, 2).await?;
        let modifiers = outcome.description.field_modifiers.clone();
        self.assign(target, only_value_in_full(outcome)?).await?;
        if target.path.is_empty() {
            self.keep_modifiers(target.slot, modifiers);
        }
        Ok(())
    }

    /// An interval's fields say what a bare number in the literal counts.
    pub(super) async fn assign_literal(
        &mut self,
        target: &Target,
        value: &Sql,
    ) -> Result<(), Failure> {
        let (mut value, mut ty) = (
            self.evaluate(value).await?,
            self.variables[target.slot].ty.clone(),
        );
        for part in &target.path {
            ty = match part {
                Part::Element(_) => ValueType::new(ty.ty.scalar(), ty.modifier),
                Part::Field(name) => {
                    let (mut fields, place) = self.find_field(target.slot, &ty, name).await?;
                    fields.swap_remove(place).1
                }
            };
        }
        if let (Value::Text(text), Type::Interval) = (&value.0, ty.ty)
            && let Some(fields) = self.nest.catalog().await?.base_modifier(ty.modifier)
        {
            value = (fields.parse_interval(text)?.into(), ty.ty);
        }
        self.assign(target, value).await
    }

    /// The fields of a `record` keep the modifiers and domains of what it has just been given.
    fn keep_modifiers(&mut self, slot: Slot, modifiers: Option<FieldModifiers>) {
        let Variable { ty, value, .. } = &mut self.variables[slot];
        if ty.fields.is_some() && !value.is_null() {
            ty.field_modifiers = modifiers;
        }
    }

    pub(super) async fn store(
        &mut self,
        slot: Slot,
        (value, from): (Value, impl Into<ValueType>),
    ) -> Result<(), Failure> {
        let full: ValueType = from.into();
        let from = full.ty;
        let value = self
            .nest
            .convert((value, full), &self.declared[slot])
            .await?;
        let variable = &self.program.variables[slot];
        match &value {
            Value::Null if variable.is_not_null => {
                return Err(null_not_allowed(format!(
                    "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                    variable.name
                )));
            }
            Value::Record(_) if self.declared[slot].ty == Type::Record => {
                self.variables[slot] = Variable::new(value, from)
            }
            _ => (self.variables[slot].value, self.variables[slot].late) = (value, None),
        }
        if self.variables[slot].depends_on_catalog() {
            let catalog = Box::pin(self.nest.catalog()).await?;
            let variable = &mut self.variables[slot];
            // A loop or a cursor may have read it before a label was renamed.
            if let Some(value) = catalog.relabel(&variable.value, variable.ty.ty) {
                variable.value = value;
            }
            variable.catalog = Some(catalog);
        }
        Ok(())
    }

    pub(super) async fn assign(
        &mut self,
        Target { slot, path }: &Target,
        (value, ty): (Value, impl Into<ValueType>),
    ) -> Result<(), Failure> {
        let value: (Value, ValueType) = (value, ty.into());
        if path.is_empty() {
            return self.store(*slot, value).await;
        }
        if let [Part::Element(subscripts)] = &path[..]
            && let [only] = &subscripts[..]
            && self.variables[*slot]
                .own_array()
                .is_some_and(|it| matches!(it.ty(), Type::Array(_)))
        {
            return Box::pin(self.assign_element(*slot, only, value)).await;
        }
        let mut whole = self.variables[*slot].clone();
        if whole.late.is_some() {
            return Err(Failure::needs_snapshot());
        }
        if whole.catalog.is_some() {
            whole.value = whole.value_in(&Box::pin(self.nest.catalog()).await?)?;
        }
        let ty = ValueType::new(whole.ty.ty, whole.ty.modifier);
        let modifiers = whole.ty.field_modifiers.clone();
        let changed = Box::pin(self.with_part(*slot, whole, path, value)).await?;
        self.store(*slot, (changed, ty)).await?;
        self.keep_modifiers(*slot, modifiers);
        Ok(())
    }

    /// For a variable that has [its own array](Variable::own_array), which a loop must not copy each time.
    async fn assign_element(
        &mut self,
        slot: Slot,
        subscript: &Sql,
        value: (Value, ValueType),
    ) -> Result<(), Failure> {
        let ValueType { ty, modifier, .. } = self.variables[slot].ty;
        let subscript = self.evaluate(subscript).await?;
        let subscript = self.nest.convert(subscript, &Type::Integer.into()).await?;
        let element = self
            .nest
            .convert(value, &ValueType::new(ty.scalar(), modifier))
            .await?;
        let variable = &mut self.variables[slot];
        if let Some((array, place)) = variable.own_array().zip(subscript.as_integer())
            && array.store_in_place(Some(place), &element)
        {
            return Ok(());
        }
        let operands = [variable.value.clone(), element, subscript].map(Expr::Constant);
        let changed = Expr::Apply(Operation::Store(ty), operands.into()).evaluate_alone(&[])?;
        self.store(slot, (changed, ty)).await
    }

    /// `whole`, with `value` at the end of `path`.
    async fn with_part(
        &mut self,
        slot: Slot,
        whole: Variable,
        path: &[Part],
        value: (Value, ValueType),
    ) -> Result<Value, Failure> {
        match path {
            [] => self.nest.convert(value, &whole.ty).await,
            [Part::Field(name), rest @ ..] => {
                let (fields, place) = self.find_field(slot, &whole.ty, name).await?;
                let mut values = match &whole.value {
                    Value::Record(record) => record.values().to_vec(),
                    _ => Row::new(),
                };
                values.resize(fields.len(), Value::Null);
                let part = Variable::new(
                    std::mem::replace(&mut values[place], Value::Null),
                    fields[place].1.clone(),
                );
                values[place] = Box::pin(self.with_part(slot, part, rest, value)).await?;
                let field = |(name, it): (_, ValueType)| Field { name, ty: it.ty };
                let changed = Record::new(fields.into_iter().map(field).collect(), values)?;
                self.check_changed(changed.into(), &whole.ty).await
            }
            [Part::Element(subscripts), rest @ ..] => {
                let ValueType { ty, modifier, .. } = whole.ty;
                if !matches!(ty, Type::Array(_) | Type::Jsonb) {
                    return Err(mismatch(format!(
                        "cannot subscript type {ty} because it does not support subscripting"
                    ))
                    .into());
                }
                let mut operands = vec![Expr::Constant(whole.value)];
                for subscript in subscripts {
                    let subscript = self.evaluate(subscript).await?;
                    let wanted = if ty == Type::Jsonb && !subscript.1.is_integer() {
                        Type::Text
                    } else {
                        Type::Integer
                    };
                    operands.push(Expr::Constant(
                        self.nest.convert(subscript, &wanted.into()).await?,
                    ));
                }
                let old = match rest.is_empty() || ty == Type::Jsonb {
                    true => Value::Null,
                    false => {
                        Expr::Apply(Operation::Subscript, operands.clone()).evaluate_alone(&[])?
                    }
                };
                let is_of_parts = self.is_of_elements(&whole.ty).await?;
                let part = ValueType::new(ty.scalar(), modifier.filter(|_| is_of_parts));
                let part = Variable::new(old, part);
                operands.insert(
                    1,
                    Expr::Constant(Box::pin(self.with_part(slot, part, rest, value)).await?),
                );
                let changed = Expr::Apply(Operation::Store(ty), operands).evaluate_alone(&[])?;
                match is_of_parts {
                    true => Ok(changed),
                    false => self.check_changed(changed, &whole.ty).await,
                }
            }
        }
    }

    /// Whether the modifier of an array's type is that of each element, and no domain of the whole.
    async fn is_of_elements(&self, array: &ValueType) -> Result<bool, Failure> {
        if array.modifier.is_none_or(|it| it.as_domain().is_none()) {
            return Ok(true);
        }
        let catalog = self.nest.catalog().await?;
        let domain = catalog.domain_of(array.ty, array.modifier);
        Ok(domain.is_some_and(|it| it.1.ty != array.ty))
    }

    /// Holds a value of which a part has changed to its own domain.
    async fn check_changed(&mut self, value: Value, ty: &ValueType) -> Result<Value, Failure> {
        match ty.modifier.is_some_and(|it| it.as_domain().is_some()) {
            true => self.nest.convert((value, ty.ty), ty).await,
            false => Ok(value),
        }
    }

    /// The fields of `ty`, which is that of a variable or of a part of it, and the place of the one with this name.
    async fn find_field(
        &self,
        slot: Slot,
        ty: &ValueType,
        name: &str,
    ) -> Result<(Vec<(String, ValueType)>, usize), Failure> {
        let record = &self.program.variables[slot].name;
        let fields = match (ty.typed_fields(), ty.ty) {
            (Some(fields), _) => fields,
            (None, Type::Record) => return Err(ValueType::unassigned(record).into()),
            (None, ty) => binder::fields_of(&*self.nest.catalog().await?, ty).unwrap_or_default(),
        };
        let place = fields.iter().position(|it| it.0 == name);
        Ok((
            fields,
            place.ok_or_else(|| ValueType::lacks_field(record, name))?,
        ))
    }

    /// As [`assign_row`](Self::assign_row), for a row that a blind commit will bring. Storing it must
    /// be sure to succeed, and to leave its values as they are.
    pub(super) async fn assign_late(
        &mut self,
        targets: &[Target],
        fields: &[Field],
        rows: crate::LateRows,
    ) -> Result<(), Failure> {
        let (Ok([row]), true) = (
            <[_; 1]>::try_from(rows.0.into_vec()),
            targets.len() == fields.len(),
        ) else {
            return Err(Failure::needs_snapshot());
        };
        for ((Target { slot, path }, field), late) in targets.iter().zip(fields).zip(row) {
            let (declared, variable) = (&self.declared[*slot], &self.program.variables[*slot]);
            match late.known() {
                _ if !path.is_empty() || declared.is_row() => return Err(Failure::needs_snapshot()),
                Some(value) => self.store(*slot, (value.clone(), field.ty)).await?,
                None if *declared == field.ty.into() && !variable.is_not_null => {
                    self.variables[*slot].late = Some(late.into())
                }
                None => return Err(Failure::needs_snapshot()),
            }
        }
        Ok(())
    }

    /// Puts a row in one record, or its values in several targets. With no row they get nulls.
    pub(super) async fn assign_row(
        &mut self,
        targets: &[Target],
        ty: &ValueType,
        row: Option<Row>,
    ) -> Result<(), Failure> {
        let fields = ty.fields.clone().unwrap_or_default();
        let has_row = row.is_some();
        let row = row.unwrap_or_else(|| vec![Value::Null; fields.len()]);
        if let [Target { slot, path }] = targets
            && path.is_empty()
            && self.declared[*slot].is_row()
        {
            if !has_row && let Some(nulls) = Box::pin(self.row_of_nulls(*slot)).await? {
                return self.store(*slot, (nulls, self.declared[*slot].ty)).await;
            }
            let record = Record::new(fields, row)?.into();
            self.store(*slot, (record, ty.clone())).await?;
            self.keep_modifiers(*slot, ty.field_modifiers.clone());
            return Ok(());
        }
        let modifier = |place: usize| {
            *ty.field_modifiers
                .as_ref()
                .filter(|_| has_row)?
                .get(place)?
        };
        let types = fields
            .iter()
            .enumerate()
            .map(|(place, it)| ValueType::new(it.ty, modifier(place)));
        let mut values = row.into_iter().zip(types);
        for target in targets {
            self.assign(
                target,
                values.next().unwrap_or((Value::Null, Type::Text.into())),
            )
            .await?;
        }
        Ok(())
    }

    /// What a variable of a named row type holds when there is no row. No field's domain judges that.
    async fn row_of_nulls(&mut self, slot: Slot) -> Result<Option<Value>, Failure> {
        let ty = self.declared[slot].ty;
        if ty == Type::Record {
            return Ok(None);
        }
        let Some(fields) = binder::fields_of(&*self.nest.catalog().await?, ty) else {
            return Ok(None);
        };
        let nulls = vec![Value::Null; fields.len()];
        let field = |(name, it): (_, ValueType)| Field { name, ty: it.ty };
        Ok(Some(
            Record::new(fields.into_iter().map(field).collect(), nulls)?.into(),
        ))
    }
}
