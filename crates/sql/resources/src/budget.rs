//! Bounds the rows that one statement holds in memory.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use types::{SqlError, SqlState};

use crate::Charge;
use crate::spill::Resources;

/// So little is not counted, and so is never refused for the sake of others.
const SMALL_BYTES: usize = 64 << 10;

/// How many bytes one statement's [`Share`]s hold together. It allocates nothing until one is counted.
#[derive(Default)]
pub struct HeldBytes(OnceCell<Rc<Cell<usize>>>);

impl HeldBytes {
    pub fn get(&self) -> usize {
        self.0.get().map_or(0, |it| it.get())
    }
}

/// What one statement may hold in memory, and where the rest of its rows can go.
#[derive(Clone, Copy)]
pub struct Budget<'a> {
    pub resources: &'a Resources,
    pub held: &'a HeldBytes,
}

impl Budget<'_> {
    /// Makes `share` as large as `bytes`, or fails with 53200. It is whoever grows past a limit that fails.
    pub fn hold(self, share: &mut Share, bytes: usize) -> Result<(), SqlError> {
        let (memory, max_bytes) = (&self.resources.memory, self.resources.max_held_bytes);
        if bytes <= SMALL_BYTES.min(max_bytes) {
            *share = Share::default();
            return Ok(());
        }
        let has_grown = bytes > share.bytes();
        let statement = self.held.0.get_or_init(Rc::default);
        share.in_statement = Gauge::new(statement, bytes);
        (share.charge.get_or_insert_with(|| memory.charge())).set(bytes);
        if !has_grown {
            return Ok(());
        }
        if statement.get() <= max_bytes {
            return memory.check(0, statement.get());
        }
        Err(too_much(max_bytes))
    }
}

/// One operator's share of the coordinator's memory, which it gives back when dropped.
#[derive(Default)]
pub struct Share {
    charge: Option<Charge>,
    in_statement: Gauge,
}

impl Share {
    pub fn bytes(&self) -> usize {
        self.charge.as_ref().map_or(0, Charge::bytes)
    }
}

pub(crate) fn too_much(max_bytes: usize) -> SqlError {
    let detail = format!("A statement may hold {max_bytes} bytes of rows that cannot go to disk.");
    SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail(detail)
        .with_hint("Narrow it with WHERE or LIMIT, or give the coordinator more --memory.")
}

/// Adds to a total for as long as it lives.
#[derive(Default)]
pub struct Gauge(Option<(Rc<Cell<usize>>, usize)>);

impl Gauge {
    pub fn new(total: &Rc<Cell<usize>>, bytes: usize) -> Self {
        total.update(|total| total + bytes);
        Self(Some((total.clone(), bytes)))
    }
}

impl Drop for Gauge {
    fn drop(&mut self) {
        if let Some((total, bytes)) = &self.0 {
            total.update(|total| total - bytes);
        }
    }
}
