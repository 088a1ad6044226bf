//! The records of a transaction's change log. Each is stored as its length, and then postcard.
//!
//! Variants and fields go by position, so add variants at the end and reorder nothing.

use std::sync::Arc;

use base::{Key, TableId, codec};
use bytes::{Buf, Bytes, BytesMut};
use catalog::{Catalog, Object, Oid};
use serde::{Deserialize, Serialize};
use types::{Expr, Mutation, SqlError, Value};

const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// An insert, an update or a delete, by the stored forms of its rows.
    Row {
        table: Oid,
        old: Option<Bytes>,
        new: Option<Bytes>,
        part: Part,
    },
    /// The transaction's only change to this row, which its versions therefore show.
    Stored {
        table: Oid,
        key: Key,
    },
    /// An update whose old row was not known until the commit.
    Addition {
        table: Oid,
        key: Key,
        mutation: Arc<Mutation>,
        parameters: Arc<[Value]>,
    },
    /// Later records go by this definition, which is JSON, and null for what has been dropped.
    Definition {
        database: Oid,
        oid: Oid,
        text: String,
    },
    Truncation {
        tables: Vec<Oid>,
        options: TruncateOptions,
    },
    /// No updates can tell of a rewrite, so the records that follow replace all of its rows.
    /// It has `changed` these columns, of which those that are `drawn` are new, with volatile defaults.
    Replacement {
        table: Oid,
        changed: Vec<usize>,
        drawn: Vec<usize>,
        /// If so, each [`Part::Unconverted`] has its new row too, for the consumers that take only updates.
        updates: Option<OldRows>,
    },
    /// The transaction has changed definitions, and its log has all that any feed should give.
    Complete,
    /// The records that follow tell of some rewrites, in place of all earlier ones of the same `series`.
    Rewrites {
        table: Oid,
        series: TableId,
        /// Whether a copy may still find its rows by a key that the table had before the transaction.
        has_new_key: bool,
    },
    Retyping(Retyping),
    /// The transaction has written this table and not logged that, while a publication may have been absent.
    Unlogged {
        table: Oid,
    },
    Early(Early),
}

/// Says that the account of `series` repeats that of `original`, in an order that suits a new unique index.
/// It is given ahead of the last writes to its table, or not at all.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Early {
    pub series: TableId,
    pub original: TableId,
    /// Whether it must precede the original too, since that precedes the writes.
    pub precedes_original: bool,
    /// It can precede only the updates that leave these columns alone, or fill their nulls.
    pub ordered_by: Vec<usize>,
}

/// How a rewrite converts the rows of its table's earlier rewrites.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retyping {
    pub table: Oid,
    /// For each old column, its value in the rows that were stored before it was added.
    pub missing: Vec<Value>,
    /// For each new column, the expressions to try in turn on an old row. None needs a session.
    pub values: Vec<Vec<Expr>>,
}

/// How much of its old row an update has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OldRows {
    Whole,
    /// It has nulls for the values that PostgreSQL cannot compare.
    Searchable,
}

/// What a [`Record::Row`] stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// A statement's change to a row.
    Whole,
    /// An update that exchanges keys with others, at the moment when it gives up its own.
    Departure,
    /// The same update, when it takes its new ones.
    Arrival,
    /// A rewrite's update.
    Conversion,
    /// A [replacement's](Record::Replacement) delete of a row as it was.
    Unconverted,
    /// Its delete or its insert of a row as it is.
    Replacement,
    /// A rewrite's update, whose old row may not be what a copy has.
    Restatement,
    /// A change by which a rewrite gives rows other keys, or exchanges their unique values.
    Rekeying,
    /// Comes before such an update, if a row filter may make an insert of that. It then stands for a
    /// delete of the new row, which a converted copy has already.
    Entry,
    /// Comes just before an update to or from spare values, and has that end of it. If the table's
    /// last rules refuse those, the row is deleted and inserted instead.
    Spare,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TruncateOptions {
    pub restarts_identity: bool,
    pub cascades: bool,
}

impl Record {
    pub fn definition(catalog: &Catalog, oid: Oid) -> Result<Self, SqlError> {
        let text = serde_json::to_string(&catalog.object(oid)).map_err(damaged)?;
        Ok(Self::Definition {
            database: catalog.database(),
            oid,
            text,
        })
    }

    /// The table whose row it changes.
    pub fn written_table(&self) -> Option<Oid> {
        match self {
            Self::Row { table, .. } | Self::Stored { table, .. } | Self::Addition { table, .. } => {
                Some(*table)
            }
            Self::Definition { .. }
            | Self::Truncation { .. }
            | Self::Replacement { .. }
            | Self::Complete
            | Self::Rewrites { .. }
            | Self::Unlogged { .. }
            | Self::Early(_)
            | Self::Retyping(_) => None,
        }
    }

