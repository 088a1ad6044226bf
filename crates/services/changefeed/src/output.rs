//! Gathers a plugin's messages into chunks, and gives each its LSN.

use std::mem;
use std::ops::Range;
use std::rc::Rc;

use base::Timestamp;
use tokio::sync::mpsc;
use types::Lsn;
use types::time::Style;

use crate::log::Member;
use crate::relation::{Edit, Relation};
use crate::{Options, Plugin, TruncateOptions, lsn, pgoutput, test_decoding};

const FULL_CHUNK_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Chunk {
    pub bytes: Vec<u8>,
    pub messages: Vec<Message>,
    /// With it, every commit up to this has been given.
    pub resolved: Timestamp,
    pub ends_within_a_transaction: bool,
}

pub struct Message {
    /// 0/0 if it only describes a table or a type.
    pub lsn: Lsn,
    /// These are its transaction's.
    pub commit: Timestamp,
    pub xid: u32,
    /// In its chunk's bytes.
    pub place: Range<usize>,
}

/// What one message says.
#[derive(Clone, Copy)]
pub enum Event<'a> {
    /// With the `xid`.
    Begin(Timestamp, u32),
    Commit(Timestamp, u32),
    Type(catalog::Oid, &'a (String, String)),
    Relation(&'a Relation),
    Edit(&'a Relation, &'a Edit),
    Truncate(&'a [Rc<Relation>], TruncateOptions),
}

pub struct Output {
    options: Options,
    style: Rc<Style>,
    sender: mpsc::Sender<Chunk>,
    chunk: Chunk,
    /// The consumer has every transaction up to this. It may lie among those of a batch.
    start: Timestamp,
    /// The transaction that is being given, and how many more changes it may have.
    commit: Timestamp,
    xid: u32,
    changes_left: u64,
}

impl Output {
    pub fn new(
        options: Options,
        style: Rc<Style>,
        start: Timestamp,
        sender: mpsc::Sender<Chunk>,
    ) -> Self {
        Self {
            options,
            style,
            sender,
            chunk: Chunk {
                resolved: start,
                ..Chunk::default()
            },
            start,
            commit: start,
            xid: 0,
            changes_left: 0,
        }
    }

    /// Nothing is said of the transaction unless it has a change, and [is news](Self::is_news).
    pub fn begin(&mut self, member: Member) {
        let is_in_order = member.commit > self.chunk.resolved || member.commit <= self.start;
        assert!(is_in_order, "commits come in order");
        (self.commit, self.xid, self.changes_left) =
            (member.commit, member.xid, member.max_changes);
    }

    /// The commit of the transaction that has last begun.
    pub fn transaction(&self) -> Timestamp {
        self.commit
    }

    /// Whether the consumer lacks the transaction with this commit.
    pub fn is_news(&self, commit: Timestamp) -> bool {
        commit > self.start || base::planted!("give-a-batch-again-from-its-start")
    }

    pub fn truncate(&mut self, relations: &[Rc<Relation>], options: TruncateOptions) {
        if !relations.is_empty() {
            self.change(
                relations.iter().map(Rc::as_ref),
                Event::Truncate(relations, options),
            );
        }
    }

    pub fn edit(&mut self, relation: &Relation, edit: &Edit) {
        self.change([relation], Event::Edit(relation, edit));
    }

    pub fn commit(&mut self) {
        if mem::take(&mut self.chunk.ends_within_a_transaction) {
            self.write(
                lsn::after(self.commit),
                Event::Commit(self.commit, self.xid),
            );
            self.chunk.resolved = self.commit;
        }
    }

    pub async fn flush_if_full(&mut self) {
        if self.chunk.bytes.len() >= FULL_CHUNK_BYTES {
            Box::pin(self.flush()).await;
        }
    }

    /// Says that there is no more up to `resolved`, if that is news.
    pub async fn flush_at(&mut self, resolved: Timestamp) {
        let before = self.chunk.resolved;
        self.chunk.resolved = before.max(resolved);
        if before < resolved || !self.chunk.messages.is_empty() {
            self.flush().await;
        }
    }

    /// Returns once all up to `resolved` has been taken, and drops what has gathered of later commits.
    pub async fn end_at(&mut self, resolved: Timestamp) {
        self.chunk.messages.retain(|it| it.commit <= resolved);
        self.chunk.ends_within_a_transaction &= self.chunk.messages.is_empty();
        self.flush_at(resolved).await;
        let _both_end_together = self.sender.reserve().await;
    }

    async fn flush(&mut self) {
        // The next is likely to be as large, and is then not copied as it grows.
        let bytes = Vec::with_capacity(self.chunk.bytes.len().min(FULL_CHUNK_BYTES));
        let messages = Vec::with_capacity(self.chunk.messages.len());
        let chunk = Chunk {
            bytes: mem::replace(&mut self.chunk.bytes, bytes),
            messages: mem::replace(&mut self.chunk.messages, messages),
            ..self.chunk
        };
        let _both_end_together = self.sender.send(chunk).await;
    }

    fn change<'a>(&mut self, relations: impl IntoIterator<Item = &'a Relation>, event: Event<'_>) {
        if !self.is_news(self.commit) {
            return;
        }
        self.changes_left = self
            .changes_left
            .checked_sub(1)
            .expect("its changes were counted");
        let lsn = lsn::of_change(self.commit, self.changes_left);
        if !mem::replace(&mut self.chunk.ends_within_a_transaction, true) {
            self.write(lsn, Event::Begin(self.commit, self.xid));
        }
        for relation in relations {
            if self.options.plugin == Plugin::PgOutput && relation.must_announce() {
                for column in &relation.columns {
                    (column.type_name.iter())
                        .for_each(|it| self.write(Lsn(0), Event::Type(column.type_oid, it)));
                }
                self.write(Lsn(0), Event::Relation(relation));
            }
        }
        self.write(lsn, event);
    }

    fn write(&mut self, lsn: Lsn, event: Event<'_>) {
        let (out, commit) = (&mut self.chunk.bytes, self.commit);
        let start = out.len();
        match self.options.plugin {
            Plugin::PgOutput => pgoutput::write(event, &self.options, &self.style, out),
            Plugin::TestDecoding => test_decoding::write(event, &self.options, &self.style, out),
        }
        let place = start..out.len();
        self.chunk.messages.push(Message {
            lsn,
            commit,
            xid: self.xid,
            place,
        });
    }
}

pub fn time_of(commit: Timestamp) -> types::time::Timestamp {
    types::time::Timestamp::from_unix(std::time::Duration::from_nanos(commit.0))
}
