//! SHOW, the only session statement that returns rows.

use parser::ast::SessionStatement;
use types::{SqlError, Type, Value};

use super::Session;
use crate::{ResultColumn, RowSink, variables};

impl Session {
    pub(super) async fn show(
        &self,
        statement: &SessionStatement,
        sink: &mut impl RowSink,
    ) -> Result<(), SqlError> {
        let variables = &self.session_state.variables;
        let rows = match statement {
            SessionStatement::Show(name) => vec![vec![variables.show(name)?.into()]],
            _ => (variables.settings().into_iter())
                .map(|setting| vec![setting.name.into(), setting.shown.into(), Value::Null])
                .collect(),
        };
        sink.columns(&columns(statement)?.unwrap_or_default());
        sink.rows(rows).await
    }
}

/// The columns of the rows that a session statement returns, if it returns any.
pub fn columns(statement: &SessionStatement) -> Result<Option<Vec<ResultColumn>>, SqlError> {
    let names = match statement {
        SessionStatement::Show(name) => vec![variables::spelling(name)?],
        SessionStatement::ShowAll => vec!["name", "setting", "description"],
        _ => return Ok(None),
    };
    let column = |name: &str| ResultColumn::new(name, Type::Text);
    Ok(Some(names.into_iter().map(column).collect()))
}
