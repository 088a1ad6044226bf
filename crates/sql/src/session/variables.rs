//! The values of one session's variables. As in PostgreSQL, a SET is undone by a rollback.

use std::rc::Rc;
use std::time::Duration;

use base::HashMap;
use value::SqlError;

use super::variable::{self, Variable};
use crate::POSTGRES_VERSION;
use syntax::ast::{Access, SetScope};

/// How grave a message to the client is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    Notice,
    Warning,
    Error,
    Fatal,
}

/// The values that are not the defaults. Copied on write.
#[derive(Clone, Default)]
struct Values(Rc<HashMap<&'static str, String>>);

impl Values {
    fn get(&self, variable: &Variable) -> &str {
        self.0
            .get(variable.name)
            .map_or(variable.default, |text| text)
    }

    fn set(&mut self, variable: &Variable, text: String) {
        Rc::make_mut(&mut self.0).insert(variable.name, text);
    }
}

/// The values of which a client has been told. At first there are none.
#[derive(Default)]
pub struct Reported(Option<Values>);

#[derive(Clone)]
pub struct Variables {
    /// What RESET goes back to.
    initial: Values,
    /// What a rollback goes back to.
    committed: Values,
    /// What a commit keeps: all but the effects of SET LOCAL.
    lasting: Values,
    current: Values,
}

impl Variables {
    pub fn new(user: &str, parameters: &[(String, String)]) -> Result<Self, SqlError> {
        let mut values = Values::default();
        let version = format!(
            "{POSTGRES_VERSION} (Ledgerline {})",
            env!("CARGO_PKG_VERSION")
        );
        values.set(&variable::SERVER_VERSION, version);
        values.set(&variable::USER, user.to_owned());
        for (name, text) in parameters {
            let variable = variable::find(name)?;
            if variable.name == variable::READ_ONLY.name {
                return Err(
                    SqlError::unsupported(format_args!("setting \"{name}\" at login"))
                        .with_hint("Set default_transaction_read_only."),
                );
            }
            values.set(variable, variable.accept(text)?);
        }
        Ok(Self {
            initial: values.clone(),
            committed: values.clone(),
            lasting: values.clone(),
            current: values,
        })
    }

    pub fn get(&self, variable: &Variable) -> &str {
        self.current.get(variable)
    }

    pub fn default_access(&self) -> Access {
        variable::access(self.get(&variable::DEFAULT_READ_ONLY))
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        match self.get(&variable::STATEMENT_TIMEOUT) {
            "0" => None,
            text => variable::span(text),
        }
    }

    pub fn least_severity(&self) -> Severity {
        match self.get(&variable::LEAST_SEVERITY) {
            "error" => Severity::Error,
            "warning" => Severity::Warning,
            _ => Severity::Notice,
        }
    }

    /// Sets a variable to `text`, or back to its initial value.
    pub fn set(
        &mut self,
        variable: &Variable,
        text: Option<&str>,
        scope: SetScope,
    ) -> Result<(), SqlError> {
        let text = match text {
            Some(text) => variable.accept(text)?,
            None => self.initial.get(variable).to_owned(),
        };
        if scope == SetScope::Session {
            self.lasting.set(variable, text.clone());
        }
        self.current.set(variable, text);
        Ok(())
    }

    pub fn reset_all(&mut self) {
        self.lasting = self.initial.clone();
        self.current = self.initial.clone();
    }

    pub fn commit(&mut self) {
        self.committed = self.lasting.clone();
        self.current = self.lasting.clone();
    }

    pub fn roll_back(&mut self) {
        self.lasting = self.committed.clone();
        self.current = self.committed.clone();
    }

    pub fn report(&self, Reported(reported): &mut Reported, mut report: impl FnMut(&str, &str)) {
        let known = reported.replace(self.current.clone());
        if known
            .as_ref()
            .is_some_and(|known| Rc::ptr_eq(&known.0, &self.current.0))
        {
            return;
        }
        for variable in &variable::REPORTED {
            let text = self.get(variable);
            if known
                .as_ref()
                .is_none_or(|known| known.get(variable) != text)
            {
                report(variable.name, text);
            }
        }
    }
}
