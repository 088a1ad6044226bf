//! Gives what is published of one commit's change log, a record at a time.

use std::collections::VecDeque;
use std::rc::Rc;

use base::{Key, TableId, Timestamp};
use bytes::Bytes;
use catalog::{Catalog, Oid};
use coordinator::TxnError;
use types::{SqlError, Value};

use crate::format::{RecordReader, damaged, object_in};
use crate::log::{Log, Member, piece_in};
use crate::output::Output;
use crate::published::{Published, Subscription};
use crate::relation::{Edit, Relation};
use crate::source::Source;
use crate::{Part, Record, TruncateOptions};

type Row = Vec<Value>;

pub struct Replay<'r, 'a> {
    commit: Timestamp,
    log: Log,
    /// The transactions of a batch that have yet to begin.
    members: VecDeque<Member>,
    subscription: &'r Subscription<'a>,
    /// As of the last record that needed it.
    published: &'r mut Published,
    /// The catalog, if definitions have come since.
    redefined: Option<Rc<Catalog>>,
    output: &'r mut Output,
}

impl<'r, 'a> Replay<'r, 'a> {
    /// `published` is as of just before the commit. `members` follow the transaction that `output` has begun.
    pub fn new(
        (commit, log): (Timestamp, Log),
        members: VecDeque<Member>,
        subscription: &'r Subscription<'a>,
        published: &'r mut Published,
        output: &'r mut Output,
    ) -> Self {
        Self {
            commit,
            log,
            members,
            subscription,
            published,
            redefined: None,
            output,
        }
    }

    /// `source` is that from which the log was read.
    pub async fn give(mut self, source: &Source<'_>) -> Result<(), TxnError> {
        if let Some(records) = self.log.kept.take() {
            for record in records {
                self.give_record(record).await?;
            }
            return Ok(());
        }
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
        self.check_served(record.changed_tables()).await?;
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
            Record::Truncation { tables, options } => self.truncate(tables, options).await?,
            Record::Boundary(_) => {
                if let Some(next) = self.members.pop_front() {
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
        let overwritten = (self.log.named.get_mut(key)).and_then(|it| it.overwritten.pop_front());
        let (new, old) = match overwritten {
            Some(change) => {
                let old = self.take_old_row(key).await?;
                (change.mutation.apply(&old, &change.parameters)?, old)
            }
            None => (self.last_row(key).await?, self.take_old_row(key).await?),
        };
        Ok(self.give_row(&relation, Some(old), new, Part::Whole)?)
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
        self.adopt_definitions().await?;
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
