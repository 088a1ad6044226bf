//! Feeds hostile bytes to every decoder of bytes that come from outside a process.
//!
//! `./dev fuzz` searches for bad inputs with libFuzzer, and keeps those that reach new code in
//! `corpus/`. The tests replay them. A [`Target`] fails if it panics, even where a boundary of
//! effort would have contained that, or if it holds memory out of proportion to its input.
//!
//! A decoder that is private has its entry point beside it, named `fuzz`. No other crate uses this
//! one, and it knows nothing of disks or sockets.

pub mod corpus;
mod values;

use std::cell::Cell;
use std::panic;
use std::sync::Once;

use base::effort::{self, MODERATE_BUDGET};

/// What a target may hold for each byte of its input. One byte may stand for a whole value or node.
const MEMORY_FOR_A_BYTE: u64 = 1024;

thread_local! {
    static LAST_PANIC: Cell<Option<String>> = const { Cell::new(None) };
}

pub struct Target {
    /// Also that of its corpus and of its dictionary.
    pub name: &'static str,
    decode: fn(&[u8]),
    /// What it may hold whatever its input.
    base_memory_bytes: u64,
}

pub const TARGETS: &[Target] = &[
    // A short statement may expand views, or take the columns of the system's tables.
    Target::new("sql", engine::fuzz::script).holding(16 << 20),
    Target::new("startup", pgwire::fuzz::startup),
    Target::new("replication", pgwire::fuzz::replication),
    Target::new("scram", pgwire::fuzz::scram),
    Target::new("requests", pgwire::fuzz::requests),
    Target::new("copy", pgwire::fuzz::copy),
    // `1e131071` is a numeric of that many digits.
    Target::new("text_parameter", values::text_parameter).holding(16 << 20),
    Target::new("binary_parameter", values::binary_parameter).holding(16 << 20),
    Target::new("row", values::row_and_key).holding(16 << 20),
    // A short program may rightly make a long value, for which it pays in effort.
    Target::new("program", values::program).holding(4 * MODERATE_BUDGET),
    // Serde reserves up to a megabyte on the word of a list's length, at each level of nesting.
    Target::new("node_frame", node::fuzz::frame).holding(4 << 20),
    Target::new("node_body", node::fuzz::body).holding(4 << 20),
    Target::new("log_entry", node::fuzz::log_entry).holding(4 << 20),
    Target::new("backup", backup::fuzz::file).holding(16 << 20),
    Target::new("enrolment", tls::fuzz::enrolment).holding(2 << 20),
    Target::new("token", tls::fuzz::token).holding(2 << 20),
];

impl Target {
    pub const fn new(name: &'static str, decode: fn(&[u8])) -> Self {
        Self {
            name,
            decode,
            base_memory_bytes: 64 << 10,
        }
    }

    const fn holding(self, base_memory_bytes: u64) -> Self {
        Self {
            base_memory_bytes,
            ..self
        }
    }

    pub fn named(name: &str) -> Option<&'static Self> {
        TARGETS.iter().find(|target| target.name == name)
    }

    /// Decodes `input`, and says what went wrong, if anything did.
    ///
    /// Work that counts its effort is cut short, as a statement's can be. So an input that takes
    /// long has found work that does not.
    pub fn run(&self, input: &[u8]) -> Result<(), String> {
        note_panics();
        let memory = allocation_counter::measure(|| {
            drop(effort::within(MODERATE_BUDGET, || (self.decode)(input)));
        });
        let allowed_bytes = self.base_memory_bytes + MEMORY_FOR_A_BYTE * input.len() as u64;
        match LAST_PANIC.take() {
            Some(panic) => Err(panic),
            None if memory.bytes_max > allowed_bytes => {
                Err(format!("it held {} bytes", memory.bytes_max))
            }
            None => Ok(()),
        }
    }
}

/// Has every later panic that a boundary catches noted in [`LAST_PANIC`].
fn note_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let earlier = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if effort::is_contained() {
                LAST_PANIC.set(Some(panic.to_string()));
            }
            earlier(panic);
        }));
    });
}
