//! Functions in FROM.

use std::ops::Range;

use parser::ast::{Alias, Call, CallArguments, Expression, FromFunction, TypeName};
use types::{Expr, Function, Operation, SqlError, Type, Value};

use super::Views;
use super::sets::{holds_set, misplaced_set, returns_set};
use crate::algebra::{ProjectSet, Relation, SetCall};
use crate::scope::{Clause, Item, ItemColumn, Provenance, Scope, Typed, syntax_error};
use crate::user_type::plain_arguments;
use crate::{Bound, ResultColumn};

type Fields = Vec<(Expr, ResultColumn, Option<Provenance>)>;

/// A call that makes records of JSON objects, as `jsonb_to_recordset` does.
struct Records {
    /// What gives the objects.
    objects: Expr,
    /// What makes the record of one object, which it reads as a column.
    record: Expr,
    columns: Vec<ResultColumn>,
}

impl Records {
    /// There is no record, and so nothing to check, where the object in column `source` is null.
    fn new(objects: Expr, source: usize, record: Expr, columns: Vec<ResultColumn>) -> Self {
        let is_null = Expr::Apply(Operation::IsNull, vec![Expr::Column(source)]);
        let arms = vec![is_null, Expr::Constant(Value::Null), record];
        Self {
            objects,
            record: Expr::Apply(Operation::Case, arms),
            columns,
        }
    }
}

