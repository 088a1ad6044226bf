//! The stacks of fibers, and the bounds on what deep ones take.
//!
//! A routine that calls itself takes some 60 KiB of stack for each call, which no allocator sees, and
//! a suspended fiber keeps. So work that has gone deep takes turns, and only a few such stacks are
//! alive at once. A turn is a courtesy: nobody holds one, or waits for one, for long. Beneath that
//! lies the watch on the process's [`memory`](super::memory).

use std::cell::RefCell;
use std::time::Duration;

use corosensei::stack::DefaultStack;
use tokio::sync::SemaphorePermit;

use crate::{Host, LocalFuture};

/// Only the pages that are touched cost memory. It has room for a thousand calls of routines.
const STACK_BYTES: usize = 192 << 20;
/// What is kept free for recursion that never pauses, such as cloning or dropping a tree.
pub(super) const SPARE_BYTES: usize = 32 << 20;
/// A stack is deep once so much of it has been used.
pub(super) const DEEP_BYTES: usize = 1 << 20;
const MAX_IDLE_STACKS: usize = 4;
/// How many deep fibers of one thread may have a turn at once.
pub(crate) const DEEP_TURNS: usize = 2;
const MAX_SLICES_IN_A_TURN: u32 = 256;
const MAX_WAIT_IN_A_TURN: Duration = Duration::from_secs(1);
const MAX_WAIT_FOR_A_TURN: Duration = Duration::from_secs(30);

thread_local! {
    static IDLE: RefCell<Vec<Stack>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct Stack {
    pub pages: DefaultStack,
    /// Whether it has ever been deep. The pages that were touched then are still resident.
    pub is_large: bool,
}

impl Stack {
    /// `None` if the system will map no more.
    pub fn take() -> Option<Self> {
        IDLE.with_borrow_mut(Vec::pop).or_else(|| {
            let (pages, is_large) = (DefaultStack::new(STACK_BYTES).ok()?, false);
            Some(Self { pages, is_large })
        })
    }

    /// A thread keeps a few, of which one may be large.
    pub fn give_back(self) {
        let _thread_is_ending = IDLE.try_with(|idle| {
            let mut idle = idle.borrow_mut();
            let is_second_large = self.is_large && idle.iter().any(|it| it.is_large);
            if idle.len() < MAX_IDLE_STACKS && !is_second_large {
                idle.push(self);
            }
        });
    }
}

/// One piece of work's place among those that have gone deep.
#[derive(Default)]
pub(super) struct DeepTurn<'a> {
    permit: Option<SemaphorePermit<'a>>,
    slices: u32,
    /// It has held a turn, or waited for one, for too long, and now does without.
    is_exempt: bool,
}

impl<'a> DeepTurn<'a> {
    /// Called before each slice that is run on a deep stack.
    pub async fn take(&mut self, host: &'a Host) {
        if self.permit.is_none() && !self.is_exempt {
            let turn = host.timeout(MAX_WAIT_FOR_A_TURN, host.deep_turns().acquire());
            self.permit = turn.await.ok().and_then(Result::ok);
        }
        self.slices = self.slices.saturating_add(1);
        self.permit.take_if(|_| self.slices > MAX_SLICES_IN_A_TURN);
        self.is_exempt = self.permit.is_none();
    }

    /// Awaits what a suspended fiber waits for, and gives up the turn if that takes long.
    pub async fn hold_through(&mut self, host: &Host, mut wait: LocalFuture<'static, ()>) {
        if host.timeout(MAX_WAIT_IN_A_TURN, &mut wait).await.is_err() {
            self.give_up();
            wait.await;
        }
    }

    pub fn give_up(&mut self) {
        (self.permit, self.slices) = (None, 0);
    }
}
