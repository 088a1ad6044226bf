//! The forms in which applications write a transfer, and a run's choice among them.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// One form of transfer. Each moves the money once or not at all, whatever its id and its amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Style {
    /// The whole transaction in one round trip.
    Pipelined,
    /// The same at READ COMMITTED, and each update returns the new balance.
    Returning,
    /// One statement, whose updates depend on an insert that passes over a repeated id.
    Idempotent,
    /// One round trip, which also writes two numbered entries.
    Ledger,
    /// One round trip of guarded writes, and a second to commit if their counts are right.
    Guarded,
    /// A round trip for each statement.
    Interactive,
    /// The same at READ COMMITTED.
    ReadCommitted,
    /// Locks and reads each account, then writes the balances that the client has worked out.
    Orm,
    /// As `ledger`, and it also adds to one shared total, and writes to an outbox with a currency.
    Wallet,
    /// As `ledger`, but each session caches its entries' numbers, which are then in no order.
    LedgerCached,
}

/// One or more styles, which a run's transfers take in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mix {
    /// A bit for each style, in the order of their declaration.
    bits: u16,
}

impl Mix {
    /// The styles that take one round trip.
    pub const WHOLE: Self = Self::of(&[
        Style::Pipelined,
        Style::Returning,
        Style::Idempotent,
        Style::Ledger,
        Style::Wallet,
        Style::LedgerCached,
    ]);
    /// The styles that wait for an answer while they hold locks.
    pub const CONVERSATIONAL: Self = Self::of(&[
        Style::Guarded,
        Style::Interactive,
        Style::ReadCommitted,
        Style::Orm,
    ]);

    pub const fn of(styles: &[Style]) -> Self {
        match styles {
            [] => Self { bits: 0 },
            [first, rest @ ..] => Self {
                bits: 1 << *first as u8 | Self::of(rest).bits,
            },
        }
    }

    /// Whether every one of its transfers writes entries.
    pub(super) fn writes_entries(self) -> bool {
        self.bits & !Self::of(&[Style::Ledger, Style::Wallet]).bits == 0
    }

    /// The style of a run's posting with this sequence number.
    pub(super) fn style(self, sequence: usize) -> Style {
        let styles = Style::value_variants().iter().copied();
        let mut chosen = styles.filter(|style| self.bits & 1 << *style as u8 != 0);
        let turn = sequence.checked_rem(self.bits.count_ones() as usize);
        (turn.and_then(|turn| chosen.nth(turn))).unwrap_or(Style::Pipelined)
    }
}

/// A zero byte, and then its bits. Records also exist in which the bits are that first byte.
impl Serialize for Mix {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (0u8, self.bits).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Mix {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, MixVisitor)
    }
}

struct MixVisitor;

impl<'de> Visitor<'de> for MixVisitor {
    type Value = Mix;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a mix of styles")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Mix, A::Error> {
        let bits = match fields.next_element::<u8>()? {
            Some(0) => fields.next_element()?,
            narrow => narrow.map(u16::from),
        };
        bits.map(|bits| Mix { bits })
            .ok_or_else(|| de::Error::missing_field("bits"))
    }
}

impl FromStr for Mix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "all" {
            return Ok(Self::of(Style::value_variants()));
        }
        let styles = text.split(',').map(|name| Style::from_str(name, false));
        let styles: Result<Vec<_>, _> = styles.collect();
        styles.map(|styles| Self::of(&styles)).map_err(|_| {
            let values = Style::value_variants().iter();
            let values = values.filter_map(Style::to_possible_value);
            let names = Vec::from_iter(values.map(|it| it.get_name().to_owned()));
            format!("expected all, or some of {}", names.join(","))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_take_the_chosen_styles_in_turn() {
        let mix: Mix = "orm,ledger".parse().unwrap();
        let styles = [0, 1, 2].map(|sequence| mix.style(sequence));
        assert_eq!(styles, [Style::Ledger, Style::Orm, Style::Ledger]);
        assert!("orm,".parse::<Mix>().is_err());
    }

    #[test]
    fn the_whole_and_the_conversational_styles_are_all_of_them() {
        let bits = Mix::WHOLE.bits ^ Mix::CONVERSATIONAL.bits;
        assert_eq!("all".parse(), Ok(Mix { bits }));
    }
}
