//! What a row puts in an index.
//!
//! An entry's row is the indexed values, then the key of the table's row. Its key is the same, but
//! for an entry that must be unique: that stops after the indexed values, so that two rows which
//! clash want the same key. An entry of an inverted index has one term in place of the values.

use std::rc::Rc;

use base::Key;
use bytes::Bytes;
use types::terms::Terms;
use types::{LabelName, Padding, SqlError, SqlState, Value, key, row};

use crate::table::MAX_KEY_BYTES;
use crate::{Catalog, Computed, Index, Table, Uniqueness};

/// A row's entries in an inverted index are all in memory at once.
const MAX_ENTRY_BYTES_OF_A_ROW: usize = 8 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: Key,
    pub row: Bytes,
    /// Whether another row could want this key, and must then be refused.
    pub is_unique: bool,
}

impl Table {
    /// Whether two versions of a row differ in a unique index that a foreign key could refer to. As
    /// in PostgreSQL, a KEY SHARE lock holds back such a change.
    pub fn is_rekeyed(&self, old: &[Value], new: &[Value]) -> bool {
        let keys = (self.indexes.iter()).filter(|it| it.is_unique() && it.predicate.is_none());
        let mut columns = keys.filter_map(Index::columns).flatten();
        columns.any(|column| !old[column].is_identical(&new[column]))
    }

    /// All that one of its rows has in one of its [`indexes`](Self::indexes), in the order of their terms.
    pub fn entries(
        &self,
        index: &Index,
        values: &[Value],
        catalog: &Rc<Catalog>,
    ) -> Result<Vec<Entry>, SqlError> {
        if !index.is_inverted() {
            return Ok(Vec::from_iter(self.entry(index, values, catalog)?));
        }
        let terms = self.terms(index, values, catalog)?.into_iter();
        Ok(terms
            .map(|term| self.term_entry(index, term, values))
            .collect())
    }

    /// Those under which an inverted index lists a row.
    pub fn terms(
        &self,
        index: &Index,
        values: &[Value],
        catalog: &Rc<Catalog>,
    ) -> Result<Terms, SqlError> {
        let mut terms = Terms::new();
        if (index.predicate.as_ref()).map_or(Ok(true), |it| {
            catalog
                .compute(it, values, Computed::entry_of(self, index))
                .map(|it| it == true.into())
        })? {
            for (place, key) in index.keys.iter().enumerate() {
                terms.extend(key.term_class().terms(
                    place,
                    &catalog.compute(&key.value, values, Computed::entry_of(self, index))?,
                ));
            }
        }
        let size =
            terms.len() * (ENTRY_OVERHEAD_BYTES + 2 * self.key_of(values).primary_key().len());
        if size > MAX_ENTRY_BYTES_OF_A_ROW {
            let message = format!(
                "a row's entries in index \"{}\" take {size} bytes, maximum is {MAX_ENTRY_BYTES_OF_A_ROW}",
                index.name
            );
            return Err(
                SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_table(&self.name)
            );
        }
        Ok(terms)
    }

    pub fn term_entry(&self, index: &Index, term: i64, values: &[Value]) -> Entry {
        let owner = self.key.iter().map(|&column| values[column].clone());
        let fields = Vec::from_iter([Value::Integer(term)].into_iter().chain(owner));
        Entry {
            key: key::encode(index.id, &fields),
            row: row::encode(&fields),
            is_unique: false,
        }
    }

    /// The entry that one of its rows has in an ordered index, if it has one.
    pub fn entry(
        &self,
        index: &Index,
        values: &[Value],
        catalog: &Rc<Catalog>,
    ) -> Result<Option<Entry>, SqlError> {
        assert!(!index.is_inverted(), "a row has many entries there");
        if let Some(predicate) = &index.predicate
            && catalog.compute(predicate, values, Computed::entry_of(self, index))? != true.into()
        {
            return Ok(None);
        }
        let mut fields = Vec::with_capacity(index.keys.len() + self.key.len());
        for (place, key) in index.keys.iter().enumerate() {
            let mut value = catalog.compute(&key.value, values, Computed::entry_of(self, index))?;
            LabelName::respell(&index.stored_labels, place, &mut value);
            fields.push(value);
        }
        fields.extend(self.key.iter().map(|&column| values[column].clone()));
        let (key, is_unique) = index.key_of(&fields, &self.name)?;
        Ok(Some(Entry {
            key,
            row: row::encode(&fields),
            is_unique,
        }))
    }

    /// What a program that reads an index's entries must carry, to see its labels under their present names.
    pub fn padding_of(&self, index: &Index) -> Padding {
        let present = |stored: &LabelName| {
            let (position, column) = (stored.position, index.keys[stored.position].column()?);
            let is_it = |it: &&LabelName| (it.position, it.rank) == (column, stored.rank);
            let renamed = self.renamed_labels.iter().find(is_it)?.clone();
            Some(LabelName {
                position,
                ..renamed
            })
        };
        Padding::default().renaming(index.stored_labels.iter().filter_map(present).collect())
    }

    /// The key of the row that an entry stands for, given the entry's row.
    pub fn owner_of(&self, index: &Index, entry: &[u8]) -> Result<Key, SqlError> {
        let fields = row::decode(entry)?;
        let indexed = if index.is_inverted() {
            1
        } else {
            index.keys.len()
        };
        Ok(key::encode(self.id, fields.iter().skip(indexed)))
    }
}

impl Index {
    /// The key of the entry that has these fields, and whether it must be unique. The index is an ordered one.
    pub fn key_of(&self, fields: &[Value], table_name: &str) -> Result<(Key, bool), SqlError> {
        let indexed = &fields[..self.keys.len()];
        let is_unique = match self.uniqueness {
            Uniqueness::NotUnique => false,
            Uniqueness::NullsDistinct => !indexed.iter().any(Value::is_null),
            Uniqueness::NullsNotDistinct => true,
        };
        let keyed = if is_unique { indexed } else { fields };
        let key = key::encode_placed(self.id, keyed, self.placed_by);
        let (size, name) = (key.primary_key().len(), &self.name);
        if size <= MAX_KEY_BYTES {
            return Ok((key, is_unique));
        }
        let message =
            format!("index row size {size} exceeds maximum {MAX_KEY_BYTES} for index \"{name}\"");
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Index a hash of the value instead, such as its md5.")
            .with_table(table_name)
            .with_constraint(name))
    }
}
