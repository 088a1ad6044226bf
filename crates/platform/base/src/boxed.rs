//! Boxes a large future without copying it.

use std::pin::Pin;

/// `Box::pin(future)` builds the future on the stack and then copies all of it, though little more than its
/// arguments has been written. With the box made first, the compiler writes just those, in place.
#[inline(always)]
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    let room = Box::new_uninit();
    Box::into_pin(Box::write(room, make()))
}
