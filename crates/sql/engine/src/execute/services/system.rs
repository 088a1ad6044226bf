//! The services that look at the catalog or at the session's variables, and the system relations.

use std::rc::{Rc, Weak};

use catalog::{Catalog, Oid, Privileges, Sequence, Table};
use futures_util::{StreamExt, TryStreamExt, stream};
use parser::ast::{Access, SetScope};
use pg_catalog::{Mirror, Positions, Relation, Rows, Source};
use types::sequence::Position;
use types::{Field, Inquiry, Record, SqlError, SqlState, Value};

use super::Services;
use crate::Failure;
use crate::execute::{Context, Row};
use crate::variables::{Identity, Moment};

/// How many sequences are asked at once where they stand.
const MAX_SEQUENCES_ASKED: usize = 64;

impl Services<'_> {
    pub(in crate::execute) fn mirror(&self) -> Rc<Mirror> {
        self.mirror_of(self.catalog.clone())
    }

    fn mirror_of(&self, catalog: Rc<Catalog>) -> Rc<Mirror> {
        let mut names = self.session_state.names_in(catalog);
        names.actor.current = self.current_role();
        self.executor.mirrors.get(&names)
    }

    /// That of the catalog by which the statement was judged, and that of its snapshot if a right
    /// must be in both. A view may pick its rows by what a role is allowed.
    fn mirrors_of_rights(&self) -> (Rc<Mirror>, Option<Rc<Mirror>>) {
        let then = self.session_state.past_for(self.current_role());
        let now = self.mirror_of(self.session_state.judge_or(self.catalog));
        (now, then.map(|it| self.mirror_of(it)))
    }

    /// The `regclass` or its like that has this name or this OID.
    pub(super) fn reference(&self, ty: types::Type, named: &Value) -> Result<Value, SqlError> {
        let value = self.mirror().reference(ty, named)?;
        if self.session_state.calls.are_confined() {
            let found = self.catalog.mentions(&types::Expr::Constant(value.clone()));
            self.executor
                .check_reach(found, self.catalog, self.session_state)?;
        }
        Ok(value)
    }

    /// `has_table_privilege`, `pg_has_role` and their kin.
    pub(in crate::execute) fn has_right(
        &self,
        inquiry: Inquiry,
        operands: &[Value],
    ) -> Result<Value, SqlError> {
        let (now, then) = self.mirrors_of_rights();
        let answer = now.answer(inquiry, operands)?;
        let lacked_it = then.is_some_and(|it| match it.answer(inquiry, operands) {
            Ok(answer) => answer == Value::Boolean(false),
            // It names a role that there was not yet.
            Err(error) => error.state == SqlState::UNDEFINED_OBJECT,
        });
        Ok(if lacked_it { false.into() } else { answer })
    }

    /// The rows of a relation that lists the current role's memberships.
    pub(in crate::execute) fn memberships(
        &self,
        relation: Relation,
        compute: fn(&Mirror) -> Vec<Row>,
    ) -> Rc<Rows> {
        let (now, then) = self.mirrors_of_rights();
        let rows = now.rows(relation, compute);
        let Some(then) = then.map(|it| it.rows(relation, compute)) else {
            return rows;
        };
        let had_it = |row: &&Row| {
            let mut alike = then.having(0, &row[0]).iter();
            alike.any(|&at| then.all()[at] == **row)
        };
        Rc::new(Vec::from_iter(rows.all().iter().filter(had_it).cloned()).into())
    }

    /// `current_setting(name, missing_ok)`
    pub(super) fn variable(&self, operands: &[Value]) -> Result<Value, SqlError> {
        match operands {
            [Value::Text(name), Value::Boolean(true)] => {
                Ok(self.session_state.variables.show(name).ok().into())
            }
            [Value::Text(name)] | [Value::Text(name), Value::Boolean(false)] => {
                self.session_state.variables.show(name).map(Value::from)
            }
            _ => Ok(Value::Null),
        }
    }

    /// `set_config(name, text, is_local)`
    pub(in crate::execute) fn set_variable(&self, operands: &[Value]) -> Result<Value, SqlError> {
        let [Value::Text(name), text, is_local] = operands else {
            let message = "SET requires parameter name";
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        };
        // The session is somebody else's, who relies on its role and its search path.
        if self.definer.is_some() {
            return Err(catalog::denied(format!(
                "cannot set parameter \"{name}\" within a foreign key's action"
            )));
        }
        let scope = match is_local {
            Value::Boolean(true) => SetScope::Local,
            _ => SetScope::Session,
        };
        let variables = &self.session_state.variables;
        match (Identity::set_by(name), text.as_text()) {
            (Some(identity), Some(role)) => variables.assume(
                identity,
                role,
                scope,
                &self.session_state.judge_or(self.catalog),
            )?,
            (Some(identity), None) => variables.reset_identity(identity, scope)?,
            (None, text) => {
                let judge = self.session_state.judge_or(self.catalog);
                catalog::Setting::check_setter(
                    name,
                    judge.rights(self.current_role()).is_superuser(),
                )?;
                variables.set(name, text, scope, Moment::AfterQuery)?
            }
        }
        variables.show(name).map(Value::from)
    }
}

