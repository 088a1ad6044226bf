//! A `RefCell` for what several tasks use, under which no statement is ever suspended.
//!
//! A statement can [pause](super::pause) deep inside a plain function, where neither the compiler nor
//! a lint sees it. If it did so under a borrow, the next task to want that cell would panic. So these
//! cells count their thread's borrows, and while there is one, a pause does nothing and a costly call
//! is made in place. That holds up the thread, so long work still belongs outside the borrow.

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::ops::{Deref, DerefMut};

thread_local! {
    static BORROWS: Cell<usize> = const { Cell::new(0) };
}

#[inline]
pub(super) fn is_any_borrowed() -> bool {
    BORROWS.get() > 0
}

#[derive(Debug, Default)]
pub struct SharedCell<T>(RefCell<T>);

/// A borrow of a [`SharedCell`].
pub struct Borrowed<Guard>(Guard);

impl<T> SharedCell<T> {
    pub const fn new(value: T) -> Self {
        Self(RefCell::new(value))
    }

    #[inline]
    #[track_caller]
    pub fn borrow(&self) -> Borrowed<Ref<'_, T>> {
        Borrowed::new(self.0.borrow())
    }

    #[inline]
    #[track_caller]
    pub fn borrow_mut(&self) -> Borrowed<RefMut<'_, T>> {
        Borrowed::new(self.0.borrow_mut())
    }

    #[track_caller]
    pub fn replace(&self, value: T) -> T {
        self.0.replace(value)
    }

    #[track_caller]
    pub fn take(&self) -> T
    where
        T: Default,
    {
        self.0.take()
    }
}

impl<T> From<T> for SharedCell<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}

impl<Guard> Borrowed<Guard> {
    #[inline]
    fn new(guard: Guard) -> Self {
        BORROWS.set(BORROWS.get() + 1);
        Self(guard)
    }
}

impl<Guard> Drop for Borrowed<Guard> {
    #[inline]
    fn drop(&mut self) {
        BORROWS.set(BORROWS.get() - 1);
    }
}

impl<Guard: Deref> Deref for Borrowed<Guard> {
    type Target = Guard::Target;

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<Guard: DerefMut> DerefMut for Borrowed<Guard> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
