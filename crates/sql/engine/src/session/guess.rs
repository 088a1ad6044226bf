//! Describes a statement from a cached plan, on the bet that the schema has not changed.
//!
//! To know the schema costs a round trip to the oracle, and a driver that prepares and runs a
//! statement in one batch is about to make one anyway. So the description is *provisional* until a
//! timestamp taken later shows the same epoch: a snapshot, or the commit of a blind transaction. If
//! the client must be answered before that, the connection rewinds, and the oracle is asked.

use coordinator::{CatalogEpoch, Transaction};

use crate::Failure;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Guess {
    #[default]
    Allowed,
    /// Statements have been described as of this epoch.
    Made(CatalogEpoch),
    /// The bet is lost, and is not made again in this transaction.
    Forbidden,
}

impl Guess {
    pub fn is_provisional(self) -> bool {
        matches!(self, Self::Made(_))
    }

    /// Holds the guess against the epoch of a timestamp that is taken after it was made.
    pub fn check(&mut self, epoch: Option<CatalogEpoch>) -> Result<(), Failure> {
        match *self {
            Self::Made(guessed) if Some(guessed) != epoch => Err(Failure::needs_snapshot()),
            _ => {
                *self = Self::Allowed;
                Ok(())
            }
        }
    }

    /// For a retry. If the transaction was blind, the snapshot that it now needs can check a new guess.
    pub fn rewind(&mut self, was_blind: bool) {
        if self.is_provisional() {
            *self = match was_blind {
                true => Self::Allowed,
                false => Self::Forbidden,
            };
        }
    }

    pub fn check_snapshot(&mut self, transaction: &Transaction) -> Result<(), Failure> {
        self.check(Some(transaction.catalog_epoch()))
    }
}
