//! `nextval`, `currval`, `lastval` and `setval`; and the keys of rows that have no other.

use std::cell::RefMut;
use std::collections::BTreeSet;
use std::rc::Rc;

use base::HashMap;
use binder::definition::Hold;
use catalog::{Catalog, Extent, Need, Needs, Oid, Permit, Privileges, Sequence, Use};
use catalog_store::counter;
use catalog_store::{Author, with_sequences};
use coordinator::CatalogEpoch;
use types::sequence::{Position, Run};
use types::{Label, SqlError, SqlState, Value};

use super::Services;
use crate::Failure;
use crate::effects::Effect;
use crate::execute::{Context, Executor, Row};

/// What a session remembers of them. No rollback touches this, but a retry starts from it as it was.
#[derive(Clone, Default)]
pub struct Sequences {
    current: HashMap<Oid, i64>,
    last: Option<Oid>,
    /// Numbers that were drawn ahead, under this definition. They are void once the epoch has leapt,
    /// since a recovery may have taken the counter back to before them.
    cached: HashMap<Oid, (Rc<Sequence>, CatalogEpoch, Run)>,
    /// How often the session has drawn from a sequence, or set one.
    uses: u64,
}

impl Sequences {
    /// Notes what `currval` is to give for `sequence`, and which sequence `lastval` means.
    pub(super) fn note(&mut self, sequence: Oid, current: i64, last: Option<Oid>) {
        self.current.insert(sequence, current);
        self.last = last;
        self.uses += 1;
    }

    /// The numbers that it has cached of `sequence`, if those still hold in `epoch`.
    pub(super) fn cached(&self, sequence: &Rc<Sequence>, epoch: CatalogEpoch) -> Option<Run> {
        let (then, used_in, run) = self.cached.get(&sequence.oid)?;
        (then == sequence && !epoch.has_leapt_since(*used_in)).then_some(*run)
    }

    /// Keeps `rest` for the next calls, in place of what it had cached.
    pub(super) fn cache(&mut self, sequence: &Rc<Sequence>, epoch: CatalogEpoch, rest: Run) {
        match rest.count_left() {
            0 => self.cached.remove(&sequence.oid),
            _ => (self.cached).insert(sequence.oid, (sequence.clone(), epoch, rest)),
        };
    }

    pub fn uses(&self) -> u64 {
        self.uses
    }
}

