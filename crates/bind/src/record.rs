//! Several values taken together: records, and the comparison of rows.

use schema::Oid;
use system::Mirror;
use value::{Expr, Label, Modifier, Operation, SqlError, SqlState, Type, Value};

use crate::scope::{RecordKind, Scope, Typed, syntax_error};
use crate::{Bound, ResultColumn};

/// PostgreSQL's for the type of a literal that nothing has settled.
const UNKNOWN_OID: i64 = 705;

impl Scope<'_> {
    /// Makes a record of values whose types are settled.
    pub fn record(&mut self, fields: Vec<(Typed, ResultColumn)>, row_type: Option<Oid>) -> Typed {
        let (values, columns): (Vec<_>, Vec<_>) = fields.into_iter().unzip();
        let parts =
            (columns.iter().zip(values)).map(|(column, value)| (column.field(), value.expr));
        let expr = Expr::record(parts);
        Typed {
            modifier: self.record_modifier(columns, row_type),
            ..Typed::new(expr, Type::Record)
        }
    }

    /// The modifier of a record that has these fields.
    pub fn record_modifier(
        &mut self,
        fields: Vec<ResultColumn>,
        row_type: Option<Oid>,
    ) -> Option<Modifier> {
        let kind = RecordKind { fields, row_type };
        let known = self.records.iter().position(|known| *known == kind);
        let index = known.unwrap_or_else(|| {
            self.records.push(kind);
            self.records.len() - 1
        });
        Modifier::from_number(index.try_into().ok()?)
    }

    /// Each field of `value`, if it is a record whose fields are known.
    pub fn fields(&mut self, value: &Typed) -> Bound<Option<Vec<(Typed, ResultColumn)>>> {
        let Some(columns) = kind_of(value, &self.records).map(|it| &it.fields) else {
            return Ok(None);
        };
        self.inputs
            .count_expressions(columns.len() * value.expr.node_count())?;
        let field = |(index, column): (usize, &ResultColumn)| {
            let expr = Expr::Apply(Operation::Field(index), vec![value.expr.clone()]);
            (column.typed(expr), column.clone())
        };
        Ok(Some(columns.iter().enumerate().map(field).collect()))
    }

    /// What `pg_typeof` gives, if that is no [`Type`]: a relation's row type, or `unknown`.
    pub fn rare_type_of(&self, value: &Typed) -> Bound<Option<Typed>> {
        let label = match kind_of(value, &self.records).and_then(|it| it.row_type) {
            Some(oid) => Mirror::new(self.names.clone())
                .reference(Type::RegType, &i64::from(oid.0).into())?,
            None if value.ty.is_some() => return Ok(None),
            None => Value::Label(Label {
                number: UNKNOWN_OID,
                name: "unknown".into(),
            }),
        };
        Ok(Some(Typed::new(Expr::Constant(label), Type::RegType)))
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
        let Some(last) = pairs.pop() else {
            return Err(SqlError::unsupported("comparing rows of no values"));
        };
        let mut tests = |operator: &str, pairs: &[[Typed; 2]]| {
            let tests = pairs.iter().map(|pair| self.compare(operator, pair));
            tests.collect::<Bound<Vec<_>>>()
        };
        let mut whole = tests(operator, &pairs)?;
        whole.extend(tests(operator, &[last])?);
        match operator {
            _ if pairs.is_empty() => Ok(whole.remove(0)),
            "=" => Ok(Expr::Apply(Operation::And, whole)),
            "<>" => Ok(Expr::Apply(Operation::Or, whole)),
            "<" | "<=" | ">" | ">=" => {
                let strict = tests(&operator[..1], &pairs)?;
                let deciding = strict.into_iter().chain(whole.pop()).collect();
                let equal = tests("=", &pairs)?;
                let nodes: usize = equal.iter().map(Expr::node_count).sum();
                self.inputs.count_expressions(equal.len() * nodes)?;
                // This adds nothing to the meaning, but bounds a scan of a key.
                let bound = self.compare(&format!("{}=", &operator[..1]), &pairs[0])?;
                let conditions = vec![bound, first_difference(deciding, &equal)];
                Ok(Expr::Apply(Operation::And, conditions))
            }
            _ => Err(SqlError::unsupported(format!(
                "comparing rows by {operator}"
            ))),
        }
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

fn kind_of<'k>(value: &Typed, kinds: &'k [RecordKind]) -> Option<&'k RecordKind> {
    let modifier = value.modifier.filter(|_| value.ty == Some(Type::Record))?;
    kinds.get(usize::try_from(modifier.number()).ok()?)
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