impl Scope<'_> {
    /// The item's columns begin at `first` in the row of the level around this one.
    pub(super) fn functions(
        &mut self,
        functions: &[FromFunction],
        alias: Option<&Alias>,
        ordinality: bool,
        first: usize,
    ) -> Bound<(Relation, Item)> {
        self.enter(Clause::Sets("functions in FROM"));
        let written: Vec<_> = functions.iter().flat_map(one_array_each).collect();
        let sole_alias = alias.filter(|_| written.len() == 1);
        let (mut calls, mut columns, mut is_scalar) = (Vec::new(), Vec::new(), false);
        let (mut outputs, mut sources, mut width) = (Vec::new(), Vec::new(), 0);
        let (mut row_type, mut made) = (None, Vec::new());
        for function @ FromFunction { call, definitions } in &written {
            let defined = self.routine_with_columns(call, definitions)?;
            if defined.is_none()
                && let Some(records) = self.records_of_objects(call, definitions, width)?
            {
                made.push((
                    records.record,
                    outputs.len()..outputs.len() + records.columns.len(),
                ));
                columns.extend(records.columns);
                outputs.resize(columns.len(), Expr::Constant(Value::Null));
                calls.push(SetCall::in_from(records.objects, 1));
                width += 1;
                continue;
            }
            let value = defined.map_or_else(|| self.bind(call), Ok)?;
            if !definitions.is_empty() || self.gives_whole_records(&value)? {
                row_type = composite_oid(value.ty).filter(|_| written.len() == 1 && !ordinality);
                self.note_row_source(function, value.ty);
                let (call, fields) = self.composite_rows(value, width)?;
                for (output, column, source) in fields {
                    sources.push((columns.len(), source));
                    outputs.push(output);
                    columns.push(column);
                }
                calls.push(SetCall::in_from(call, 1));
                width += 1;
                continue;
            }
            let name = sole_alias
                .map_or(self.default_name(call), |alias| &alias.name)
                .to_owned();
            let (call, own) = self.function_columns(&name, value)?;
            is_scalar = written.len() == 1 && !ordinality && own.len() == 1;
            calls.push(SetCall::in_from(call, own.len()));
            outputs.extend((width..width + own.len()).map(Expr::Column));
            width += own.len();
            columns.extend(own);
        }
        if ordinality {
            columns.push(ResultColumn::new("ordinality", Type::BigInt));
            outputs.push(Expr::Column(width));
        }
        let mut item = Item {
            is_scalar,
            row_type,
            ..Item::new(Some(self.default_name(&written[0].call)), columns, first)
        };
        (sources.into_iter()).for_each(|(at, source)| item.columns[at].source = source);
        item.own_columns = row_type.map(|_| item.columns.clone());
        (item.columns).retain_mut(|it| self.name_field_as_then(&mut it.description, it.source));
        let rows = with_records(self.function_scan(calls, ordinality)?, made, &mut outputs);
        Ok((rows.project(outputs), item))
    }

    pub(super) fn name_function(
        &mut self,
        item: &mut Item,
        alias: &Alias,
        first: usize,
    ) -> Bound<()> {
        self.restore_dropped_fields(item, first);
        item.rename(alias)?;
        item.columns.retain(|it| !it.is_dropped());
        // A body knows each field of such rows by its position, whatever is dropped.
        if !(self.views.defines_a_body() && item.row_type.is_some()) {
            self.views.note_aliases(item, alias.columns.len());
        }
        Ok(())
    }

    /// Gives a place again to each field that a bound body knows the function's rows to have had.
    fn restore_dropped_fields(&self, item: &mut Item, first: usize) {
        let Views::Running(bindings) = &self.views else {
            return;
        };
        let mut rows = bindings.rows.iter().enumerate();
        let Some((row, bound)) = rows.find(|it| Some(it.1.owner.of_row_type()) == item.row_type)
        else {
            return;
        };
        let known = (0..)
            .zip(&bound.columns)
            .filter_map(|(at, it)| Some((at, it.as_ref()?)));
        for (place, (at, name)) in known.enumerate() {
            if item.columns.get(place).and_then(|it| it.source) != Some(Provenance::Bound(row, at))
            {
                item.columns.insert(place, ItemColumn::dropped(first, name));
            }
        }
    }

    fn gives_whole_records(&mut self, call: &Typed) -> Bound<bool> {
        Ok(matches!(call.ty, Some(Type::Composite(_)))
            || self.fields(call)?.is_some_and(|it| it.len() == 1))
    }

    /// What gives a call's composite values, as column `source`, and their fields.
    fn composite_rows(&mut self, value: Typed, source: usize) -> Bound<(Expr, Fields)> {
        let whole = Typed {
            expr: Expr::Column(source),
            ..value
        };
        let fields = self.unread_fields(&whole, None)?.into_iter().flatten();
        let fields = fields.map(|(field, column, source)| {
            // Only a column definition list can ask for more than the call has seen to.
            let asked = self
                .resolver
                .base_modifier(column.ty, column.modifier)
                .filter(|_| value.ty == Some(Type::Record) && !column.ty.scalar().is_row());
            (
                crate::coerce::fit(field.expr, column.ty, asked),
                ResultColumn {
                    origin: None,
                    ..column
                },
                source,
            )
        });
        let fields = fields.collect();
        Ok((self.function_columns("", value)?.0, fields))
    }

    /// If a call makes records of JSON objects: those, given that the objects will be column `source`.
    fn records_of_objects(
        &mut self,
        call: &Expression,
        definitions: &[(String, TypeName)],
        source: usize,
    ) -> Bound<Option<Records>> {
        if !definitions.is_empty() {
            let objects = self.record_source(call)?;
            let fields = definitions.iter().map(|it| self.defined_column(source, it));
            let (values, columns): (Vec<_>, Vec<_>) = fields.collect::<Bound<_>>()?;
            let record = Expr::record(columns.iter().map(ResultColumn::field).zip(values));
            return Ok(Some(Records::new(objects, source, record, columns)));
        }
        let Expression::Call(call) = call else {
            return Ok(None);
        };
        let (
            Some([base, objects]),
            name @ ("json_populate_recordset" | "jsonb_populate_recordset"),
        ) = (plain_arguments(call), &*call.function.name)
        else {
            return Ok(None);
        };
        let (base, mut listing) = (self.bind(base)?, call.clone());
        listing.function.name = name.replace("populate", "to");
        listing.arguments = CallArguments::All(vec![objects.clone()]);
        if base.expr.reads_columns() {
            return Err(SqlError::unsupported(format!(
                "a column in the first argument of {name}"
            )));
        }
        let objects = self.record_source(&Expression::Call(listing))?;
        let (record, columns) = self.populate_one_of_set(name, &base, &Expr::Column(source))?;
        Ok(Some(Records::new(objects, source, record, columns)))
    }

    /// The member of a JSON `object` that has this name, as a value of this type.
    pub fn member(
        &mut self,
        object: Expr,
        name: &str,
        (ty, modifier): catalog::FullType,
    ) -> Bound<Expr> {
        if ty.scalar().is_row() {
            return Err(SqlError::unsupported("making a nested record from JSON"));
        }
        let (input, modifier) = (
            object.member_as_input(name, ty),
            self.resolver.base_modifier(ty, modifier),
        );
        let expr = match (ty.scalar(), modifier) {
            // Fitting reads it, since the fields say what a bare number counts.
            (Type::Interval, Some(_)) => input,
            _ => self.convert(Typed::new(input, Type::Text), ty)?,
        };
        Ok(crate::coerce::fit(expr, ty, modifier))
    }

    /// What gives the objects of a call that has a column definition list.
    fn record_source(&mut self, call: &Expression) -> Bound<Expr> {
        if let Expression::Call(call) = call
            && let Some(name) = Function::record_source(&call.function.name)
        {
            let mut source = call.clone();
            source.function.name = name;
            let value = self.call(&source)?;
            return Ok(self.function_columns("", value)?.0);
        }
        match self.bind(call)? {
            value if value.ty == Some(Type::Record) && self.fields(&value)?.is_none() => Err(
                SqlError::unsupported("a column definition list for this function"),
            ),
            _ => Err(syntax_error(
                "a column definition list is only allowed for functions returning \"record\"",
            )),
        }
    }

    /// One column of the records that are made of the objects in column `source`.
    fn defined_column(
        &mut self,
        source: usize,
        (name, ty): &(String, TypeName),
    ) -> Bound<(Expr, ResultColumn)> {
        let (ty, modifier) = self.type_named(ty)?;
        let expr = self.member(Expr::Column(source), name, (ty, modifier))?;
        let expr = self.resolver.constrain(expr, ty, modifier);
        let value = Typed {
            modifier,
            ..Typed::new(expr, ty)
        };
        let column = ResultColumn::of(name, &value);
        Ok((value.expr, column))
    }

    /// That of the one output of the user's function that is called, if it has a name.
    fn output_name(&self, call: &Expr) -> Option<&str> {
        let Expr::Apply(operation, _) = call else {
            return None;
        };
        let routine = self
            .resolver
            .routine(catalog::Oid(operation.routine()?.oid))?;
        Some(&*routine.outputs().next()?.name).filter(|it| !it.is_empty())
    }

    fn function_columns(&mut self, name: &str, value: Typed) -> Bound<(Expr, Vec<ResultColumn>)> {
        let inner = match returns_set(&value.expr) {
            true => value.expr.operands(),
            false => std::slice::from_ref(&value.expr),
        };
        if inner.iter().any(holds_set) {
            return Err(misplaced_set("the arguments of functions in FROM"));
        }
        match self
            .unread_fields(&value, None)?
            .filter(|fields| fields.len() > 1)
        {
            Some(fields) => Ok((value.expr, fields.into_iter().map(|it| it.1).collect())),
            None if value.ty == Some(Type::Record) && self.fields(&value)?.is_none() => Err(
                SqlError::unsupported("a function in FROM that gives records of unnamed fields"),
            ),
            None => {
                let name = own_column(&value.expr)
                    .or(self.output_name(&value.expr))
                    .unwrap_or(name);
                let column = ResultColumn::of(name, &value);
                Ok((self.settle(value)?.0, vec![column]))
            }
        }
    }
}

