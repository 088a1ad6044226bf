//! The statement of a cursor that may write: one with RETURNING or a write in WITH, a CALL or an EXPLAIN.
//!
//! As in PostgreSQL, OPEN settles only what its names and variables mean. The first fetch runs it to its
//! end, as any statement would run just then: at that snapshot, and with the rights of whoever fetches.

use std::rc::Rc;

use binder::{BoundStatement, Description, Environment};
use catalog::{Namespace, Oid, Permit};
use coordinator::Txn;
use parser::ast::Statement;
use types::SqlError;

use super::cache::{Code, Compiled};
use super::source::Needed;
use super::source::Source;
use super::{Nest, Rows, Variable};
use crate::effects::Effect;
use crate::execute::firing::Firing;
use crate::execute::{Executor, Held};
use crate::{Failure, SessionState};

pub struct Unstarted {
    /// Has just one statement.
    compiled: Compiled,
    environment: Environment,
    variables: Vec<Variable>,
    firing: Option<Firing>,
    /// Those of whoever opened the cursor.
    names: Namespace,
    /// The tables that it named when it was opened.
    tables: Vec<Oid>,
    pub(super) description: Rc<Description>,
}

impl Unstarted {
    /// Whether a cursor over `statement` waits for its first fetch.
    pub(super) fn suits(statement: &Statement) -> bool {
        statement.writes().is_some()
            || matches!(statement, Statement::Call(_) | Statement::Explain(_))
    }

    fn statement_in(compiled: &Compiled) -> &Statement {
        match &compiled.code {
            Code::Sql(statements) if let [only] = &statements[..] => only,
            _ => unreachable!("a cursor has one statement"),
        }
    }

    /// Binds it as its opener did, but in the catalog of `present`, whose role must be allowed it too.
    fn bind(&self, present: &Namespace) -> Result<BoundStatement, SqlError> {
        let names = Namespace {
            catalog: present.catalog.clone(),
            ..self.names.clone()
        };
        let statement = Self::statement_in(&self.compiled);
        let mut bound = binder::bind_in(statement, &names, self.environment.clone())?;
        let needs = bound.permit.needs().clone();
        let types = |it: &Description| Vec::from_iter(it.columns.iter().flatten().map(|it| it.ty));
        if types(&bound.description) != types(&self.description)
            || !(self.tables.iter()).all(|it| needs.resolved.contains_key(it))
        {
            return Err(SqlError::unsupported(
                "replacing a cursor's table, or changing its result type, before its first fetch",
            ));
        }
        // Its expressions are evaluated under the present settings.
        (bound.unsuited_indexes)
            .extend(binder::indexed::unsuited_indexes(needs.objects(), present));
        bound.permit = Permit::new(present.actor, needs, names.catalog).into();
        Ok(bound)
    }

    pub(super) async fn run(
        &self,
        executor: &Executor,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<Rows, Failure> {
        session_state.effects.note(Effect::CalledVolatile);
        let mut nest = Nest {
            firing: self.firing.as_ref(),
            may_commit: false,
            is_looping_over_a_write: false,
            collation: self.environment.collation,
            ..executor.nest(session_state, txn)
        };
        let source = Source {
            statement: Some(Self::statement_in(&self.compiled)),
            site: &self.compiled.sites[0],
            variables: &self.variables,
            bind: &|_, names| self.bind(names),
            wanted: usize::MAX,
            needed: Needed::Now,
        };
        Ok(Box::pin(nest.run_or_call(source)).await?.rows)
    }

    /// The same, for a cursor that the client has taken over.
    pub async fn run_for_client(
        &self,
        executor: &Executor,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<Held, Failure> {
        let (rows, share) = self.run(executor, session_state, txn).await?.after(0);
        Ok(Held::new(rows, share))
    }
}

impl Nest<'_> {
    /// Binds and admits the one statement of `compiled`, but does not run it.
    pub(super) async fn leave_unstarted(
        &mut self,
        compiled: Compiled,
        environment: Environment,
        variables: Vec<Variable>,
    ) -> Result<Rc<Unstarted>, Failure> {
        let statement = Unstarted::statement_in(&compiled);
        let tables = std::cell::Cell::default();
        let bind = |_: Option<&Statement>, names: &Namespace| {
            let bound = binder::bind_in(statement, names, environment.clone())?;
            let found = bound.permit.needs().resolved.keys().copied();
            tables.set(Vec::from_iter(
                found.filter(|it| names.catalog.table(*it).is_some()),
            ));
            Ok(bound)
        };
        let source = Source {
            statement: Some(statement),
            site: &compiled.sites[0],
            variables: &variables,
            bind: &bind,
            wanted: usize::MAX,
            needed: Needed::AfterStart,
        };
        let description = self.run(source).await?.description;
        Ok(Rc::new(Unstarted {
            names: self.session_state.names_in(self.catalog().await?),
            firing: self.firing.cloned(),
            tables: tables.take(),
            compiled,
            environment,
            variables,
            description,
        }))
    }
}
