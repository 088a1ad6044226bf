//! Gives what is published of one commit's change log, a record at a time.

use std::rc::Rc;

use base::{Key, TableId, Timestamp};
use bytes::Bytes;
use catalog::{Catalog, Oid};
use coordinator::TxnError;
use types::{SqlError, Value};

use crate::format::{RecordReader, damaged, object_in};
use crate::log::{Log, piece_in};
use crate::output::Output;
use crate::published::{Published, Subscription};
use crate::relation::{Edit, Relation};
use crate::source::Source;
use crate::{Overwritten, Part, Record, TruncateOptions};

type Row = Vec<Value>;

pub struct Replay<'r, 'a> {
    commit: Timestamp,
    log: &'r mut Log,
    /// See [`Log::member`].
    net_edits: u64,
    /// Among the transactions of a batch, that of the one which has last begun.
    place: usize,
    subscription: &'r Subscription<'a>,
    /// As of the last record that needed it.
    published: &'r mut Published,
    /// The catalog, if definitions have come since.
    redefined: Option<Rc<Catalog>>,
    output: &'r mut Output,
}

impl<'r, 'a> Replay<'r, 'a> {
    /// `published` is as of just before the commit. `output` has begun its first transaction.
    pub fn new(
        (commit, log): (Timestamp, &'r mut Log),
        net_edits: u64,
        subscription: &'r Subscription<'a>,
        published: &'r mut Published,
        output: &'r mut Output,
    ) -> Self {
        Self {
            commit,
            log,
            net_edits,
            place: 0,
            subscription,
            published,
            redefined: None,
            output,
        }
    }

    /// `source` is that from which the log was read.
    pub async fn give(&mut self, source: &Source<'_>) -> Result<(), TxnError> {
        if self.log.is_too_large {
            return Box::pin(self.read_again(source)).await;
        }
        while let Some(record) = self.log.kept.pop_front() {
            self.give_record(record).await?;
        }
        Ok(())
    }

    async fn read_again(&mut self, source: &Source<'_>) -> Result<(), TxnError> {
        let (mut again, mut reader) = (source.again(self.commit), RecordReader::default());
        while let Some(change) = again.next_internal_of(self.commit).await? {
            if change.key.table() == TableId::CHANGE_LOG {
                reader.push(&piece_in(&change)?);
            }
            while let Some(record) = reader.pop()? {
                self.give_record(record).await?;
            }
        }
        Ok(())
    }

    async fn give_record(&mut self, record: Record) -> Result<(), TxnError> {
        if self.redefined.is_some() || self.published.lacks_any() {
            Box::pin(self.check_served(record.changed_tables())).await?;
        }
        match record {
            Record::Row {
                table,
                old,
                new,
                part,
            } => {
                if let Some(relation) = self.relation(table).await? {
                    self.give_row(&relation, old, new, part)?;
                }
            }
            Record::Stored { table, key } => self.give_stored(table, &key).await?,
            Record::Addition {
                table,
                key,
                mutation,
                parameters,
            } => {
                if let Some(relation) = self.relation(table).await? {
                    let old = self.take_old_row(&key).await?;
                    let new = mutation.apply(&old, &parameters)?;
                    self.give_row(&relation, Some(old), new, Part::Whole)?;
                }
            }
            Record::Definition {
                database,
                oid,
                text,
            } => self.define(database, oid, &text)?,
            Record::Truncation { tables, options } => {
                Box::pin(self.truncate(tables, options)).await?
            }
            Record::Boundary(_) => {
                self.place += 1;
                if let Some(next) = self.log.member(self.commit, self.net_edits, self.place) {
                    self.output.commit();
                    self.output.begin(next);
                }
            }
            Record::Complete
            | Record::Unlogged { .. }
            | Record::OldReplacement
            | Record::OldRewrites
            | Record::OldRetyping
            | Record::OldEarlyRewrite => {}
        }
        self.output.flush_if_full().await;
        Ok(())
    }

    async fn give_stored(&mut self, table: Oid, key: &Key) -> Result<(), TxnError> {
        let Some(relation) = self.relation(table).await? else {
            return Ok(());
        };
        let named = self.log.named.get_mut(key);
        let named = named.expect("the log has been read through");
        // Nearly every update is this: the row's last, of which the consumer gets only the new row.
        if named.uses == 1
            && named.overwritten.is_empty()
            && !relation.needs_old_rows()
            && let (Some(Some(_)), Some(Some(new))) = (&named.old, &named.last)
        {
            let edit = relation.update_to(relation.stored.decode(new)?);
            edit.inspect(|it| self.output.edit(&relation, it));
            return Ok(());
        }
        let overwritten = named.overwritten.pop_front();
        Box::pin(self.give_both_rows(&relation, key, overwritten)).await
    }

    /// For a [`Record::Stored`], with what it did if the commit's version does not show that.
    async fn give_both_rows(
        &mut self,
        relation: &Relation,
        key: &Key,
        overwritten: Option<Overwritten>,
    ) -> Result<(), TxnError> {
        let (new, old) = match overwritten {
            Some(change) => {
                let old = self.take_old_row(key).await?;
                (change.mutation.apply(&old, &change.parameters)?, old)
            }
            None => (self.last_row(key).await?, self.take_old_row(key).await?),
        };
        Ok(self.give_row(relation, Some(old), new, Part::Whole)?)
    }

    async fn truncate(
        &mut self,
        tables: Vec<Oid>,
        options: TruncateOptions,
    ) -> Result<(), TxnError> {
        let mut relations = Vec::new();
        for table in tables {
            let relation = self.relation(table).await?;
            relations.extend(relation.filter(|it| it.publishes_truncation()));
        }
        self.output.truncate(&relations, options);
        Ok(())
    }

    fn give_row(
        &mut self,
        relation: &Relation,
        old: Option<Bytes>,
        stored: Option<Bytes>,
        part: Part,
    ) -> Result<(), SqlError> {
        let decode = |row: Option<&[u8]>| row.map(|it| relation.stored.decode(it)).transpose();
        let (old, new) = (decode(old.as_deref())?, decode(stored.as_deref())?);
        if let Some(new) = new.as_ref().filter(|_| !self.log.named.is_empty())
            && let Some(named) = self.log.named.get_mut(&relation.stored.key_of(new))
        {
            named.old = Some(stored);
        }
        let edit = match part {
            Part::Whole => relation.edit(old, new)?,
            Part::Departure | Part::Arrival => self.half(relation, [old, new], part)?,
            // Whoever ran that rewrite may have counted on its subscribers being sent the new values.
            _ if relation.publishes.updates => {
                let cause =
                    "it was rewritten by release 0.4.1, whose rewritten rows are no longer sent";
                return Err(relation.unsendable(self.commit, cause));
            }
            _ => None,
        };
        edit.inspect(|it| self.output.edit(relation, it));
        Ok(())
    }

    /// What to give for one half of an update that exchanges keys with others.
    fn half(
        &self,
        relation: &Relation,
        [old, new]: [Option<Row>; 2],
        part: Part,
    ) -> Result<Option<Edit>, SqlError> {
        let (departure, arrival) = match relation.edit(old, new)? {
            Some(Edit::Update(Some(old), new)) => {
                match relation
                    .check_may_split(self.commit, "rows exchanged their keys in one statement")
                {
                    Ok(()) => (Some(Edit::Delete(old)), Some(Edit::Insert(new))),
                    // As PostgreSQL does for a deferrable constraint. No row is taken for another.
                    Err(_) if relation.keeps_key(&old, &new) => {
                        (None, Some(Edit::Update(Some(old), new)))
                    }
                    Err(error) => return Err(error),
                }
            }
            delete @ Some(Edit::Delete(_)) => (delete, None),
            other => (None, other),
        };
        Ok(if part == Part::Departure {
            departure
        } else {
            arrival
        })
    }

    fn define(&mut self, database: Oid, oid: Oid, text: &str) -> Result<(), SqlError> {
        if database == self.published.catalog.database() {
            let catalog = self
                .redefined
                .get_or_insert_with(|| self.published.catalog.clone());
            match object_in(text)? {
                Some(object) => Rc::make_mut(catalog).put(object),
                None => Rc::make_mut(catalog).remove(oid),
            }
        }
        Ok(())
    }

    async fn adopt_definitions(&mut self) -> Result<(), TxnError> {
        if let Some(catalog) = self.redefined.take() {
            *self.published = Box::pin(self.subscription.published_in(catalog)).await?;
        }
        Ok(())
    }

    async fn relation(&mut self, table: Oid) -> Result<Option<Rc<Relation>>, TxnError> {
        if self.redefined.is_some() {
            Box::pin(self.adopt_definitions()).await?;
        }
        Ok(self.published.relation(table)?)
    }

    async fn check_served(&mut self, tables: &[Oid]) -> Result<(), TxnError> {
        let commit = self.output.transaction();
        let tables = if self.output.is_news(commit) {
            tables
        } else {
            &[]
        };
        for table in tables {
            self.adopt_definitions().await?;
            self.subscription
                .check_served(self.published, *table, commit, self.log.has_definitions)
                .await?;
        }
        Ok(())
    }

    async fn last_row(&mut self, key: &Key) -> Result<Option<Bytes>, TxnError> {
        match self.log.named.get_mut(key).and_then(|it| it.last.take()) {
            Some(row) => Ok(row),
            None => Box::pin(self.subscription.row_at(self.commit, key)).await,
        }
    }

    /// The row as the records so far have left it, for one that names it.
    async fn take_old_row(&mut self, key: &Key) -> Result<Bytes, TxnError> {
        let named = self
            .log
            .named
            .get_mut(key)
            .expect("the log has been read through");
        let known = named.old.take();
        named.uses -= 1;
        if named.uses == 0 {
            self.log.named.remove(key);
        }
        let row = match known {
            Some(row) => row,
            None => Box::pin(self.subscription.row_at(Timestamp(self.commit.0 - 1), key)).await?,
        };
        Ok(row.ok_or_else(|| damaged("it changes a row that was not there"))?)
    }
}
