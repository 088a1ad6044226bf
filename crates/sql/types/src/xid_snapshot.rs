//! The types `pg_snapshot` and `txid_snapshot`, which say which transactions had ended at some moment.
//! A value is held as its canonical text, `xmin:xmax:id,id`.

use bytes::BufMut;

use crate::wire::take;
use crate::{SqlError, SqlState, Type, Value};

#[derive(Default)]
pub struct XidSnapshot {
    /// Every lower id had ended.
    pub xmin: i64,
    /// Neither this nor any higher one had.
    pub xmax: i64,
    /// Those between that had not, in order.
    pub open: Vec<i64>,
}

impl XidSnapshot {
    pub(crate) fn parse(text: &str) -> Result<Self, SqlError> {
        let read = || {
            let number = |text: &str| text.trim_ascii_start().parse().ok();
            let (xmin, rest) = text.split_once(':')?;
            let (xmax, open) = rest.split_once(':')?;
            let open = open
                .split_terminator(',')
                .map(number)
                .collect::<Option<_>>()?;
            Self::checked(number(xmin)?, number(xmax)?, open)
        };
        read().ok_or_else(|| Type::Snapshot.invalid_syntax(text))
    }

    fn checked(xmin: i64, xmax: i64, mut open: Vec<i64>) -> Option<Self> {
        open.dedup();
        let is_sound = (1..=xmax).contains(&xmin)
            && open.is_sorted()
            && open.iter().all(|it| (xmin..xmax).contains(it));
        is_sound.then_some(Self { xmin, xmax, open })
    }

    pub(crate) fn read_binary(bytes: &mut &[u8]) -> Result<Self, SqlError> {
        let count = u32::from_be_bytes(take(bytes)?);
        let mut id = || take(bytes).map(i64::from_be_bytes);
        let (xmin, xmax) = (id()?, id()?);
        let open = (0..count).map(|_| id()).collect::<Result<_, _>>()?;
        let invalid = || {
            SqlError::new(
                SqlState::INVALID_BINARY_REPRESENTATION,
                "invalid external pg_snapshot data",
            )
        };
        Self::checked(xmin, xmax, open).ok_or_else(invalid)
    }

    pub(crate) fn write_binary(&self, out: &mut impl BufMut) {
        out.put_u32(self.open.len() as u32);
        ([self.xmin, self.xmax].iter().chain(&self.open)).for_each(|id| out.put_i64(*id));
    }

    pub(crate) fn has_ended(&self, id: i64) -> bool {
        id < self.xmax && self.open.binary_search(&id).is_err()
    }
}

impl From<XidSnapshot> for Value {
    fn from(XidSnapshot { xmin, xmax, open }: XidSnapshot) -> Self {
        let open = Vec::from_iter(open.iter().map(ToString::to_string));
        format!("{xmin}:{xmax}:{}", open.join(",")).into()
    }
}
