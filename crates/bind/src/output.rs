//! The select list, or RETURNING: the columns of a result and their names.

use value::{Expr, SqlError, SqlState};

use crate::Bound;
use crate::ResultColumn;
use crate::scope::Scope;
use syntax::ast::{Expression, Output, QualifiedName};

/// PostgreSQL's limit, which keeps a row's column count within the protocol's sixteen bits.
const MAX_OUTPUTS: usize = 1664;

#[derive(Default)]
pub struct Outputs {
    /// One for each of `columns`, and perhaps more that are needed only for sorting.
    pub exprs: Vec<Expr>,
    pub columns: Vec<ResultColumn>,
}

impl Scope<'_> {
    pub fn outputs(&mut self, list: &[Output]) -> Bound<Outputs> {
        let mut outputs = Outputs::default();
        for output in list {
            match output {
                Output::Star(table, _) => self.expand_star(table.as_ref(), &mut outputs)?,
                Output::Expression { expression, alias } => {
                    let typed = self.bind(expression)?;
                    let (expr, ty) = self.settle(typed)?;
                    let name = alias
                        .as_deref()
                        .unwrap_or_else(|| default_name(expression))
                        .to_owned();
                    outputs.exprs.push(expr);
                    outputs.columns.push(ResultColumn { name, ty });
                }
            }
            if outputs.columns.len() > MAX_OUTPUTS {
                let message = format!("target lists can have at most {MAX_OUTPUTS} entries");
                return Err(SqlError::new(SqlState::TOO_MANY_COLUMNS, message));
            }
        }
        Ok(outputs)
    }

    fn expand_star(&self, table: Option<&QualifiedName>, outputs: &mut Outputs) -> Bound<()> {
        if let Some(table) = table {
            self.check_qualifier(table)?;
        }
        if self.visible.is_none() {
            return Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                "SELECT * with no tables specified is not valid",
            ));
        }
        for (index, column) in self.columns().iter().enumerate() {
            outputs.exprs.push(Expr::Column(index));
            outputs.columns.push(ResultColumn {
                name: column.name.clone(),
                ty: column.ty,
            });
        }
        Ok(())
    }
}

fn default_name(expression: &Expression) -> &str {
    own_name(expression).unwrap_or_else(|| match expression {
        Expression::Cast(_, to) => &to.name,
        Expression::Case(_) => "case",
        _ => "?column?",
    })
}

/// A name that survives being cast, or being the ELSE of a CASE.
fn own_name(expression: &Expression) -> Option<&str> {
    match expression {
        Expression::Column(column) => Some(&column.name),
        Expression::Call(call) => Some(&call.function.name),
        Expression::Coalesce(_) => Some("coalesce"),
        Expression::NullIf(_) => Some("nullif"),
        Expression::Greatest(_) => Some("greatest"),
        Expression::Least(_) => Some("least"),
        Expression::Cast(value, _) => own_name(value),
        Expression::Case(case) => own_name(case.otherwise.as_ref()?),
        _ => None,
    }
}
