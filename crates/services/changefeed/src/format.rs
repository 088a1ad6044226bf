//! The records of a transaction's change log. Each is stored as its length, and then postcard.
//!
//! Variants and fields go by position, so add variants at the end and reorder nothing.
//!
//! Release 0.4.1 also logged table rewrites, in the variants whose names begin with `Old`. Nothing
//! writes those now, and their fields are left unread.

use std::sync::Arc;

use base::{Key, codec};
use bytes::{Buf, Bytes, BytesMut};
use catalog::{Catalog, Object, Oid};
use serde::{Deserialize, Serialize};
use types::{Mutation, SqlError, Value};

const LENGTH_BYTES: usize = size_of::<u32>();
const USUAL_RECORD_BYTES: usize = 128;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// An insert, an update or a delete, by the stored forms of its rows.
    Row {
        table: Oid,
        old: Option<Bytes>,
        new: Option<Bytes>,
        part: Part,
    },
    /// The transaction's only change to this row, which its versions therefore show, unless it is [`Overwritten`].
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
    OldReplacement,
    /// The transaction has changed definitions, and its log has all that any feed should give.
    Complete,
    OldRewrites,
    OldRetyping,
    /// The transaction has written this table and not logged that, while a publication may have been absent.
    Unlogged {
        table: Oid,
    },
    OldEarlyRewrite,
    /// From cluster version 8. It ends one of a batch's transactions, which share a commit, and begins the next.
    /// It lists the earlier changes whose rows the next one writes again.
    Boundary(Vec<Overwritten>),
}

/// What a [`Record::Stored`] did to a row, where the commit's version of that row is a later transaction's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overwritten {
    pub key: Key,
    pub mutation: Arc<Mutation>,
    pub parameters: Arc<[Value]>,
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
    // Each of the rest is a row of a table rewrite that release 0.4.1 logged. A feed ends at one.
    OldConversion,
    OldUnconverted,
    OldReplacement,
    OldRestatement,
    OldRekeying,
    OldEntry,
    OldSpare,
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
            | Self::Complete
            | Self::Unlogged { .. }
            | Self::Boundary(_)
            | Self::OldReplacement
            | Self::OldRewrites
            | Self::OldRetyping
            | Self::OldEarlyRewrite => None,
        }
    }

    /// The tables that it says a write or a truncation has changed.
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
        let mut bytes = Vec::with_capacity(USUAL_RECORD_BYTES);
        bytes.resize(LENGTH_BYTES, 0);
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
        let pinned: [(Record, &[u8]); 7] = [
            (
                Record::Row {
                    table,
                    old: None,
                    new: Some("r".into()),
                    part: Part::OldReplacement,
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
            (Record::Boundary(Vec::new()), b"\x0b\0"),
        ];
        assert_stored_as(pinned);
    }

    #[test]
    fn the_rewrite_records_of_an_older_release_are_still_read() {
        let stored: [(Record, &[u8]); 4] = [
            (Record::OldEarlyRewrite, b"\x0a\x08\x09\x01\x01\x02"),
            (Record::OldReplacement, b"\x05\x07\x01\x02\0\x01\x01"),
            (Record::OldRewrites, b"\x07\x07\x09\x01"),
            (Record::OldRetyping, b"\x08\x07\x01\0\x01\0"),
        ];
        let mut reader = RecordReader::default();
        for (record, bytes) in stored {
            reader.push(&[&[0, 0, 0, bytes.len() as u8], bytes].concat());
            assert_eq!(reader.pop(), Ok(Some(record)));
            assert!(reader.is_empty());
        }
    }
}
