//! RAISE, ASSERT and GET DIAGNOSTICS.

use parser::ast::plpgsql::{Diagnostic, Level, Raise, Sql, Step, Target};
use types::{SqlError, SqlState, Type, Value};

use super::{Interpreter, null_not_allowed};
use crate::{Failure, Severity};

/// Where an error keeps an item that it may lack.
fn field(error: &mut SqlError, item: Diagnostic) -> Option<&mut Option<String>> {
    Some(match item {
        Diagnostic::ErrorContext => &mut error.context,
        Diagnostic::Detail => &mut error.detail,
        Diagnostic::Hint => &mut error.hint,
        Diagnostic::Column => &mut error.column,
        Diagnostic::Constraint => &mut error.constraint,
        Diagnostic::Table => &mut error.table,
        Diagnostic::Schema => &mut error.schema,
        Diagnostic::DataType => &mut error.data_type,
        Diagnostic::RowCount | Diagnostic::Context | Diagnostic::State | Diagnostic::Message => {
            return None;
        }
    })
}

fn no_handler(what: &str) -> Failure {
    SqlError::new(
        SqlState::NO_ACTIVE_HANDLER,
        format!("{what} cannot be used outside an exception handler"),
    )
    .into()
}

impl Interpreter<'_, '_> {
    pub(super) async fn raise(&mut self, raise: &Raise, line: usize) -> Result<(), Failure> {
        let (severity, usual) = match raise.level {
            Level::Debug => (Severity::Debug, SqlState::SUCCESSFUL_COMPLETION),
            Level::Log => (Severity::Log, SqlState::SUCCESSFUL_COMPLETION),
            Level::Info => (Severity::Info, SqlState::SUCCESSFUL_COMPLETION),
            Level::Notice => (Severity::Notice, SqlState::SUCCESSFUL_COMPLETION),
            Level::Warning => (Severity::Warning, SqlState::WARNING),
            Level::Exception => {
                let error = self.report(raise, SqlState::RAISE_EXCEPTION).await?;
                return Err(crate::authorization::mark_as_raised(error).into());
            }
        };
        let is_shown = severity >= self.nest.session_state.variables.least_severity();
        if is_shown && !base::planted!("raise-a-notice-in-a-template") {
            self.nest.refuse_if_templating()?;
        }
        let notice = self
            .report(raise, usual)
            .await?
            .with_context(format!("{} line {line} at RAISE", self.name()));
        self.nest
            .executor
            .tell(severity, notice, self.nest.session_state);
        Ok(())
    }

    async fn report(&mut self, raise: &Raise, usual: SqlState) -> Result<SqlError, Failure> {
        let (mut condition, mut message) = (raise.condition.clone(), raise.format.first().cloned());
        for (argument, piece) in raise.arguments.iter().zip(raise.format.iter().skip(1)) {
            let shown = self.show(argument).await?;
            message
                .get_or_insert_default()
                .extend([shown.as_deref().unwrap_or("<NULL>"), piece]);
        }
        let mut report = SqlError::new(usual, "");
        for (option, value) in &raise.options {
            let text = self
                .show(value)
                .await?
                .ok_or_else(|| null_not_allowed("RAISE statement option cannot be null"))?;
            let is_repeated = match (field(&mut report, *option), option) {
                (Some(field), _) => field.replace(text).is_some(),
                (None, Diagnostic::Message) => message.replace(text).is_some(),
                (None, _) => {
                    let unknown = || {
                        SqlError::new(
                            SqlState::UNDEFINED_OBJECT,
                            format!("unrecognized exception condition \"{text}\""),
                        )
                    };
                    let state =
                        SqlState::from_code(&text).or_else(|| SqlState::named(&text).next());
                    condition
                        .replace((state.ok_or_else(unknown)?, text))
                        .is_some()
                }
            };
            if is_repeated {
                let name = format!("{option:?}")
                    .to_uppercase()
                    .replace("STATE", "ERRCODE");
                return Err(SqlError::new(
                    SqlState::SYNTAX_ERROR,
                    format!("RAISE option already specified: {name}"),
                )
                .into());
            }
        }
        let (state, name) = condition
            .filter(|it| it.0 != SqlState::SUCCESSFUL_COMPLETION)
            .unwrap_or((usual, usual.code().to_owned()));
        (report.state, report.message) = (
            state,
            SqlError::new(state, message.unwrap_or(name))
                .message
                .clone(),
        );
        Ok(report)
    }

    pub(super) fn reraise(&mut self) -> Failure {
        let Some(Failure { error, cause }) = self.handling.last() else {
            return no_handler("RAISE without parameters");
        };
        self.is_error_placed = true;
        Failure {
            error: error.clone(),
            cause: *cause,
        }
    }

    pub(super) async fn assert(
        &mut self,
        condition: &Sql,
        message: Option<&Sql>,
    ) -> Result<(), Failure> {
        let setting = self
            .nest
            .session_state
            .variables
            .show("plpgsql.check_asserts");
        if setting.is_ok_and(|it| ["off", "false"].contains(&&*it)) || self.holds(condition).await?
        {
            return Ok(());
        }
        let message = match message {
            Some(message) => self.show(message).await?,
            None => None,
        };
        Err(SqlError::new(
            SqlState::ASSERT_FAILURE,
            message.as_deref().unwrap_or("assertion failed"),
        )
        .into())
    }

    pub(super) async fn diagnose(
        &mut self,
        is_stacked: bool,
        items: &[(Target, Diagnostic)],
        step: &Step,
    ) -> Result<(), Failure> {
        let mut error = match self.handling.last() {
            Some(failure) => failure.error.clone(),
            None if is_stacked => return Err(no_handler("GET STACKED DIAGNOSTICS")),
            None => SqlError::new(SqlState::SUCCESSFUL_COMPLETION, ""),
        };
        for (target, item) in items {
            let text = |text: String| (Value::from(text), Type::Text);
            let value = match item {
                Diagnostic::RowCount => (self.row_count.cast_signed().into(), Type::BigInt),
                Diagnostic::Context => text(format!(
                    "{} line {} at {}",
                    self.name(),
                    step.line,
                    step.action.name()
                )),
                Diagnostic::State => text(error.state.code().to_owned()),
                Diagnostic::Message => text(error.message.clone()),
                _ => text(
                    field(&mut error, *item)
                        .and_then(|it| it.clone())
                        .unwrap_or_default(),
                ),
            };
            self.assign(target, value).await?;
        }
        Ok(())
    }
}