impl Context<'_> {
    /// A sequence is outside any snapshot, and so is its definition. One that has been altered has a
    /// new counter, which goes on from where the old one stood once its gate was closed. So a number
    /// counts only if that is known not to have happened before it was drawn.
    pub(in crate::execute) async fn next_values(
        &self,
        calls: &[Row],
    ) -> Result<Vec<Value>, Failure> {
        self.check_fresh().await?;
        let (mut catalog, coordinator) = (self.run.catalog.clone(), &self.executor.coordinator);
        loop {
            let known = Services {
                catalog: &catalog,
                ..self.services()
            };
            let epoch = coordinator.likely_catalog();
            let values = known.next_values(calls).await;
            let latest = self.newest_catalog(calls).await?;
            let has_leapt = coordinator.likely_catalog().has_leapt_since(epoch);
            if known.has_sequences_of(&latest, calls) && !has_leapt {
                return values;
            }
            catalog = latest;
        }
    }

    /// The same in a speculative transaction, whose commit checks the definitions.
    pub(super) async fn next_values_blind(&self, calls: &[Row]) -> Result<Vec<Value>, Failure> {
        let (own, mut txn) = (&self.session_state.blind_draws, self.txn().await);
        if (txn.write_set()).is_some_and(|it| it.rounds() > 0 && !it.is_backdated())
            && !own.borrow().is_worth_backdating()
        {
            return Err(Failure::needs_snapshot());
        }
        let values = self.services().next_values(calls).await?;
        if let Some((write_set, since)) = txn.write_set_mut().zip(own.borrow().since()) {
            write_set.backdate(since);
        }
        Ok(values)
    }

    /// Fails if the counter was copied meanwhile, perhaps without the new position.
    pub(super) async fn set_values(&self, calls: &[Row]) -> Result<Vec<Value>, Failure> {
        self.check_fresh().await?;
        let catalog = &self.newest_catalog(calls).await?;
        let newest = Services {
            catalog,
            ..self.services()
        };
        let mut values = Vec::with_capacity(calls.len());
        for operands in calls {
            values.push(newest.set_value(operands).await?);
        }
        self.newest_catalog(calls).await.map(|_| values)
    }

    /// No rollback moves a sequence back, so a transaction that has made a stale read must not move it.
    async fn check_fresh(&self) -> Result<(), Failure> {
        Ok((self.txn().await.as_live()).map_or(Ok(()), |txn| txn.check_fresh())?)
    }

    /// Waits for any other transaction that is changing a sequence that `calls` name.
    async fn newest_catalog(&self, calls: &[Row]) -> Result<Rc<Catalog>, Failure> {
        let (known, draft) = (&self.run.catalog, &self.session_state.draft);
        let named = BTreeSet::from_iter(calls.iter().filter_map(|it| oid_named(&it[0])));
        let others = Vec::from_iter(
            named
                .iter()
                .copied()
                .filter(|it| !draft.borrow().is_changing(*it)),
        );
        let is_author = self.txn().await.has_changed_catalog();
        // One that changes the catalog locks what it relies on, so that a restart waits for it.
        let must_lock = |oid: &Oid| {
            let draft = draft.borrow();
            let is_unseen = self.session_state.is_in_block && draft.is_unseen_drawer(*oid);
            (is_author || is_unseen) && !draft.has_locked(*oid) && known.sequence(*oid).is_some()
        };
        let mut latest = match others.iter().any(must_lock) {
            true => self.lock_sequences(&others).await?,
            false => {
                self.executor
                    .catalogs
                    .latest(self.session_state.database_oid)
                    .await?
                    .0
            }
        };
        if others.iter().any(|oid| latest.gate(*oid).is_some()) {
            latest = self.lock_sequences(&others).await?;
        }
        // This follows each draw, so a number counts only if it was drawn before its database was closed.
        (self.session_state).refuse_sequences_if_closed(&latest, others.iter().copied())?;
        draft.borrow_mut().note_draw((known, &latest), &others)?;
        if !is_author && !draft.borrow().has_temporary() {
            return Ok(latest);
        }
        // A definition that is working on rows has a later version than the transaction has stored.
        let definitions = &self.session_state.calls.definitions;
        let stored = named.into_iter().filter(|it| !definitions.will_store(*it));
        Ok((draft.borrow()).with_own_sequences(with_sequences(known, &latest, &others), stored))
    }

    /// Returns the latest catalog, in which `sequences` can no longer change.
    async fn lock_sequences(&self, sequences: &[Oid]) -> Result<Rc<Catalog>, Failure> {
        let (catalogs, database) = (&self.executor.catalogs, self.session_state.database_oid);
        let mut txn = self.txn().await;
        let mut author = Author::new(
            catalogs,
            database,
            &self.session_state.draft,
            txn.live_mut()?,
        );
        let holds = sequences.iter().map(|oid| (*oid, Hold::Write)).collect();
        Box::pin(author.pass_gates(&self.run.catalog, &holds)).await
    }
}

