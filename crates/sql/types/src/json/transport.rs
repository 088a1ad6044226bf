//! The form of a `jsonb` in messages.
//!
//! Messages are written and read on a node's own thread, where converting long numbers to and from
//! decimal could take seconds. So a `jsonb` travels as its parts, encoded as the fields of a row.
//! Its text is read too, since logs on disk may hold that.

use base::codec::EFFORT_FOR_A_BYTE;
use base::effort;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::Jsonb;
use crate::row::{self, RowWriter};

/// No text starts with this byte.
const IN_PARTS: u8 = 0xff;

impl Jsonb {
    pub(crate) fn to_parts(&self) -> Bytes {
        let mut parts = RowWriter::default();
        self.write_key(&mut |part| parts.push(&part));
        parts.finish()
    }

    pub(crate) fn from_parts(parts: &[u8]) -> Option<Self> {
        let mut fields = row::fields(parts);
        Self::read_key(&mut || fields.next()?.ok()?.plain_value())
    }
}

impl Serialize for Jsonb {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(self);
        }
        serializer.serialize_bytes(&[&[IN_PARTS][..], &self.to_parts()].concat())
    }
}

impl<'de> Deserialize<'de> for Jsonb {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let text = String::deserialize(deserializer)?;
            return text.parse().map_err(de::Error::custom);
        }
        let jsonb = match <&[u8]>::deserialize(deserializer)? {
            [IN_PARTS, parts @ ..] => {
                effort::spend(EFFORT_FOR_A_BYTE * parts.len());
                Self::from_parts(parts)
            }
            text => Self::from_bytes(text),
        };
        jsonb.ok_or_else(|| de::Error::custom("not a jsonb"))
    }
}
