//! The consumer's side of logical replication, with `pgoutput` in text.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend::{self, CopyData};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{Connection, Error};

/// From 1970 to 2000, since when PostgreSQL counts.
const EPOCH: Duration = Duration::from_secs(946_684_800);

pub type Row = Vec<Option<String>>;

pub struct Feed<S> {
    connection: Connection<S>,
    tables: BTreeMap<u32, Arc<str>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Begin,
    Change(Change),
    Truncate(Vec<Arc<str>>),
    /// With the LSN of its end, and its time since 1970.
    Commit(u64, Duration),
    /// Every commit below this LSN has been sent.
    Keepalive(u64),
}

/// An update has an old row only if the table's replica identity calls for one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub lsn: u64,
    pub table: Arc<str>,
    pub is_insert: bool,
    pub old: Option<Row>,
    pub new: Option<Row>,
}

pub fn parse_lsn(text: &str) -> Option<u64> {
    let (high, low) = text.split_once('/')?;
    Some(u64::from_str_radix(high, 16).ok()? << 32 | u64::from_str_radix(low, 16).ok()?)
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    /// `slot` is a name, perhaps followed by `TEMPORARY`. Returns its first LSN, and its snapshot.
    pub async fn create_slot(&mut self, slot: &str) -> Result<(u64, String), Error> {
        let command = format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput");
        match &self.query(&command).await?.rows.concat()[..] {
            [_, Some(lsn), Some(snapshot), _] if let Some(lsn) = parse_lsn(lsn) => {
                Ok((lsn, snapshot.clone()))
            }
            other => Err(Error::Unexpected(format!("{other:?} for a new slot"))),
        }
    }

    pub async fn into_feed(
        mut self,
        slot: &str,
        from: u64,
        publication: &str,
    ) -> Result<Feed<S>, Error> {
        let (high, low) = (from >> 32, from as u32);
        let options = format!("proto_version '1', publication_names '{publication}'");
        let command = format!("START_REPLICATION SLOT {slot} LOGICAL {high:X}/{low:X} ({options})");
        self.start_streaming(&command).await?;
        let (connection, tables) = (self, BTreeMap::new());
        Ok(Feed { connection, tables })
    }

    /// Runs a `START_REPLICATION`, after which both sides send only CopyData.
    pub async fn start_streaming(&mut self, command: &str) -> Result<(), Error> {
        frontend::query(command, &mut self.outgoing)?;
        self.await_bytes(1).await?;
        if self.incoming[0] != b'W' {
            return Err(Error::Unexpected(format!(
                "{:?} for a feed",
                self.reply().await?
            )));
        }
        self.next_frame().await?;
        Ok(())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Feed<S> {
    pub async fn next(&mut self) -> Result<Event, Error> {
        loop {
            let data = match self.connection.next_message().await? {
                Message::CopyData(data) => data.into_bytes(),
                Message::ErrorResponse(body) => return Err(Error::decode(&body)?),
                _ => continue,
            };
            let mut rest = &data[..];
            match self.decode(&mut rest).filter(|_| rest.is_empty()) {
                Some(Some(event)) => return Ok(event),
                Some(None) => {}
                None => return Err(Error::Unexpected(format!("{data:?} in a feed"))),
            }
        }
    }

    /// Says, when an event is next wanted, that all below `lsn` is safe.
    pub fn confirm(&mut self, lsn: u64) -> Result<(), Error> {
        let mut status = BytesMut::from(&b"r"[..]);
        [lsn, lsn, lsn, 0]
            .into_iter()
            .for_each(|it| status.put_u64(it));
        status.put_u8(0);
        CopyData::new(status)?.write(&mut self.connection.outgoing);
        Ok(())
    }

    pub async fn stop(mut self) -> Result<Connection<S>, Error> {
        frontend::copy_done(&mut self.connection.outgoing);
        self.connection.reply().await.map(|_| self.connection)
    }

    /// `None` if it is malformed.
    fn decode(&mut self, data: &mut &[u8]) -> Option<Option<Event>> {
        let (kind, lsn) = (data.try_get_u8().ok()?, data.try_get_u64().ok()?);
        if kind == b'k' {
            return data.split_off(..9).map(|_| Some(Event::Keepalive(lsn)));
        }
        let _end_and_clock = data.split_off(..16)?;
        Some(match data.try_get_u8().ok()? {
            b'B' => data.split_off(..20).map(|_| Event::Begin),
            b'C' => {
                let _flags_and_lsn = data.split_off(..9)?;
                let (end, micros) = (data.try_get_u64().ok()?, data.try_get_u64().ok()?);
                Some(Event::Commit(end, EPOCH + Duration::from_micros(micros)))
            }
            tag @ (b'R' | b'Y') => {
                let oid = data.try_get_u32().ok()?;
                let name = std::mem::take(data).split(|it| *it == 0).nth(1)?;
                self.tables
                    .extend((tag == b'R').then(|| (oid, String::from_utf8_lossy(name).into())));
                None
            }
            b'T' => {
                let (count, _flags) = (data.try_get_u32().ok()?, data.try_get_u8().ok()?);
                let tables = (0..count).map(|_| self.table(data));
                Some(Event::Truncate(tables.collect::<Option<_>>()?))
            }
            tag => {
                let (table, mut old, mut new) = (self.table(data)?, None, None);
                while let Ok(kind) = data.try_get_u8() {
                    *(if kind == b'N' { &mut new } else { &mut old }) = Some(row(data)?);
                }
                let is_insert = tag == b'I';
                Some(Event::Change(Change {
                    lsn,
                    table,
                    is_insert,
                    old,
                    new,
                }))
            }
        })
    }

    fn table(&self, data: &mut &[u8]) -> Option<Arc<str>> {
        self.tables.get(&data.try_get_u32().ok()?).cloned()
    }
}

fn row(data: &mut &[u8]) -> Option<Row> {
    let count = data.try_get_u16().ok()?;
    let value = |_| match data.try_get_u8().ok()? {
        b'n' => Some(None),
        _ => {
            let length = data.try_get_u32().ok()? as usize;
            Some(Some(
                String::from_utf8_lossy(data.split_off(..length)?).into(),
            ))
        }
    };
    (0..count).map(value).collect()
}
