//! From a query's text to prepared statements.
//!
//! A short text is parsed once, and is then found in the thread's statement cache. A simple query first
//! has its literals [lifted out](crate::lift), so that all queries of one shape share an entry. A long
//! text is never cached, and is parsed on another thread once there is memory for that.

use std::rc::Rc;
use std::sync::Arc;

use binder::Inference;
use parser::{Census, copied_bytes, parse_with_wordings};
use types::{SqlError, Type};

use super::Engine;
use crate::lift::{Lifted, lift};
use crate::prepared::{StatementCache, kept_bytes, script};
use crate::{Prepared, SimpleStatement};

/// A longer text is mostly data. It seldom comes twice, so it is not cached, and parsing it could
/// hold up every other connection, so that is done on another thread.
const MAX_SHORT_TEXT_BYTES: usize = 8 << 10;
/// A text of this length is parsed at once, however many costly statements have come with it.
const MAX_CHEAP_TEXT_BYTES: usize = 512;

impl Engine {
    /// The statements in `text`: none if it is empty. `declared` gives the types of the leading
    /// parameters, with `None` for any that is to be inferred.
    pub async fn prepare(
        &self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Result<Rc<[Rc<Prepared>]>, SqlError> {
        self.await_turn_to_parse(text).await;
        if text.len() <= MAX_SHORT_TEXT_BYTES
            && let Some(script) = self.statements.borrow_mut().prepare(text, declared)
        {
            return script;
        }
        Box::pin(self.prepare_long(text.into(), declared)).await
    }

    /// What [`prepare`](Self::prepare) would give, if the text has been parsed lately.
    pub(crate) fn recall(
        &self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Option<Rc<[Rc<Prepared>]>> {
        self.statements.borrow().recall(text, declared)
    }

    /// The statements of a simple query, with their literals lifted out if that can be done.
    pub async fn prepare_simple(&self, text: &str) -> Result<Rc<[SimpleStatement]>, SqlError> {
        self.await_turn_to_parse(text).await;
        if let Some(statements) = self.lifted(text, StatementCache::prepare_lifted) {
            return Ok(statements);
        }
        let script = self.prepare(text, &[]).await?;
        Ok(script.iter().map(SimpleStatement::plain).collect())
    }

    /// What [`prepare_simple`](Self::prepare_simple) would give, if the shapes have been parsed lately.
    pub(crate) fn recall_simple(&self, text: &str) -> Option<Rc<[SimpleStatement]>> {
        self.lifted(text, |cache, lifted| cache.recall_lifted(lifted))
    }

    /// The text to prepare in place of one for which the parser gave `error`, if that is only because its
    /// names have the session's `database` in front.
    pub(crate) async fn without_database(
        &self,
        (text, error): (&str, SqlError),
        database: &str,
    ) -> Result<String, SqlError> {
        if !parser::may_name_its_database(text, &error) {
            return Err(error);
        }
        let mut room = self.memory().charge();
        room.await_room(
            &self.host,
            Census::of(text).parsing_bytes + copied_bytes(text),
        )
        .await?;
        let (text, database) = (text.to_owned(), database.to_owned());
        let respell = move || parser::without_database(&text, &database);
        self.host.compute(u64::MAX, respell).await?
    }

    /// The parser cannot pause, so in a crowd it gives way beforehand.
    async fn await_turn_to_parse(&self, text: &str) {
        if text.len() > MAX_CHEAP_TEXT_BYTES && self.host.is_crowded() {
            Box::pin(self.host.give_way()).await;
        }
    }

    async fn prepare_long(
        &self,
        text: Arc<str>,
        declared: &[Option<Type>],
    ) -> Result<Rc<[Rc<Prepared>]>, SqlError> {
        let (mut room, copy) = (self.memory().charge(), text.clone());
        room.try_set(text.len())?;
        let weigh = move || (Census::of(&copy), copied_bytes(&copy));
        let (census, copied_bytes) = self.host.compute(u64::MAX, weigh).await?;
        room.await_room(&self.host, census.parsing_bytes + copied_bytes)
            .await?;
        // The job shares the room, since the grammar runs on even if its caller has gone.
        let (room, copy) = (Arc::new(room), text.clone());
        let shared = room.clone();
        let read = move || parse_with_wordings(&copy);
        let parsing = (self.host).compute(u64::MAX, move || (read(), shared.clone()));
        let (statements, wordings) = parsing.await?.0?;
        let bytes = kept_bytes(&text, census, &statements, declared);
        // What it keeps comes out of the room that it had, so it cannot lose that to another.
        let mut charge = self.memory().charge();
        charge.set(bytes.min(room.bytes()));
        drop(room);
        charge.try_set(bytes)?;
        Ok(script(
            statements,
            wordings,
            declared,
            Inference::FirstUse,
            charge,
        ))
    }

    fn lifted(
        &self,
        text: &str,
        prepare: impl Fn(&mut StatementCache, Lifted<'_>) -> Option<SimpleStatement>,
    ) -> Option<Rc<[SimpleStatement]>> {
        (text.len() <= MAX_SHORT_TEXT_BYTES).then_some(())?;
        // Lifting may pause, so the cache is borrowed only afterwards.
        let statements = lift(text)?.into_iter();
        let mut cache = self.statements.borrow_mut();
        statements.map(|it| prepare(&mut cache, it)).collect()
    }
}