impl Services<'_> {
    /// Whether `catalog` defines the sequences that `calls` name just as its own does.
    fn has_sequences_of(&self, catalog: &Rc<Catalog>, calls: &[Row]) -> bool {
        let other = Services { catalog, ..*self };
        Rc::ptr_eq(catalog, self.catalog)
            || (calls.iter()).all(|call| self.sequence(call) == other.sequence(call))
    }

    /// Calls in a row for one sequence share a request.
    async fn next_values(&self, calls: &[Row]) -> Result<Vec<Value>, Failure> {
        let mut values = Vec::with_capacity(calls.len());
        for alike in calls.chunk_by(|a, b| a == b) {
            match self.sequence(&alike[0])? {
                Some(sequence) => {
                    // An identity column's call has a second operand, and needs no privilege.
                    if alike[0].len() == 1 {
                        self.require_right_to_draw(sequence.oid)?;
                    }
                    self.draw(sequence, alike.len(), &mut values).await?;
                }
                None => values.resize(values.len() + alike.len(), Value::Null),
            }
        }
        Ok(values)
    }

    /// A row may get the number, so the commit must find that right still there. The commit of a blind
    /// transaction is in the epoch that it planned for, and a definition has a warrant of its own.
    fn require_right_to_draw(&self, sequence: Oid) -> Result<(), SqlError> {
        let any_of = Privileges::USAGE | Privileges::UPDATE;
        self.require(any_of, sequence)?;
        let (actor, draft) = (
            self.session_state.variables.actor(),
            &self.session_state.draft,
        );
        if self.definer.is_none() && !self.is_speculative && !draft.borrow().is_changing(sequence) {
            let what = Use::Object(sequence, any_of, Extent::Whole);
            let needs = Needs {
                uses: [Need { via: None, what }].into(),
                ..Needs::default()
            };
            let permit = Permit::new(actor, needs, self.session_state.judge_or(self.catalog));
            draft.borrow_mut().rely_on(&permit);
        }
        Ok(())
    }

    /// For a call that draws nothing, but whose result the statement may store.
    fn require_for_value(&self, any_of: Privileges, sequence: Oid) -> Result<(), SqlError> {
        self.require(any_of, sequence)?;
        if !self.is_speculative {
            let actor = self.session_state.variables.actor();
            let actor = self.definer.map_or(actor, |it| actor.acting_as(it));
            (self.session_state).note_use(actor, (any_of, sequence), self.catalog);
        }
        Ok(())
    }

    async fn draw(
        &self,
        sequence: &Rc<Sequence>,
        count: usize,
        values: &mut Vec<Value>,
    ) -> Result<(), Failure> {
        if !sequence.oid.is_temporary() {
            self.session_state.refuse_if_read_only("nextval()")?;
            (self.session_state)
                .refuse_sequences_if_closed(self.catalog, [sequence.oid].into_iter())?;
        }
        let end = values.len() + count;
        let epoch = self.executor.coordinator.likely_catalog();
        let mut run = self.remembered().cached(sequence, epoch);
        self.remembered().cached.remove(&sequence.oid);
        loop {
            for number in run.iter_mut().flatten().take(end - values.len()) {
                values.push(number.into());
                self.remembered()
                    .note(sequence.oid, number, Some(sequence.oid));
            }
            let lacking = (end - values.len()) as u64;
            if lacking == 0 {
                run.inspect(|rest| self.remembered().cache(sequence, epoch, *rest));
                return Ok(());
            }
            let wanted = lacking.next_multiple_of(sequence.cache.unsigned_abs());
            (self.session_state).note_draw(self.reader.map(coordinator::Reader::snapshot));
            if self.is_speculative {
                run = Some(self.draw_blind(sequence, wanted).await?);
                continue;
            }
            let repeated = self
                .session_state
                .draws
                .borrow_mut()
                .repeat(sequence, wanted);
            let drawn = match repeated {
                // If nobody else has drawn since, they are as good as drawn now.
                Some((drawn, end)) if self.executor.position_of(sequence).await? == end => drawn,
                _ => self.advance(sequence, wanted).await?,
            };
            (self.session_state.draws.borrow_mut()).note(sequence, wanted, drawn);
            // The numbers of a sequence that sessions cache are in no order anyway. Nor does
            // PostgreSQL keep them in the order of commits for a client that names no level.
            let is_in_order =
                sequence.cache == 1 && self.session_state.variables.named_isolation().is_some();
            if let Some(reader) = self.reader.filter(|_| is_in_order) {
                reader.note_draw(counter(sequence), drawn);
            }
            run = Some(drawn);
        }
    }

    async fn advance(&self, sequence: &Sequence, wanted: u64) -> Result<Run, Failure> {
        let drawn = self.executor.coordinator.draw(counter(sequence), wanted);
        drawn.await?.ok_or_else(|| exhausted(sequence).into())
    }

    async fn set_value(&self, operands: &[Value]) -> Result<Value, Failure> {
        let Some(sequence) = self.sequence(operands)? else {
            return Ok(Value::Null);
        };
        self.require_for_value(Privileges::UPDATE, sequence.oid)?;
        if !sequence.oid.is_temporary() {
            self.session_state.refuse_if_read_only("setval()")?;
        }
        let (number, position) = match operands[1..] {
            [Value::Integer(next), Value::Boolean(false)] => (next, Position::Before(next)),
            [Value::Integer(last), ..] => (last, Position::After(last)),
            _ => return Err(SqlError::internal("setval was given no number").into()),
        };
        let Sequence { name, min, max, .. } = &**sequence;
        if !(min..=max).contains(&&number) {
            let message = format!(
                "setval: value {number} is out of bounds for sequence \"{name}\" ({min}..{max})"
            );
            return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message).into());
        }
        self.session_state.effects.note(Effect::SetSequence);
        self.session_state.draws.borrow_mut().forget_spares();
        (self
            .executor
            .coordinator
            .set_position(counter(sequence), position))
        .await?;
        let mut remembered = self.remembered();
        remembered.cached.remove(&sequence.oid);
        if let Position::After(last) = position {
            remembered.current.insert(sequence.oid, last);
        }
        Ok(number.into())
    }

    pub(super) fn current_value(&self, operands: &[Value]) -> Result<Value, SqlError> {
        let Some(sequence) = self.sequence(operands)? else {
            return Ok(Value::Null);
        };
        self.require_for_value(Privileges::SELECT | Privileges::USAGE, sequence.oid)?;
        let current = (self
            .session_state
            .sequences
            .borrow()
            .current
            .get(&sequence.oid))
        .copied();
        let undefined = || not_yet_defined(&format!("currval of sequence \"{}\"", sequence.name));
        current.map(Value::from).ok_or_else(undefined)
    }

    pub(super) fn last_value(&self) -> Result<Value, SqlError> {
        let remembered = self.session_state.sequences.borrow();
        let last = (remembered.last).filter(|oid| self.catalog.sequence(*oid).is_some());
        last.map(|oid| self.require_for_value(Privileges::SELECT | Privileges::USAGE, oid))
            .transpose()?;
        let number = last.and_then(|oid| remembered.current.get(&oid).copied());
        (number.map(Value::from)).ok_or_else(|| not_yet_defined("lastval"))
    }

    /// The time, then random bits. Those of one thread rise, so rows mostly keep their order.
    pub(super) fn row_key(&self) -> Value {
        let Executor {
            host, last_row_key, ..
        } = self.executor;
        let fresh = host.wall_clock().as_micros() << 64 | u128::from(host.random());
        last_row_key.update(|last| fresh.max(last + 1));
        Value::Uuid(last_row_key.get().to_be_bytes())
    }

    fn remembered(&self) -> RefMut<'_, Sequences> {
        RefMut::map(self.session_state.sequences.borrow_mut(), Rc::make_mut)
    }

    /// The one that the first operand names, unless any operand is null.
    pub(super) fn sequence(&self, operands: &[Value]) -> Result<Option<&Rc<Sequence>>, SqlError> {
        if operands.iter().any(Value::is_null) {
            return Ok(None);
        }
        let Some(oid) = oid_named(&operands[0]) else {
            return Err(SqlError::internal("a sequence is named by its OID"));
        };
        let missing = || match self.catalog.relation(oid) {
            Some(other) => {
                let message = format!("\"{}\" is not a sequence", other.name());
                SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
            }
            None => {
                let message = format!("could not open relation with OID {}", oid.0);
                SqlError::new(SqlState::UNDEFINED_TABLE, message)
            }
        };
        self.catalog.sequence(oid).map(Some).ok_or_else(missing)
    }
}

