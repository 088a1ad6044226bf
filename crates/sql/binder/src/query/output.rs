//! The select list, or RETURNING: the columns of a result and their names.

use parser::ast::{Expression, Output, Subquery, SubqueryUse};
use types::{Expr, SqlError, SqlState};

use crate::scope::{Scope, Typed};
use crate::{Bound, ResultColumn};

/// PostgreSQL's limit, which keeps a row's column count within the protocol's sixteen bits.
const MAX_OUTPUTS: usize = 1664;

#[derive(Default)]
pub struct Outputs {
    /// One for each of `columns`, and perhaps more that are needed only for sorting.
    pub exprs: Vec<Expr>,
    pub columns: Vec<ResultColumn>,
    /// The positions of those that are only taken for text, until something settles them.
    pub(super) unknowns: Vec<usize>,
    /// Under grouping sets, two outputs with one expression can be two keys, and so can differ.
    pub(super) has_grouping_sets: bool,
}

impl Outputs {
    pub(super) fn push(&mut self, value: Typed, column: ResultColumn) -> Bound<()> {
        if value.ty.is_none() {
            self.unknowns.push(self.exprs.len());
        }
        self.exprs.push(value.expr);
        self.columns.push(column);
        check_width(self.columns.len())
    }
}

pub fn check_width(columns: usize) -> Bound<()> {
    if columns > MAX_OUTPUTS {
        let message = format!("target lists can have at most {MAX_OUTPUTS} entries");
        return Err(SqlError::new(SqlState::TOO_MANY_COLUMNS, message));
    }
    Ok(())
}

impl Scope<'_> {
    pub fn outputs(&mut self, list: &[Output]) -> Bound<Outputs> {
        let mut outputs = self.unsettled_outputs(list)?;
        for position in outputs.unknowns.clone() {
            self.settle_output(&mut outputs, position)?;
        }
        Ok(outputs)
    }

    pub(super) fn unsettled_outputs(&mut self, list: &[Output]) -> Bound<Outputs> {
        let mut outputs = Outputs::default();
        for output in list {
            self.needs.lists_columns |= !matches!(output, Output::Expression { .. });
            let found = match output {
                Output::Star(table, location) => {
                    self.note_star(table.as_ref(), *location);
                    self.star(table.as_ref())?
                }
                Output::Fields(record, location) => {
                    let fields = self.all_fields(record)?;
                    self.note_fields(&fields, *location);
                    fields
                }
                Output::Expression { expression, alias } => {
                    vec![self.output(expression, alias.as_deref())?]
                }
            };
            for (value, column) in found {
                outputs.push(value, column)?;
            }
        }
        Ok(outputs)
    }

    fn output(&mut self, value: &Expression, alias: Option<&str>) -> Bound<(Typed, ResultColumn)> {
        let written = value;
        let column = match written {
            Expression::Column(column) => Some(column.clone()),
            Expression::Field(record, Some(field)) => self.column_in_row(record, field),
            _ => None,
        };
        let (value, origin) = match column {
            Some(column) => {
                (self.described_column(&column)).map(|(value, column)| (value, column.origin))?
            }
            None => (self.bind(value)?, None),
        };
        let name = alias.unwrap_or_else(|| self.default_name(written));
        let column = ResultColumn {
            origin,
            ..ResultColumn::of(name, &value)
        };
        Ok((value, column))
    }

    /// Makes an output text, if its type was unknown.
    pub(super) fn settle_output(&mut self, outputs: &mut Outputs, position: usize) -> Bound<()> {
        if outputs.unknowns.contains(&position) {
            outputs.unknowns.retain(|&unknown| unknown != position);
            self.settle(Typed::unknown(outputs.exprs[position].clone()))?;
        }
        Ok(())
    }

    /// Of an expression that has been bound.
    pub fn default_name<'n>(&'n self, expression: &'n Expression) -> &'n str {
        let known = &self.subquery_names;
        default_name(expression, &|it| {
            known.get(&std::ptr::from_ref(it)).map(String::as_str)
        })
    }
}

/// Gives what a scalar subquery calls its column.
type InnerName<'f, 'n> = &'f dyn Fn(&Subquery) -> Option<&'n str>;

/// What an output is called for want of an alias.
pub fn default_name<'n>(expression: &'n Expression, inner: InnerName<'_, 'n>) -> &'n str {
    own_name(expression, inner).unwrap_or_else(|| match expression {
        Expression::Cast(_, to) => &to.name,
        Expression::Case(_) => "case",
        Expression::Collate(value, _) | Expression::Subscript(value, _) => {
            default_name(value, inner)
        }
        _ => "?column?",
    })
}

/// A name that survives being cast, or being the ELSE of a CASE.
fn own_name<'n>(expression: &'n Expression, inner: InnerName<'_, 'n>) -> Option<&'n str> {
    match expression {
        Expression::Column(column) => Some(&column.name),
        Expression::WholeRow(table, _) => Some(&table.name),
        Expression::Call(call) => Some(&call.function.name),
        Expression::Grouping(_) => Some("grouping"),
        Expression::Coalesce(_) => Some("coalesce"),
        Expression::NullIf(_) => Some("nullif"),
        Expression::Greatest(_) => Some("greatest"),
        Expression::Least(_) => Some("least"),
        Expression::Array(_) => Some("array"),
        Expression::Row(_) => Some("row"),
        Expression::Field(_, name) => name.as_deref(),
        Expression::Cast(value, _)
        | Expression::Collate(value, _)
        | Expression::Subscript(value, _) => own_name(value, inner),
        Expression::Case(case) => own_name(case.otherwise.as_ref()?, inner),
        Expression::Subquery(subquery) => match subquery.usage {
            SubqueryUse::Scalar => inner(subquery),
            SubqueryUse::Exists => Some("exists"),
            SubqueryUse::Array => Some("array"),
            SubqueryUse::Any(..) | SubqueryUse::All(..) => None,
        },
        _ => None,
    }
}
