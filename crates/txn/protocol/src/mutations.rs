//! How a change's [`Mutation`] travels, so that it is encoded once and decoded once.
//!
//! A statement's mutation is the same for every row and every run, and its tree costs a dozen
//! allocations to rebuild. So each thread remembers the bytes of the mutations that it has lately sent,
//! and the mutations of the bytes that it has lately received. The bytes are still sent each time:
//! they are cheap, and a message that names an earlier one could not be lost, relayed or repeated.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use base::effort::{self, Effort};
use base::{HashMap, codec};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use types::Mutation;

/// A mutation that takes more than this, in memory or encoded, is not remembered.
const MAX_BYTES: usize = 4 << 10;
/// Past this many, all are forgotten.
const MAX_REMEMBERED: usize = 256;

#[derive(Serialize, Deserialize)]
enum Form<Encoding, Tree> {
    Encoded(Encoding),
    Large(Tree),
}

/// A result, with the effort that making it took. That is spent at every use, so that nothing but
/// speed depends on what a thread remembers.
struct Made<T>(T, usize);

/// By address. The weak reference keeps that from being used again, and its mutation from changing.
type Sent = HashMap<usize, (Weak<Mutation>, Made<Bytes>)>;
type Received = HashMap<Box<[u8]>, Made<Arc<Mutation>>>;

thread_local! {
    static SENT: RefCell<Sent> = RefCell::default();
    static RECEIVED: RefCell<Received> = RefCell::default();
}

pub fn serialize<S: Serializer>(mutation: &Arc<Mutation>, to: S) -> Result<S::Ok, S::Error> {
    match encoding(mutation) {
        Some(bytes) => Form::Encoded(bytes),
        None => Form::Large(mutation),
    }
    .serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<Mutation>, D::Error> {
    match Form::deserialize(from)? {
        Form::Encoded(bytes) => decoded(bytes).map_err(de::Error::custom),
        Form::Large(mutation) => Ok(mutation),
    }
}

fn encoding(mutation: &Arc<Mutation>) -> Option<Bytes> {
    let address = Arc::as_ptr(mutation).addr();
    let known = SENT.with_borrow(|sent| Some(sent.get(&address)?.1.reuse()));
    if known.is_some() || mutation.size_bytes() > MAX_BYTES {
        return known;
    }
    let (effort, bytes) = (Effort::from_now(), Bytes::from(codec::encode(mutation)));
    let made = (
        Arc::downgrade(mutation),
        Made(bytes.clone(), effort.spent() as usize),
    );
    SENT.with_borrow_mut(|sent| with_room(sent).insert(address, made));
    Some(bytes)
}

fn decoded(bytes: &[u8]) -> Result<Arc<Mutation>, codec::Malformed> {
    if let Some(known) = RECEIVED.with_borrow(|received| received.get(bytes).map(Made::reuse)) {
        return Ok(known);
    }
    let (effort, mutation) = (
        Effort::from_now(),
        Arc::<Mutation>::new(codec::decode(bytes)?),
    );
    let made = Made(mutation.clone(), effort.spent() as usize);
    if bytes.len().max(mutation.size_bytes()) <= MAX_BYTES {
        RECEIVED.with_borrow_mut(|received| with_room(received).insert(bytes.into(), made));
    }
    Ok(mutation)
}

fn with_room<K, V>(map: &mut HashMap<K, V>) -> &mut HashMap<K, V> {
    if map.len() >= MAX_REMEMBERED {
        map.clear();
    }
    map
}

impl<T: Clone> Made<T> {
    fn reuse(&self) -> T {
        effort::spend(self.1);
        self.0.clone()
    }
}

#[cfg(test)]
mod tests {
    use types::{Action, Echo, Expr, Padding, Value};

    use super::*;
    use crate::Change;

    fn deletion(text: &str) -> Arc<Mutation> {
        Arc::new(Mutation {
            padding: Padding::default(),
            filter: Some(Expr::Constant(Value::from(text))),
            action: Action::Delete,
            echo: Echo::Nothing,
            reservable: Vec::new(),
        })
    }

    fn carry(mutation: &Arc<Mutation>) -> (Arc<Mutation>, u64) {
        let (effort, change) = (
            Effort::from_now(),
            Change::Mutate(mutation.clone(), [].into()),
        );
        let Ok(Change::Mutate(arrived, _)) = codec::decode(&codec::encode(&change)) else {
            panic!("it is a mutation");
        };
        assert_eq!(arrived, *mutation);
        (arrived, effort.spent())
    }

    #[test]
    fn a_small_mutation_is_decoded_once_and_charged_each_time() {
        for (length, is_shared) in [(10, true), (2 * MAX_BYTES, false)] {
            let mutation = deletion(&"x".repeat(length));
            let [(first, cost), (second, next_cost)] = [(); 2].map(|()| carry(&mutation));
            assert_eq!((Arc::ptr_eq(&first, &second), cost), (is_shared, next_cost));
        }
    }

    #[test]
    fn one_that_is_changed_or_takes_anothers_place_arrives_as_it_now_is() {
        for number in 0..3 * MAX_REMEMBERED {
            let mut mutation = deletion(&number.to_string());
            carry(&mutation);
            Arc::make_mut(&mut mutation).echo = Echo::Row;
            carry(&mutation);
        }
    }
}