/// Adds a column for each record that is `made`, and has its range of `outputs` read its fields. No plan leaves
/// out such a column, so each value is read and checked even if the query, like `count(*)`, needs none.
fn with_records(
    input: Relation,
    made: Vec<(Expr, Range<usize>)>,
    outputs: &mut [Expr],
) -> Relation {
    if made.is_empty() {
        return input;
    }
    let mut calls = Vec::new();
    for (column, (record, places)) in (input.width()..).zip(made) {
        for (field, output) in outputs[places].iter_mut().enumerate() {
            *output = Expr::Apply(Operation::Field(field), vec![Expr::Column(column)]);
        }
        calls.push(SetCall::in_from(record, 1));
    }
    Relation::ProjectSet(Box::new(ProjectSet {
        input,
        calls,
        ordinality: false,
    }))
}

fn composite_oid(ty: Option<Type>) -> Option<catalog::Oid> {
    match ty? {
        Type::Composite(oid) => Some(catalog::Oid(oid)),
        _ => None,
    }
}

/// The name that a function gives its one column, if it does.
fn own_column(call: &Expr) -> Option<&'static str> {
    let Expr::Apply(Operation::Function(function, _), _) = call else {
        return None;
    };
    function.declaration().columns.first()?.name.as_deref()
}

/// `unnest(a, b)` is short for `ROWS FROM (unnest(a), unnest(b))`.
fn one_array_each(function: &FromFunction) -> Vec<FromFunction> {
    match &function.call {
        Expression::Call(call) if call.function.name == "unnest" => match &call.arguments {
            CallArguments::All(arrays) if arrays.len() > 1 => {
                let unnest = |array: &Expression| FromFunction {
                    definitions: function.definitions.clone(),
                    call: Expression::Call(Box::new(Call {
                        arguments: CallArguments::All(vec![array.clone()]),
                        ..(**call).clone()
                    })),
                };
                arrays.iter().map(unnest).collect()
            }
            _ => vec![function.clone()],
        },
        _ => vec![function.clone()],
    }
}
