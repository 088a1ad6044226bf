//! Where a sequence keeps its position.

use catalog::Sequence;
use coordinator::Counter;
use types::{Value, key};

/// The counter, at some shard, from which `sequence` gives its numbers.
pub fn counter(sequence: &Sequence) -> Counter {
    Counter {
        // By its OID, so that sequences are spread over the shards.
        key: key::encode(sequence.id, [&Value::Integer(sequence.oid.0.into())]),
        progression: sequence.progression(),
    }
}
