//! A row for each database that says what its last few changes touched, so that a coordinator which
//! is nearly up to date reads only those rows, however large the catalog is.
//!
//! It is written last, just before the commit, so two changes wait for each other only that long.
//! Its lock also keeps the catalog as it is for a commit that is checked before it has its timestamp.
//!
//! A shard that goes on from its last copy may lose changes, and the count then goes over the same
//! numbers again. So each entry bears its transaction, by which a coordinator knows its own past.

use std::collections::{BTreeMap, VecDeque};

use base::{Key, TableId};
use bytes::Bytes;
use catalog::Oid;
use coordinator::{Aim, Change, Mode, Transaction};
use failure::Failure;
use types::{SqlError, Value, key, row};

use super::stored::{Entry, damaged, integer, oid};

/// Whoever has missed more than this lists the whole catalog instead.
const MAX_ENTRIES: usize = 64;

pub struct News {
    /// How many entries there have ever been.
    count: i64,
    /// The latest last, each with the id of the transaction that made it.
    recent: VecDeque<(Entry, i64)>,
}

/// How far someone has read the news.
#[derive(Clone, Copy, Default)]
pub struct Bookmark {
    count: i64,
    /// The id of the transaction that made the last entry, if there was one.
    author: Option<i64>,
}

impl News {
    pub fn key(database: Oid) -> Key {
        key::encode(TableId::CATALOG_NEWS, [&integer(database)])
    }

    /// Its row is the count, then for each entry its `Oid`, negated if it is a gate, and its author.
    pub fn decode(database: Oid, row: Option<&Bytes>) -> Result<Self, SqlError> {
        let values = row.map_or(Ok(vec![0.into()]), |row| row::decode(row))?;
        let entry = |value: &Value| match *value {
            Value::Integer(gate @ ..0) => {
                Ok(Entry::gate(database, oid(&gate.saturating_neg().into())?))
            }
            _ => oid(value).map(|oid| Entry::object(database, oid)),
        };
        let [Value::Integer(count), entries @ ..] = &values[..] else {
            return Err(damaged("its news has no count"));
        };
        let signed = |pair: &[Value]| match pair {
            [number, Value::Integer(author)] => Ok((entry(number)?, *author)),
            _ => Err(damaged("its news has no author")),
        };
        let (count, recent) = (
            *count,
            entries.chunks(2).map(signed).collect::<Result<_, _>>()?,
        );
        Ok(Self { count, recent })
    }

    fn encode(&self) -> Bytes {
        let number = |entry: &Entry| match entry.table {
            TableId::GATES => -i64::from(entry.oid.0),
            _ => entry.oid.0.into(),
        };
        let numbers = [self.count]
            .into_iter()
            .chain((self.recent.iter()).flat_map(|(entry, author)| [number(entry), *author]));
        row::encode(&Vec::from_iter(numbers.map(Value::from)))
    }

    pub fn bookmark(&self) -> Bookmark {
        let (count, author) = (self.count, self.recent.back().map(|(_, author)| *author));
        Bookmark { count, author }
    }

    /// What has changed since `known`, if that is in the past of this news, and still remembered.
    pub fn since(&self, known: Bookmark) -> Option<impl Iterator<Item = Entry>> {
        let missed = usize::try_from(self.count.checked_sub(known.count)?).ok()?;
        let latest_first = || self.recent.iter().rev();
        let author = latest_first().nth(missed).map(|(_, author)| *author);
        let is_own_past = author == known.author || base::planted!("go-by-the-count-of-the-news");
        (missed <= self.recent.len() && is_own_past)
            .then(|| latest_first().take(missed).map(|(entry, _)| *entry))
    }
}

/// Has `txn`, which is about to commit, say which rows it has changed.
pub async fn announce(
    txn: &mut Transaction,
    entries: impl IntoIterator<Item = Entry>,
) -> Result<(), Failure> {
    announce_holding(txn, entries, &[]).await
}

/// The same, and no other change to the catalogs of `databases` then commits before `txn` ends.
pub async fn announce_holding(
    txn: &mut Transaction,
    entries: impl IntoIterator<Item = Entry>,
    databases: &[Oid],
) -> Result<(), Failure> {
    let mut by_database = BTreeMap::from_iter(databases.iter().map(|it| (*it, Vec::new())));
    for entry in entries {
        by_database.entry(entry.database).or_default().push(entry);
    }
    for (database, entries) in by_database {
        let key = News::key(database);
        if entries.is_empty() {
            (txn.write(vec![(key, Change::lock(Mode::Share, Aim::Key))])).await?;
            continue;
        }
        let found = txn
            .write(vec![(key.clone(), Change::lock(Mode::Update, Aim::Key))])
            .await?;
        let mut news = News::decode(database, found[0].row())?;
        news.count += entries.len() as i64;
        let author = txn.id().start().0.cast_signed();
        news.recent
            .extend(entries.into_iter().map(|entry| (entry, author)));
        news.recent
            .drain(..news.recent.len().saturating_sub(MAX_ENTRIES));
        txn.write(vec![(key, Change::Put(Some(news.encode())))])
            .await?;
    }
    Ok(())
}
