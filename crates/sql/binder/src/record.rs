//! Several values taken together: records, and the comparison of rows.

use types::{Expr, Field, Label, Modifier, Operation, SqlError, SqlState, Type, Value};

use crate::query::Views;
use crate::scope::{Clause, KnownField, Provenance, RecordKind, Scope, Typed, syntax_error};
use crate::{Bound, ResultColumn};

/// PostgreSQL's for the type of a literal that nothing has settled.
const UNKNOWN_OID: i64 = 705;

type UnreadField = (Typed, ResultColumn, Option<Provenance>);

impl Scope<'_> {
    /// Makes a record of values whose types are settled.
    pub fn record(&mut self, fields: Vec<(Typed, ResultColumn)>) -> Typed {
        let (values, columns): (Vec<_>, Vec<_>) = fields.into_iter().unzip();
        let parts =
            (columns.iter().zip(values)).map(|(column, value)| (column.field(), value.expr));
        let expr = Expr::record(parts);
        Typed {
            modifier: self.record_modifier(columns),
            ..Typed::new(expr, Type::Record)
        }
    }

    /// The modifier of a record that has these fields, and is no relation's row.
    pub fn record_modifier(&mut self, columns: Vec<ResultColumn>) -> Option<Modifier> {
        let field = |(place, column)| KnownField {
            place,
            column,
            source: None,
        };
        self.modifier_of(RecordKind {
            width: columns.len(),
            fields: columns.into_iter().enumerate().map(field).collect(),
        })
    }

    pub fn modifier_of(&mut self, kind: RecordKind) -> Option<Modifier> {
        let known = self.records.iter().position(|known| *known == kind);
        let index = known.unwrap_or_else(|| {
            self.records.push(kind);
            self.records.len() - 1
        });
        Modifier::from_number(index.try_into().ok()?)
    }

    /// Those of a column's fields, if it is a `record` whose fields are all known.
    pub fn field_modifiers(&self, column: &ResultColumn) -> Option<crate::FieldModifiers> {
        let index = column.modifier.filter(|_| column.ty == Type::Record)?;
        let kind = self.records.get(usize::try_from(index.number()).ok()?)?;
        let whole = crate::ValueType::of_rows(kind.fields.iter().map(|it| &it.column));
        whole.field_modifiers.filter(|it| it.len() == kind.width)
    }

    /// Each field of `value`, if it is a record whose fields are known.
    pub fn fields(&mut self, value: &Typed) -> Bound<Option<Vec<(Typed, ResultColumn)>>> {
        self.fields_named(value, None)
    }

    /// Likewise, but only those with this name, if one is given.
    pub fn fields_named(
        &mut self,
        value: &Typed,
        name: Option<&str>,
    ) -> Bound<Option<Vec<(Typed, ResultColumn)>>> {
        let is_bound = matches!(self.views, Views::Running(_));
        let mut fields = self.unread_fields(value, name.filter(|_| !is_bound))?;
        if let (true, Some(fields)) = (is_bound, &mut fields) {
            fields.retain_mut(|(_, column, source)| {
                self.name_field_as_then(column, *source) && name.is_none_or(|it| column.name == it)
            });
        }
        let read = |(value, column, source)| {
            self.views.note_read(source);
            (value, column)
        };
        Ok(fields.map(|it| it.into_iter().map(read).collect()))
    }

    /// Gives a field the name that a bound body knows it by, and says whether it knows it at all.
    pub fn name_field_as_then(&self, field: &mut ResultColumn, source: Option<Provenance>) -> bool {
        let (Views::Running(bindings), Some(Provenance::Bound(row, at))) = (&self.views, source)
        else {
            return true;
        };
        let then = bindings.rows[row].columns.get(at).and_then(Option::as_ref);
        then.inspect(|it| field.name.clone_from(it)).is_some()
    }

    /// The fields of `value` as they are now, of which a definition does not yet depend on any.
    pub fn unread_fields(
        &mut self,
        value: &Typed,
        name: Option<&str>,
    ) -> Bound<Option<Vec<UnreadField>>> {
        let Some(kind) = self.kind_of(value).map(|it| &self.records[it]) else {
            return Ok(None);
        };
        self.inputs
            .count_expressions(kind.width * value.expr.node_count())?;
        let wanted =
            (kind.fields.iter()).filter(|it| name.is_none_or(|name| it.column.name == name));
        let field = |it: &KnownField| {
            let field = it.column.typed(self.field_at(value, it.place));
            (field, it.column.clone(), it.source)
        };
        Ok(Some(wanted.map(field).collect()))
    }

    /// The values of all that a record holds, even of the fields that a view cannot name.
    pub fn contents(&mut self, value: &Typed) -> Bound<Option<Vec<Expr>>> {
        let Some(width) = self.kind_of(value).map(|it| self.records[it].width) else {
            return Ok(None);
        };
        self.inputs
            .count_expressions(width * value.expr.node_count())?;
        Ok(Some(
            (0..width).map(|it| self.field_at(value, it)).collect(),
        ))
    }

    fn field_at(&self, record: &Typed, place: usize) -> Expr {
        match &record.expr {
            // Were the whole row made for each field, it would make the other fields' calls too.
            Expr::Apply(Operation::Record, values) if self.is_unrepeatable(&record.expr) => {
                values[place].clone()
            }
            whole => Expr::Apply(Operation::Field(place), vec![whole.clone()]),
        }
    }

    /// Which of the kinds of record `value` is, if that is known.
    fn kind_of(&mut self, value: &Typed) -> Option<usize> {
        let ty = value.ty.filter(|it| it.is_row())?;
        let index = |modifier: Option<Modifier>| usize::try_from(modifier?.number()).ok();
        if let Some(known) = index(value.modifier).filter(|it| *it < self.records.len()) {
            return Some(known);
        }
        let columns = self.resolver.row_columns(ty)?;
        let owner = self.resolver.type_owner((ty, None));
        let row = owner.and_then(|it| self.views.note_row(it, &columns));
        let bound = match &self.views {
            Views::Running(it) => it.rows.iter().position(|it| Some(it.owner) == owner),
            _ => None,
        };
        let positions = bound.map_or(Vec::new(), |_| self.resolver.field_positions(ty));
        let field = |(place, column)| KnownField {
            place,
            column: ResultColumn::like(column),
            source: (row.map(|row| Provenance::Field(row, place)))
                .or_else(|| Some(Provenance::Bound(bound?, positions[place]))),
        };
        index(self.modifier_of(RecordKind {
            width: columns.len(),
            fields: columns.iter().enumerate().map(field).collect(),
        }))
    }

    /// What `pg_typeof` gives, if that is no [`Type`]: a domain, or `unknown`.
    pub fn rare_type_of(&self, value: &Typed) -> Bound<Option<Typed>> {
        let label = match value
            .ty
            .and_then(|ty| self.resolver.domain_oid(ty, value.modifier))
        {
            Some(oid) => self
                .resolver
                .reference(Type::RegType, &i64::from(oid.0).into())?,
            None if value.ty.is_some() => return Ok(None),
            None => Value::Label(Label {
                number: UNKNOWN_OID,
                name: "unknown".into(),
            }),
        };
        if let Clause::Stored(place) = self.clause()
            && place != Clause::TRANSFORM
        {
            let feature = format!("pg_typeof of a domain or an untyped literal in {place}");
            return Err(SqlError::unsupported(feature));
        }
        let mut answer = Expr::Constant(label);
        if let Some(ty) = value.ty {
            // The value is evaluated, as any argument is, for its effects and its errors.
            let fields = [ty, Type::RegType].into_iter().zip(0..);
            let fields = fields.map(|(ty, place)| Field::unnamed(place, ty));
            let both = Expr::record(fields.zip([value.expr.clone(), answer]));
            answer = Expr::Apply(Operation::Field(1), vec![both]);
        }
        Ok(Some(Typed::new(answer, Type::RegType)))
    }

    /// `(a, b) operator (c, d)`, or just `a operator c`.
    pub fn compare_rows(
        &mut self,
        operator: &str,
        left: Vec<Typed>,
        right: Vec<Typed>,
    ) -> Bound<Expr> {
        if left.len() != right.len() {
            return Err(syntax_error("unequal number of entries in row expressions"));
        }
        let mut pairs: Vec<[Typed; 2]> = left.into_iter().zip(right).map(Into::into).collect();
        self.note_pairs(&pairs);
        let is_unrepeatable =
            |pair: &[Typed; 2]| pair.iter().any(|it| self.is_unrepeatable(&it.expr));
        let are_unrepeatable = Vec::from_iter(pairs.iter().map(is_unrepeatable));
        let Some(last) = pairs.pop() else {
            return Err(SqlError::unsupported("comparing rows of no values"));
        };
        let is_ordering = matches!(operator, "<" | "<=" | ">" | ">=");
        for value in pairs.iter_mut().flatten().filter(|_| is_ordering) {
            self.share_leading_value(&mut value.expr)?;
        }
        let mut whole = self.compare_each(operator, &pairs)?;
        whole.push(self.compare(operator, &last)?);
        match operator {
            _ if pairs.is_empty() => Ok(whole.remove(0)),
            "=" => Ok(Expr::Apply(Operation::And, whole)),
            "<>" => Ok(Expr::Apply(Operation::Or, whole)),
            _ if is_ordering => {
                let mut deciding = self.compare_each(&operator[..1], &pairs)?;
                deciding.extend(whole.pop());
                let equal = self.compare_each("=", &pairs)?;
                let nodes: usize = equal.iter().map(Expr::node_count).sum();
                self.inputs.count_expressions(equal.len() * nodes)?;
                let difference = match are_unrepeatable.contains(&true) {
                    true => first_difference_lazily(deciding, equal),
                    false => first_difference(deciding, &equal),
                };
                if are_unrepeatable[0] {
                    return Ok(difference);
                }
                // This adds nothing to the meaning, but bounds a scan of a key.
                let bound = self.compare(&format!("{}=", &operator[..1]), &pairs[0])?;
                Ok(Expr::Apply(Operation::And, vec![bound, difference]))
            }
            _ => Err(SqlError::unsupported(format!(
                "comparing rows by {operator}"
            ))),
        }
    }

    /// To order two rows, each value but the last is compared more than once.
    fn share_leading_value(&mut self, value: &mut Expr) -> Bound<()> {
        if let Clause::Stored(place) = self.clause()
            && self.is_unrepeatable(value)
        {
            let feature = format!("ordering rows by a volatile value in {place}");
            return Err(SqlError::unsupported(feature));
        }
        *value = self.share(std::mem::replace(value, Expr::Constant(Value::Null)));
        Ok(())
    }

    fn compare_each(&mut self, operator: &str, pairs: &[[Typed; 2]]) -> Bound<Vec<Expr>> {
        pairs.iter().map(|it| self.compare(operator, it)).collect()
    }

    fn compare(&mut self, operator: &str, pair: &[Typed; 2]) -> Bound<Expr> {
        self.inputs
            .count_expressions(pair.iter().map(|it| it.expr.node_count()).sum())?;
        let test = self.apply_operator(operator, pair.to_vec())?;
        if test.ty != Some(Type::Boolean) {
            let message = "row comparison operator must yield type boolean";
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        Ok(test.expr)
    }
}

/// Rows are ordered by their first pair that is not equal.
fn first_difference(deciding: Vec<Expr>, equal: &[Expr]) -> Expr {
    let mut ways = Vec::new();
    for (place, test) in deciding.into_iter().enumerate() {
        let conditions = equal[..place].iter().cloned().chain([test]);
        ways.push(Expr::all(conditions.collect()).expect("there is a test"));
    }
    Expr::Apply(Operation::Or, ways)
}

/// Like [`first_difference`], but evaluates nothing after a pair that has a null. Keys cannot serve it.
fn first_difference_lazily(deciding: Vec<Expr>, equal: Vec<Expr>) -> Expr {
    let (mut arms, mut equal) = (Vec::new(), equal.into_iter());
    for test in deciding {
        let is_equal = equal
            .next()
            .map(|it| Expr::Apply(Operation::IsTrue, vec![it]));
        arms.extend(is_equal.map(|it| Expr::Apply(Operation::Not, vec![it])));
        arms.push(test);
    }
    Expr::Apply(Operation::Case, arms)
}
