//! COPY TO. A table is copied out with just the columns that COPY FROM would take back.

use catalog::Source;
use parser::ast::CopyOut;
use types::{Expr, SqlError, SqlState};

use super::Query;
use crate::Bound;
use crate::relation::{Named, generated_in_copy, relation, repeated_column, target_column};
use crate::scope::Scope;

impl Scope<'_> {
    pub fn copy_out(&mut self, copy: &CopyOut) -> Bound<Query> {
        let Some((name, named)) = &copy.table else {
            return self.query_here(&copy.query);
        };
        let refusal = |kind| {
            let message = format!("cannot copy from {kind} \"{}\"", name.name);
            Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
                .with_hint("Try the COPY (SELECT ...) TO variant."))
        };
        let table = match relation(name, &self.resolver)? {
            Named::Table(table) if table.materialized.is_some() => {
                return refusal("materialized view");
            }
            Named::Table(table) => table,
            Named::System(system) if !system.is_view() => return self.query_here(&copy.query),
            Named::View(_) | Named::System(_) => return refusal("view"),
            Named::Sequence(_) => return refusal("sequence"),
        };
        let is_generated = |name: &str| {
            let source = &table.columns[target_column(&table, name)?].source;
            Ok::<_, SqlError>(matches!(source, Source::Generated(_)))
        };
        for (place, name) in named.iter().enumerate() {
            if is_generated(name)? {
                return Err(generated_in_copy(name));
            }
            if named[..place].contains(name) {
                return Err(repeated_column(name));
            }
        }
        let all = self.query_here(&copy.query)?;
        let (mut outputs, mut columns) = (Vec::new(), Vec::new());
        for (position, column) in all.columns.into_iter().enumerate() {
            if !is_generated(&column.name)? {
                outputs.push(Expr::Column(position));
                columns.push(column);
            }
        }
        let relation = all.relation.project(outputs);
        Ok(Query { relation, columns })
    }
}
