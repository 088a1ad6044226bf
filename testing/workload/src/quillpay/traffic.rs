//! What a run sends. Each posting is a pure function of the run and of its place in the run, so a
//! record need keep only the outcomes.

use serde::{Deserialize, Serialize};

use super::bank::{Bank, OPENING_BALANCE};
use super::{Mix, Posting, Skew, Style};
use crate::random::Random;

/// A posting's id is its run's number, followed by this many bits of its sequence number.
const SEQUENCE_BITS: u32 = 40;
const CASH_ONE_IN: i64 = 100;
const MAX_USUAL_AMOUNT: i64 = 100;
/// Now and then somebody tries to move a fortune, and about half of them do not have it.
const FORTUNE_ONE_IN: i64 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub bank: Bank,
    pub run: i64,
    pub skew: Skew,
    pub mix: Mix,
}

impl Traffic {
    pub fn posting(&self, sequence: u64) -> Posting {
        let id = self.run << SEQUENCE_BITS | sequence as i64;
        let random = &mut Random::new(self.bank.id as u64, id as u64);
        let amount = if random.one_in(FORTUNE_ONE_IN) {
            random.up_to(2 * OPENING_BALANCE)
        } else {
            random.up_to(MAX_USUAL_AMOUNT)
        };
        if random.one_in(CASH_ONE_IN) {
            return Posting::Cash {
                id,
                account: self.skew.account(self.bank.accounts, random),
                amount: if random.one_in(2) { amount } else { -amount },
            };
        }
        let (payer, payee) = self.skew.payer_and_payee(self.bank.accounts, random);
        Posting::Transfer {
            id,
            payer,
            payee,
            amount,
        }
    }

    pub fn style(&self, posting: Posting) -> Style {
        let (_, sequence) = split_id(posting.id());
        self.mix.style(sequence)
    }

    /// An account whose balance somebody wants to see.
    pub fn account(&self, random: &mut Random) -> i64 {
        self.skew.account(self.bank.accounts, random)
    }
}

/// The run and the sequence number that a posting's id was made from.
pub fn split_id(id: i64) -> (i64, usize) {
    let sequence = id & ((1 << SEQUENCE_BITS) - 1);
    (id >> SEQUENCE_BITS, sequence as usize)
}
