//! Makes two streams of one, each of which gives the rows that it had yet to give.
//!
//! A retry undoes what a cursor's query did for the failed run, so the next run must do that again. It
//! reads a fork. Operators that take a row at a time are copied, and so have their effects again. Any other
//! is shared through a [`Tee`], which keeps its rows for whichever stream is behind.
//!
//! ```text
//! Project(charge(id)) - Lock - Tee -+- Sort - Read
//! Project(charge(id)) - Lock - Tee -+
//! ```

use coordinator::Transaction;
use std::collections::VecDeque;
use std::rc::Rc;

use async_trait::async_trait;
use resources::Share;
use tokio::sync::Mutex;
use types::row::held_bytes;

use super::{Pulled, Source, State, Stream};
use crate::execute::read_committed::locks_when_opened;
use crate::execute::{Context, Row};

/// What a tee's stream has not yet given is copied at each fork, so it is given few rows at a time.
const MAX_PULLED_ROWS: usize = 32;

#[derive(Clone)]
struct Tee {
    shared: Rc<Mutex<Shared>>,
    /// How many rows it has given.
    position: usize,
}

struct Shared {
    input: Stream,
    /// The input's rows so far, but for the first `dropped`.
    rows: VecDeque<Row>,
    dropped: usize,
    bytes: usize,
    share: Share,
}

impl Stream {
    pub fn is_unopened(&self) -> bool {
        matches!(self.state, State::Unopened(_))
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state, State::Ended)
    }

    pub fn has_effects(&self) -> bool {
        self.node.has_effects
    }

    pub fn fork(&mut self) -> Self {
        let state = match &mut self.state {
            State::Unopened(parameters) => State::Unopened(parameters.clone()),
            State::Running(source) => match source.fork() {
                Some(copy) => State::Running(copy),
                None => return self.tee(),
            },
            State::Ended => State::Ended,
        };
        Self {
            state,
            bound: self.bound,
            ..Self::of_rows(&self.node, self.surplus.clone())
        }
    }

    /// A fork that evaluates nothing a second time.
    pub fn tee(&mut self) -> Self {
        if !matches!(&self.state, State::Running(it) if it.is_tee()) {
            let shared = Shared {
                input: std::mem::replace(self, Self::of_rows(&self.node, VecDeque::new())),
                rows: VecDeque::new(),
                dropped: 0,
                bytes: 0,
                share: Share::default(),
            };
            let shared = Rc::new(shared.into());
            self.state = State::Running(Box::new(Tee {
                shared,
                position: 0,
            }));
        }
        self.fork()
    }
}

impl Shared {
    async fn read(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let effects = &cx.session_state.effects;
        let (start, write_requests) = (
            effects.mark(),
            cx.txn().await.as_live().map(Transaction::write_requests),
        );
        let rows = self.input.take(cx, wanted).await?;
        let txn = cx.txn().await;
        let has_only_read = effects.allow_statement_repeat(&start)
            && (txn.as_live().map(Transaction::write_requests) == write_requests
                || locks_when_opened(&cx.run.plan_context, *txn));
        (cx.run.kept.has_lasting_read).update(|it| it || !has_only_read);
        Ok(rows)
    }
}

#[async_trait(?Send)]
impl Source for Tee {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let (shared, wanted) = (&mut *self.shared.lock().await, wanted.min(MAX_PULLED_ROWS));
        if Rc::strong_count(&self.shared) == 1 {
            let passed = shared.rows.drain(..self.position - shared.dropped);
            shared.bytes -= passed.map(|it| held_bytes(&it)).sum::<usize>();
            shared.dropped = self.position;
        }
        let place = self.position - shared.dropped;
        if place == shared.rows.len() {
            let Some(more) = shared.read(cx, wanted).await? else {
                return Ok(None);
            };
            shared.bytes += more.iter().map(|it| held_bytes(it)).sum::<usize>();
            shared.rows.extend(more);
        }
        cx.hold(&mut shared.share, shared.bytes)?;
        let rows = Vec::from_iter(shared.rows.range(place..).take(wanted).cloned());
        self.position += rows.len();
        Ok(Some(rows))
    }

    fn fork(&mut self) -> Option<Box<dyn Source>> {
        Some(Box::new(self.clone()))
    }

    fn is_tee(&self) -> bool {
        true
    }
}
