//! Turns each commit's stored changes into one transaction of published edits, or into several if it is a batch.
//!
//! A commit's changes come in the order of their keys: definitions, then its change log, then rows. All
//! are *surveyed* before any is given. The log says what happened to every table that it covers.

use std::convert::Infallible;
use std::mem;
use std::rc::Rc;

use base::{HashMap, Key, TableId, Timestamp};
use catalog::{Catalog, Oid, Table};
use coordinator::TxnError;

use crate::log::Log;
use crate::net::{NetChanges, Relations};
use crate::output::Output;
use crate::published::{Published, Subscription};
use crate::replay::Replay;
use crate::source::Source;

/// A transaction whose changes take more than this part of a frame, 4 MiB, is read again to be given.
const KEPT_SHARE_OF_A_FRAME: usize = 16;
const UNLOGGED_DEFINITIONS: &str =
    "it was altered, truncated or dropped before the cluster kept change logs";

pub struct Decoder<'a> {
    subscription: Subscription<'a>,
    /// As of the last commit that was decoded.
    published: Published,
    /// All of that.
    relations: Relations,
    /// See [`Published::unserved`].
    unserved: HashMap<TableId, Oid>,
    source: Source<'a>,
    output: Output,
    /// These are what the survey has found of the commit that is being decoded.
    log: Log,
    net: NetChanges,
    kept_bytes: usize,
}

impl<'a> Decoder<'a> {
    pub async fn open(
        subscription: Subscription<'a>,
        start: Timestamp,
        output: Output,
    ) -> Result<Self, TxnError> {
        (subscription.lease.sightings())
            .ask_for(subscription.publications.as_deref().unwrap_or_default());
        let (lease, mut published) = (subscription.lease, subscription.published_at(start).await?);
        let kept_bytes = lease.slots().host.limits().frame_bytes / KEPT_SHARE_OF_A_FRAME;
        let mut decoder = Self {
            subscription,
            relations: published.all_relations()?,
            unserved: published.unserved(),
            published,
            source: Source::after(lease, start, &[]),
            output,
            log: Log::keeping(kept_bytes),
            net: NetChanges::keeping(kept_bytes),
            kept_bytes,
        };
        decoder.read_after(start);
        Ok(decoder)
    }

    pub async fn run(mut self) -> Result<Infallible, TxnError> {
        loop {
            match self.source.peek().map(|first| first.commit) {
                Ok(commit) => self.decode(commit).await?,
                Err(_) => {
                    self.output.flush_at(self.source.passed()).await;
                    self.source.fetch().await?;
                }
            }
        }
    }

    /// If a table's changes cannot be sent, all earlier commits are, so that the consumer can pass over this one.
    async fn decode(&mut self, commit: Timestamp) -> Result<(), TxnError> {
        let outcome = match self.survey(commit).await {
            Ok(()) => self.give(commit).await,
            Err(error) => Err(error),
        };
        if matches!(&outcome, Err(TxnError::Sql(it)) if it.table.is_some()) {
            let failed = self.output.transaction();
            Box::pin(self.output.end_at(Timestamp(failed.0 - 1))).await;
        }
        outcome
    }

    async fn survey(&mut self, commit: Timestamp) -> Result<(), TxnError> {
        self.log.clear();
        if self.net.edits > 0 || !self.net.moved_from.is_empty() {
            self.net = NetChanges::keeping(self.kept_bytes);
        }
        while let Some(change) = self.source.next_internal_of(commit).await? {
            match change.key.table() {
                TableId::DEFINITIONS => self.log.has_definitions = true,
                TableId::MOVE_MARKERS => (self.net.moved_from)
                    .extend(Key::from_bytes(change.key.primary_key()).map(|it| it.table())),
                TableId::CHANGE_LOG => self.log.add_piece(&change)?,
                _ => {}
            }
        }
        self.log.check_whole()?;
        // Row versions do not say which transaction of a batch wrote them, so the next is blamed for them.
        let mut members = (0..).map_while(|place| self.log.member(commit, 0, place));
        let next = members.find(|it| self.output.is_news(it.commit));
        let next = next.expect("the commit follows the start");
        self.output.begin(next);
        let has_definitions = self.log.has_definitions;
        if has_definitions && !self.unserved.is_empty() {
            Box::pin(self.check_none_emptied(commit)).await?;
        }
        let (mut unserved, mut retired) = (None, Relations::default());
        if has_definitions && !self.log.is_complete {
            let (before, mut all) = (self.published.catalog.clone(), self.unserved.clone());
            retired = Box::pin(self.adopt_unlogged_definitions(commit)).await?;
            // The rows that a rewrite has copied are no changes.
            all.extend((self.unserved.iter()).filter(|it| before.table(*it.1).is_none()));
            unserved = Some(all);
        }
        while let Some(change) = self.source.next_of(commit).await? {
            let storage = change.key.table();
            if let Some(&table) = unserved.as_ref().unwrap_or(&self.unserved).get(&storage)
                && !self.log.covers(table)
            {
                let (subscription, published) = (&self.subscription, &self.published);
                Box::pin(subscription.check_served(published, table, next.commit, has_definitions))
                    .await?;
            }
            if let Some(relation) = retired.get(&storage) {
                return Err(relation.unsendable(commit, UNLOGGED_DEFINITIONS).into());
            }
            if let Some(relation) = self.relations.get(&storage)
                && !self.log.covers(relation.stored.oid)
            {
                self.net.survey(relation, &change)?;
            }
            self.log.add_versions(change);
        }
        Ok(())
    }