    /// Those that it says a write or a truncation has changed. A rewrite does not count.
    pub fn changed_tables(&self) -> &[Oid] {
        match self {
            Self::Row {
                table,
                part: Part::Whole | Part::Departure | Part::Arrival,
                ..
            }
            | Self::Stored { table, .. }
            | Self::Addition { table, .. }
            | Self::Unlogged { table } => std::slice::from_ref(table),
            Self::Truncation { tables, .. } => tables,
            _ => &[],
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![0; LENGTH_BYTES];
        codec::encode_into(self, &mut bytes);
        let length = u32::try_from(bytes.len() - LENGTH_BYTES).expect("rows have a limit");
        bytes[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        bytes
    }
}

pub fn object_in(text: &str) -> Result<Option<Object>, SqlError> {
    Ok(match serde_json::from_str(text).map_err(damaged)? {
        // This works out what is not stored of it.
        Some(Object::Table(table)) => Some(std::rc::Rc::unwrap_or_clone(table).into()),
        other => other,
    })
}

/// Finds the records in a log's pieces, which may be cut anywhere.
#[derive(Default)]
pub struct RecordReader(BytesMut);

impl RecordReader {
    pub fn push(&mut self, piece: &[u8]) {
        self.0.extend_from_slice(piece);
    }

    /// The next, if all of it has come.
    pub fn pop(&mut self) -> Result<Option<Record>, SqlError> {
        let Some((length, rest)) = self.0.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*length) as usize;
        let Some(bytes) = rest.get(..length) else {
            return Ok(None);
        };
        let record = codec::decode(bytes).map_err(damaged)?;
        self.0.advance(LENGTH_BYTES + length);
        Ok(Some(record))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub fn damaged(reason: impl std::fmt::Display) -> SqlError {
    SqlError::internal(format!("a transaction's change log is damaged: {reason}"))
}

#[cfg(test)]
mod tests {
    use base::{Slot, TableId};

    use super::*;

    fn assert_stored_as<const N: usize>(pinned: [(Record, &[u8]); N]) {
        let mut reader = RecordReader::default();
        for (record, bytes) in pinned {
            assert_eq!(
                record.encode(),
                [&[0, 0, 0, bytes.len() as u8], bytes].concat()
            );
            for byte in record.encode() {
                assert_eq!(reader.pop(), Ok(None));
                reader.push(&[byte]);
            }
            assert_eq!(reader.pop(), Ok(Some(record)));
        }
    }

    #[test]
    fn records_keep_their_bytes_and_are_read_wherever_they_are_cut() {
        let (table, key) = (Oid(7), Key::new(TableId(1), b"k", Slot(2)));
        let options = TruncateOptions {
            restarts_identity: true,
            cascades: false,
        };
        let pinned: [(Record, &[u8]); 6] = [
            (
                Record::Row {
                    table,
                    old: None,
                    new: Some("r".into()),
                    part: Part::Replacement,
                },
                b"\0\x07\0\x01\x01r\x05",
            ),
            (
                Record::Stored { table, key },
                b"\x01\x07\x0d\0\0\0\0\0\0\0\x01k\0\0\0\x02",
            ),
            (
                Record::Definition {
                    database: Oid(5),
                    oid: table,
                    text: "null".into(),
                },
                b"\x03\x05\x07\x04null",
            ),
            (
                Record::Truncation {
                    tables: vec![table],
                    options,
                },
                b"\x04\x01\x07\x01\0",
            ),
            (Record::Complete, b"\x06"),
            (Record::Unlogged { table }, b"\x09\x07"),
        ];
        assert_stored_as(pinned);
    }

    #[test]
    fn records_of_rewrites_keep_their_bytes() {
        let table = Oid(7);
        let pinned: [(Record, &[u8]); 4] = [
            (
                Record::Early(Early {
                    series: TableId(8),
                    original: TableId(9),
                    precedes_original: true,
                    ordered_by: vec![2],
                }),
                b"\x0a\x08\x09\x01\x01\x02",
            ),
            (
                Record::Replacement {
                    table,
                    changed: vec![2],
                    drawn: Vec::new(),
                    updates: Some(OldRows::Searchable),
                },
                b"\x05\x07\x01\x02\0\x01\x01",
            ),
            (
                Record::Rewrites {
                    table,
                    series: TableId(9),
                    has_new_key: true,
                },
                b"\x07\x07\x09\x01",
            ),
            (
                Record::Retyping(Retyping {
                    table,
                    missing: vec![Value::Null],
                    values: vec![Vec::new()],
                }),
                b"\x08\x07\x01\0\x01\0",
            ),
        ];
        assert_stored_as(pinned);
    }
}
