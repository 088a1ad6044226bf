//! The functions and the views of replication slots and publications.

use std::rc::Rc;
use std::time::Duration;

use base::Timestamp;
use changefeed::{Given, Lease, Plugin, Slots, lsn};
use pg_catalog::{SlotReader, SlotRow};
use types::{Field, Lsn, Record, Replication, SqlError, SqlState, Type, Value};

use super::advisory::void;
use crate::Failure;
use crate::effects::Effect;
use crate::execute::{Context, Row};

/// The most that one call returns of a slot's changes.
const MAX_CHANGES_BYTES: usize = 256 << 20;

impl Context<'_> {
    pub(super) async fn replication(
        &self,
        function: Replication,
        calls: &[Row],
    ) -> Result<Vec<Value>, Failure> {
        self.txn().await.live()?.note_sight();
        let mut answers = Vec::with_capacity(calls.len());
        for operands in calls {
            answers.push(match function {
                _ if operands.contains(&Value::Null) => Value::Null,
                Replication::CurrentLsn => {
                    lsn::after(self.executor.coordinator.now().await?).into()
                }
                _ => self.change_slot(function, operands).await?,
            });
        }
        Ok(answers)
    }

    async fn change_slot(
        &self,
        function: Replication,
        operands: &[Value],
    ) -> Result<Value, Failure> {
        let _one_call_at_a_time = self.txn().await;
        let (slots, state) = (self.permitted_slots().await?, self.session_state);
        let (name, own) = (
            operands[0].as_text().unwrap_or_default(),
            &state.replication.temporaries,
        );
        let committing = || state.shield.raise();
        let (column, position) = match (function, &operands[1..]) {
            (
                Replication::CreateSlot,
                [
                    Value::Text(plugin),
                    Value::Boolean(is_temporary),
                    Value::Boolean(false),
                ],
            ) => {
                let (plugin, own) = (Plugin::named(plugin)?, is_temporary.then_some(own));
                let start = slots.create(name, plugin, own, committing).await;
                state.shield.lower();
                let start = start?;
                state.effects.note(Effect::Committed);
                state.audit_slot("created", name);
                ("lsn", lsn::after(start))
            }
            (Replication::CreateSlot, _) => {
                return Err(SqlError::unsupported("a two-phase slot").into());
            }
            (Replication::AdvanceSlot, [Value::Lsn(to)]) => {
                let lease = self.lease(&slots, name).await?;
                let moment = (lease.skip(state.replication.position(&lease), *to)).await?;
                state.replication.take_up_to(lease, moment);
                ("end_lsn", lsn::after(moment))
            }
            (Replication::DropSlot, []) => {
                if let Some(lease) = state.replication.forget(name) {
                    lease.release().await.map_err(Failure::of_side_effect)?;
                }
                let dropped = slots.drop(name, own, false, committing).await;
                state.shield.lower();
                dropped?;
                state.effects.note(Effect::Committed);
                state.audit_slot("dropped", name);
                return Ok(void());
            }
            _ => return Err(SqlError::internal("a slot's function has the wrong operands").into()),
        };
        let fields = [("slot_name", Type::Name), (column, Type::Lsn)].map(|(name, ty)| Field {
            name: name.into(),
            ty,
        });
        Ok(Record::new(fields.into(), vec![name.into(), position.into()])?.into())
    }

    /// Answers one of those that return a set.
    pub(in crate::execute) async fn replication_rows(
        &self,
        function: Replication,
        operands: &[Value],
    ) -> Result<Vec<Row>, Failure> {
        (self.run.kept.catalog_reads).note_call(types::Service::Replication(function), operands);
        if self.session_state.calls.are_confined() {
            crate::execute::routine::confined::check_service(types::Service::Replication(
                function,
            ))?;
        } else if self.run.reader()?.is_early() {
            return Err(Failure::needs_snapshot());
        }
        let Some(name) = operands[0].as_text() else {
            return Ok(Vec::new());
        };
        let Replication::Changes {
            consumes,
            is_binary,
        } = function
        else {
            let missing = || {
                SqlError::new(
                    SqlState::UNDEFINED_OBJECT,
                    format!("publication \"{name}\" does not exist"),
                )
            };
            let publication = self
                .run
                .catalog
                .publication_named(name)
                .ok_or_else(missing)?;
            return Ok(pg_catalog::published_tables(&self.run.catalog, publication));
        };
        // Held to the end, so that a statement's calls take their changes one after another.
        let txn = self.txn().await;
        txn.live()?.note_sight();
        let lease = self.lease(&self.permitted_slots().await?, name).await?;
        if !is_binary && lease.plugin() == Plugin::PgOutput {
            let message = "logical decoding output plugin \"pgoutput\" produces binary output, but this function expects textual data";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).into());
        }
        let changes = self.read_changes(&lease, &operands[1..], is_binary).await;
        let (rows, reached) = changes.map_err(Failure::of_a_feed)?;
        let state = &self.session_state.replication;
        if consumes {
            state.take_up_to(lease, reached);
        } else if state.lease(name).is_none() {
            let _or_it_runs_out = lease.release().await;
        }
        Ok(rows)
    }

    /// The transaction's lease on a slot, or else a new one.
    async fn lease(&self, slots: &Slots, name: &str) -> Result<Rc<Lease>, Failure> {
        let state = &self.session_state.replication;
        if let Some(lease) = state.lease(name) {
            return Ok(lease);
        }
        let lease = slots.acquire(name, &state.temporaries).await;
        Ok(lease.map_err(Failure::of_side_effect)?.into())
    }

    /// Whole transactions, and the moment up to which there are no others.
    async fn read_changes(
        &self,
        lease: &Lease,
        operands: &[Value],
        is_binary: bool,
    ) -> Result<(Vec<Row>, Timestamp), Failure> {
        let now = self.executor.coordinator.now().await?;
        let end = match operands[0] {
            Value::Lsn(limit) if limit != Lsn(0) => lease.last_kept(lsn::passed_by(limit).min(now)),
            _ => now,
        };
        let max_rows = operands[1]
            .as_integer()
            .filter(|it| *it > 0)
            .map_or(usize::MAX, |it| it as usize);
        let mut reached = self.session_state.replication.position(lease);
        let from = match reached > lease.confirmed() {
            true => lsn::after(reached),
            false => Lsn(0),
        };
        let mut feed = (self.session_state)
            .open_feed(self.executor, lease, from, &options(&operands[2..])?)
            .await?;
        let (mut rows, mut charge) = (Vec::new(), self.executor.memory.charge());
        while reached < end {
            let chunk = feed.next().await?;
            for message in chunk.messages.iter().take_while(|it| it.commit <= end) {
                let bytes = &chunk.bytes[message.place.clone()];
                let data = if is_binary {
                    bytes.into()
                } else {
                    Value::from(&*String::from_utf8_lossy(bytes))
                };
                rows.push(vec![
                    message.lsn.into(),
                    i64::from(message.xid).into(),
                    data,
                ]);
                if rows.len() >= max_rows && message.lsn == lsn::after(message.commit) {
                    return Ok((rows, message.commit));
                }
            }
            charge.try_set(
                charge.bytes() + chunk.bytes.len() + chunk.messages.len() * size_of::<[Value; 5]>(),
            )?;
            if charge.bytes() > MAX_CHANGES_BYTES {
                let message = format!("the changes take more than {MAX_CHANGES_BYTES} bytes");
                let hint = "Give upto_nchanges, or use a replication connection.";
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                    .with_hint(hint)
                    .into());
            }
            reached = chunk.resolved;
        }
        Ok((rows, end))
    }

    async fn permitted_slots(&self) -> Result<Slots, Failure> {
        let role = self.services().current_role();
        (self
            .session_state
            .require_replication(self.executor, role, "use replication slots"))
        .await
        .map_err(Failure::of_a_feed)?;
        Ok(self.session_state.slots(self.executor))
    }

    pub(super) async fn slot_rows(&self) -> Result<Vec<SlotRow>, Failure> {
        self.txn().await.live()?.note_sight();
        let (slots, cluster, mut rows) = (
            self.session_state.slots(self.executor),
            self.run.catalog.cluster(),
            Vec::new(),
        );
        let (listed, now) = (slots.list().await?, self.executor.coordinator.now().await?);
        let lag = |moment: Timestamp| Duration::from_nanos(now.0.saturating_sub(moment.0));
        let judge = self.session_state.judge_or(&self.run.catalog);
        let is_visible =
            (judge.rights(self.services().current_role())).acts_as(catalog::Role::READ_ALL_STATS);
        for (hold, slot) in listed {
            rows.push(SlotRow {
                plugin: slot.plugin.name(),
                database: (
                    slot.database,
                    cluster.database(slot.database).map(|it| it.name.clone()),
                ),
                keeper: slot.keeper,
                confirmed: lsn::after(hold.position),
                confirmed_lag: lag(hold.position),
                is_lost: slots.is_lost(hold.position).await?,
                name: hold.name,
                reader: slot.user.map(|user| SlotReader {
                    pid: user.client.pid,
                    role: (user.client.role, cluster.role_name(user.client.role)),
                    application: user.client.application,
                    sent: lsn::after(user.sent),
                    sent_lag: lag(user.sent),
                    is_visible,
                }),
            });
        }
        Ok(rows)
    }
}

fn options(words: &[Value]) -> Result<Vec<Given>, SqlError> {
    let pair = |pair: &[Value]| match pair {
        [Value::Text(name), Value::Text(value)] => Ok((name.to_string(), Some(value.to_string()))),
        _ => Err(SqlError::invalid_parameter(
            "options must be pairs of a name and a value",
        )),
    };
    words.chunks(2).map(pair).collect()
}