impl Context<'_> {
    /// A counter that has been dropped and purged reads as if nothing had been drawn from it. That
    /// happens only once the snapshot is too old, which a read at the same shard then finds out.
    pub(super) async fn position_of(&self, sequence: &Sequence) -> Result<Position, Failure> {
        let position = self.executor.position_of(sequence).await?;
        let reader = self.run.reader()?.clone().detached();
        reader.get(&[counter(sequence).key]).await?;
        Ok(position)
    }
}

impl Executor {
    /// Where a sequence stands now, whatever any snapshot shows.
    pub async fn position_of(&self, sequence: &Sequence) -> Result<Position, Failure> {
        Ok(self.coordinator.position_of(counter(sequence)).await?)
    }

    /// At a shard that has gone on from its last copy, a counter with no row may have lost it, and so
    /// leaps. Once there may be such a shard, each new counter is therefore given its row.
    ///
    /// So is one that replaces another, since a recovery tells by their rows which is the later.
    pub async fn store_origin(
        &self,
        sequence: &Sequence,
        is_replacement: bool,
        txn: &coordinator::Transaction,
    ) -> Result<(), Failure> {
        let may_leap = txn.catalog_epoch().has_leapt_since(CatalogEpoch::default());
        if !(may_leap || is_replacement) {
            return Ok(());
        }
        let stored = (self.coordinator).set_position(counter(sequence), sequence.origin);
        Ok(stored.await?)
    }
}

pub fn oid_named(operand: &Value) -> Option<Oid> {
    match operand {
        Value::Label(Label { number, .. }) | Value::Integer(number) => Some(Oid(*number as u32)),
        _ => None,
    }
}

pub(super) fn exhausted(sequence: &Sequence) -> SqlError {
    let (which, limit) = match sequence.increment > 0 {
        true => ("maximum", sequence.max),
        false => ("minimum", sequence.min),
    };
    let name = &sequence.name;
    let message = format!("nextval: reached {which} value of sequence \"{name}\" ({limit})");
    SqlError::new(SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message)
}

fn not_yet_defined(what: &str) -> SqlError {
    let message = format!("{what} is not yet defined in this session");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}