    async fn give(&mut self, commit: Timestamp) -> Result<(), TxnError> {
        let (output, net_edits) = (&mut self.output, self.net.edits);
        let first = self.log.member(commit, net_edits, 0);
        output.begin(first.expect("a commit has a transaction"));
        if net_edits > 0 {
            Box::pin(self.net.give(commit, &self.source, output)).await?;
        }
        let mut replay = Replay::new(
            (commit, &mut self.log),
            net_edits,
            &self.subscription,
            &mut self.published,
            output,
        );
        replay.give(&self.source).await?;
        output.commit();
        if self.log.is_complete {
            Box::pin(self.adopt_catalog(commit, commit)).await?;
        }
        Ok(())
    }

    /// Takes up the definitions of a commit whose log lacks them, and returns the published tables that
    /// it has dropped or detached. Fails if it has given one new storage.
    ///
    /// Only a commit from before cluster version 7 can have done that, or have written such a table.
    /// Its versions do not say which rows were written and which were only copied.
    async fn adopt_unlogged_definitions(
        &mut self,
        commit: Timestamp,
    ) -> Result<Relations, TxnError> {
        let (before, mut retired) = (
            self.published.catalog.clone(),
            mem::take(&mut self.relations),
        );
        self.adopt_catalog(commit, Timestamp(commit.0 - 1)).await?;
        let after = &self.published.catalog;
        for table in after.tables() {
            let Some(old) = before.table(table.oid) else {
                continue;
            };
            match self.relations.get(&table.id) {
                Some(relation) if old.id != table.id && retired.contains_key(&old.id) => {
                    return Err(relation.unsendable(commit, UNLOGGED_DEFINITIONS).into());
                }
                None if lineage(&before, old) != lineage(after, table) => {}
                _ => drop(retired.remove(&old.id)),
            }
        }
        Ok(retired)
    }

    /// Takes up the catalog that `commit` leaves, for the changes after `passed`.
    async fn adopt_catalog(
        &mut self,
        commit: Timestamp,
        passed: Timestamp,
    ) -> Result<(), TxnError> {
        self.published = self.subscription.published_at(commit).await?;
        self.relations = self.published.all_relations()?;
        self.unserved = self.published.unserved();
        if self.source.skips_any(|it| self.reads(it)) {
            self.read_after(passed);
        }
        Ok(())
    }

    fn reads(&self, storage: &TableId) -> bool {
        self.relations.contains_key(storage) || self.unserved.contains_key(storage)
    }

    /// A truncation leaves no versions, and one that nothing published is in no log.
    async fn check_none_emptied(&self, commit: Timestamp) -> Result<(), TxnError> {
        let (before, after) = (&self.published, self.subscription.catalog_at(commit).await?);
        for table in after.tables() {
            if (before.catalog.table(table.oid))
                .is_some_and(|it| it.emptied_into != table.emptied_into)
            {
                self.subscription
                    .check_served(before, table.oid, commit, true)
                    .await?;
            }
        }
        Ok(())
    }

    /// Reads afresh, leaving out the indexes and the unpublished tables.
    fn read_after(&mut self, moment: Timestamp) {
        let all = self.published.catalog.objects().flat_map(|it| it.storage());
        let skipped = Vec::from_iter(all.filter(|it| !self.reads(it)));
        self.source = Source::after(self.subscription.lease, moment, &skipped);
    }
}

fn lineage(catalog: &Catalog, table: &Rc<Table>) -> Vec<Oid> {
    catalog.lineage(table).map(|it| it.oid).collect()
}
