//! Decodes version 1 of `pgoutput`, in which each transaction comes whole, after it has committed.

use anyhow::{Result, bail, ensure};
use bytes::{Buf, Bytes};

use crate::Lsn;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Value {
    Null,
    /// A large value, stored out of line, that an update has left as it was.
    Unchanged,
    Text(Bytes),
}

pub type Row = Vec<Value>;

#[derive(Debug, PartialEq)]
pub enum Change {
    Insert(Row),
    /// `old` is sent only if the key has changed or is stored out of line, or the table is sent as
    /// `FULL`. Unless it is, the columns outside the key are null.
    Update {
        old: Option<Row>,
        new: Row,
    },
    Delete(Row),
    Truncate,
}

#[derive(Debug, PartialEq)]
pub enum Message {
    /// With the LSN at which its commit record begins.
    Begin(Lsn),
    /// `time` is in microseconds since 2000.
    Commit {
        end: Lsn,
        time: i64,
    },
    /// A table's OID, and the name, type and modifier of each column that its changes have.
    Relation(u32, Vec<(Bytes, u32, i32)>),
    Change(u32, Change),
    /// Between transactions: every one that committed below this LSN has been sent.
    Idle(Lsn),
}

/// A `TRUNCATE` gives a message for each table, and what does not matter here gives none.
pub fn decode(mut data: Bytes) -> Result<Vec<Message>> {
    let data = &mut data;
    let message = match data.try_get_u8()? {
        b'B' => Message::Begin(data.try_get_u64()?),
        b'C' => {
            let _flags_and_start = (data.try_get_u8()?, data.try_get_u64()?);
            Message::Commit {
                end: data.try_get_u64()?,
                time: data.try_get_i64()?,
            }
        }
        b'R' => {
            let oid = data.try_get_u32()?;
            let _schema_name_and_identity = (name(data)?, name(data)?, data.try_get_u8()?);
            let columns = (0..data.try_get_u16()?).map(|_| {
                let _is_key = data.try_get_u8()?;
                Ok((name(data)?, data.try_get_u32()?, data.try_get_i32()?))
            });
            Message::Relation(oid, columns.collect::<Result<_>>()?)
        }
        b'T' => {
            let (count, _options) = (data.try_get_u32()?, data.try_get_u8()?);
            return (0..count)
                .map(|_| Ok(Message::Change(data.try_get_u32()?, Change::Truncate)))
                .collect();
        }
        tag @ (b'I' | b'U' | b'D') => {
            let (oid, kind, first) = (data.try_get_u32()?, data.try_get_u8()?, row(data)?);
            let change = match (tag, kind) {
                (b'I', _) => Change::Insert(first),
                (b'D', _) => Change::Delete(first),
                (_, b'N') => Change::Update {
                    old: None,
                    new: first,
                },
                _ => {
                    let _new = data.try_get_u8()?;
                    Change::Update {
                        old: Some(first),
                        new: row(data)?,
                    }
                }
            };
            Message::Change(oid, change)
        }
        // An origin, or a type.
        b'O' | b'Y' => return Ok(Vec::new()),
        tag => bail!("it is of the unknown kind {tag}"),
    };
    Ok(vec![message])
}

fn take(data: &mut Bytes, length: usize) -> Result<Bytes> {
    ensure!(length <= data.len(), "it ends too soon");
    Ok(data.split_to(length))
}

fn name(data: &mut Bytes) -> Result<Bytes> {
    let length = data.iter().take_while(|it| **it != 0).count();
    Ok(take(data, length + 1)?.slice(..length))
}

fn row(data: &mut Bytes) -> Result<Row> {
    let count = data.try_get_u16()?;
    let value = |_| match data.try_get_u8()? {
        b'n' => Ok(Value::Null),
        b'u' => Ok(Value::Unchanged),
        b't' => {
            let length = data.try_get_u32()?;
            take(data, length as usize).map(Value::Text)
        }
        kind => bail!("it has a value of the unknown kind {kind}"),
    };
    (0..count).map(value).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPDATE: &[u8] = b"U\0\0\0\x07K\0\x02t\0\0\0\x011nN\0\x02t\0\0\0\x012u";

    #[test]
    fn an_update_keeps_its_old_key_and_marks_unchanged_values() {
        let text = |it: &'static str| Value::Text(it.into());
        let change = Change::Update {
            old: Some(vec![text("1"), Value::Null]),
            new: vec![text("2"), Value::Unchanged],
        };
        assert_eq!(decode(UPDATE.into()).unwrap(), [Message::Change(7, change)]);
    }

    #[test]
    fn a_message_that_is_cut_short_is_an_error() {
        for length in 0..UPDATE.len() {
            assert!(decode(UPDATE[..length].into()).is_err());
        }
    }
}
