//! SET, RESET, SHOW, LISTEN and UNLISTEN inside a routine.

use std::rc::Rc;

use parser::ast::{SessionStatement, SetScope};
use planner::Plan;
use types::{SqlError, Type};

use super::outcome::Outcome;
use super::{Nest, Rows};
use crate::execute::Services;
use crate::{CommandTag, Failure, ResultColumn, variables};

impl Nest<'_> {
    pub(super) fn run_session_statement(
        &self,
        statement: &SessionStatement,
        plan: &Plan,
    ) -> Result<Outcome, Failure> {
        let (mut description, mut rows) = (plan.description.clone(), Rows::default());
        let services = Services {
            executor: self.executor,
            session_state: self.session_state,
            catalog: &plan.plan_context.catalog,
            definer: None,
            reader: None,
            is_speculative: false,
            catalog_reads: None,
        };
        let set = |name: &str, text: Option<String>, scope| {
            services
                .set_variable(&[name.into(), text.into(), (scope == SetScope::Local).into()])
                .map(drop)
        };
        match statement {
            SessionStatement::Set {
                name,
                values,
                scope,
            } => set(
                name,
                values.as_ref().map(|it| variables::join(name, it)),
                *scope,
            )?,
            SessionStatement::Reset(name) => set(name, None, SetScope::Session)?,
            SessionStatement::Listen(channel) => {
                self.session_state.listen(channel, &self.executor.memory)?
            }
            SessionStatement::Unlisten(channel) => self.session_state.unlisten(channel.as_deref()),
            SessionStatement::Show(name) => {
                rows = Rows::just(vec![self.session_state.variables.show(name)?.into()]);
                Rc::make_mut(&mut description).columns = Some(vec![ResultColumn::new(
                    variables::spelling(name)?,
                    Type::Text,
                )]);
            }
            SessionStatement::SetTransaction(modes)
                if let [parser::ast::TransactionMode::Isolation(level)] = modes[..] =>
            {
                set(
                    variables::ISOLATION.name,
                    Some(level.name().to_owned()),
                    SetScope::Session,
                )?;
            }
            _ => {
                return Err(SqlError::unsupported(
                    "this command about the session or its transaction, in a routine,",
                )
                .into());
            }
        }
        Ok(Outcome {
            description,
            rows,
            tag: CommandTag::Plain("SET"),
            unread: None,
        })
    }
}
