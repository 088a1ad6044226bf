//! Asks the processor for memory that will soon be used.
//!
//! What a transaction left behind a few milliseconds ago is no longer in the core's cache, and each
//! line costs about 150 ns. Code that meets such lines one by one waits for each. Lines that are asked
//! for here arrive together. This changes nothing but speed.

const LINE_BYTES: usize = 64;
/// Asking for more at once would only push out what was asked for first.
const MAX_BYTES: usize = 4 << 10;

/// Where a value lies. It borrows nothing, and is harmless once the value has gone.
#[derive(Clone, Copy)]
pub struct Span {
    start: usize,
    bytes: usize,
}

impl Span {
    #[inline]
    pub fn of<T: ?Sized>(value: &T) -> Self {
        Self {
            start: std::ptr::from_ref(value).addr(),
            bytes: size_of_val(value).min(MAX_BYTES),
        }
    }

    #[inline]
    pub fn prefetch(self) {
        if crate::knob!("PF", 1) == 0 { return; }
        for line in self.start / LINE_BYTES..(self.start + self.bytes).div_ceil(LINE_BYTES) {
            prefetch_line(line * LINE_BYTES);
        }
    }
}

/// Covers the value itself, and nothing that it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    Span::of(value).prefetch();
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[expect(unsafe_code, reason = "the instruction has no safe form")]
fn prefetch_line(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every such processor has the instruction, which reads nothing and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: usize) {}