impl Context<'_> {
    pub(in crate::execute) async fn system_rows(
        &self,
        relation: Relation,
    ) -> Result<Rc<Rows>, Failure> {
        if self.session_state.calls.are_confined() {
            return Err(crate::execute::routine::confined::not_immutable().into());
        }
        let rows = match relation.source() {
            Source::Catalog(compute) => {
                let catalog = &self
                    .session_state
                    .draft
                    .borrow()
                    .listed(&self.run.catalog)?;
                let listed = Services {
                    catalog,
                    ..self.services()
                };
                return Ok(listed.mirror().rows(relation, compute));
            }
            Source::Rights(compute) => {
                return Ok(self.services().memberships(relation, compute));
            }
            Source::Sequences(compute) => {
                compute((&self.services().mirror(), &self.positions().await?))
            }
            Source::Settings(compute) => compute(&self.session_state.variables.settings()),
            Source::Cursors(compute) => {
                let open = self.session_state.declared.iter().filter_map(Weak::upgrade);
                compute(&Vec::from_iter(open.filter(|it| !it.is_closed.get())))
            }
            Source::Statistics(need, compute) => compute(&Box::pin(self.observe(need)).await?),
            Source::Slots(compute) => compute(&Box::pin(self.slot_rows()).await?),
            Source::Cluster(compute) => compute(&super::cluster::shown(
                self.executor.placement.status().await?,
            )),
        };
        Ok(Rc::new(rows.into()))
    }

    async fn positions(&self) -> Result<Positions, Failure> {
        let (latest, _) = (self
            .executor
            .catalogs
            .latest(self.session_state.database_oid))
        .await?;
        let ask = async |it: &Rc<Sequence>| Ok((it.oid, self.position_now(it, &latest).await?));
        let (catalog, any_of) = (&self.run.catalog, Privileges::SELECT | Privileges::USAGE);
        let is_readable = |it: &&Rc<Sequence>| self.services().require(any_of, it.oid).is_ok();
        let sequences = stream::iter(catalog.sequences().filter(is_readable));
        sequences
            .map(ask)
            .buffered(MAX_SEQUENCES_ASKED)
            .try_collect()
            .await
    }

    /// One that another has altered since the snapshot has gone on with a new counter. But whoever
    /// only reads, and sees the rows that a table has since lost to a truncation, is shown the
    /// counter that numbered those, if it is further on. A dump would otherwise restore a sequence
    /// that repeats them.
    async fn position_now(
        &self,
        known: &Rc<Sequence>,
        latest: &Catalog,
    ) -> Result<Position, Failure> {
        let is_own = self.session_state.draft.borrow().is_changing(known.oid);
        let newest = (latest.sequence(known.oid)).filter(|_| !is_own);
        let newest = newest.unwrap_or(known);
        let position = self.position_of(newest).await?;
        if newest.id == known.id || !self.sees_lost_rows(latest) {
            return Ok(position);
        }
        let old = self.position_of(known).await?;
        Ok(known.progression().further(old, position))
    }

    /// Whether it only reads, and some table has left the storage that it sees. Any table counts,
    /// since an application may put a sequence's numbers wherever it likes.
    fn sees_lost_rows(&self, latest: &Catalog) -> bool {
        let has_moved = |then: &Rc<Table>| latest.table(then.oid).is_none_or(|it| it.id != then.id);
        self.session_state.variables.access() == Access::ReadOnly
            && self.run.catalog.tables().any(has_moved)
    }

    pub(super) async fn sequence_rows(&self, calls: &[Row]) -> Result<Vec<Value>, Failure> {
        let (latest, _) = (self
            .executor
            .catalogs
            .latest(self.session_state.database_oid))
        .await?;
        let mut rows = Vec::new();
        for call in calls {
            let oid = call.first().and_then(Value::as_integer);
            let sequence = oid.and_then(|oid| self.run.catalog.sequence(Oid(oid as u32)));
            let sequence = sequence.ok_or_else(|| SqlError::internal("a sequence is gone"))?;
            let [last, is_called] = self.position_now(sequence, &latest).await?.values();
            let fields = Sequence::COLUMNS.map(|(name, ty)| Field {
                name: name.to_owned(),
                ty,
            });
            // No number is ever logged ahead of its use.
            rows.push(Record::new(fields.into(), vec![last, 0.into(), is_called])?.into());
        }
        Ok(rows)
    }
}
