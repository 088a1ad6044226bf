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
        for line in self.start / LINE_BYTES..(self.start + self.bytes).div_ceil(LINE_BYTES) {
            prefetch_line(line * LINE_BYTES);
        }
    }
}

/// The scattered places in which one task keeps its state. A place that has moved is harmless.
#[derive(Default)]
pub struct Footprint {
    /// The first line of each place, and how many lines it has.
    places: smallvec::SmallVec<[usize; 32]>,
}

impl Footprint {
    /// A line's address leaves room in its low bits for a count of this many.
    const MAX_LINES: usize = LINE_BYTES - 1;

    pub fn clear(&mut self) {
        self.places.clear();
    }

    /// Covers the value itself, and nothing that it points to.
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        self.add_span(Span::of(value));
    }

    /// The same for what an `Rc` or an `Arc` holds, with the counts that lie just before that.
    pub fn add_shared<T: ?Sized>(&mut self, shared: &impl std::ops::Deref<Target = T>) {
        const COUNTS_BYTES: usize = 2 * size_of::<usize>();
        let Span { start, bytes } = Span::of::<T>(shared);
        self.add_span(Span {
            start: start.saturating_sub(COUNTS_BYTES),
            bytes: bytes + COUNTS_BYTES,
        });
    }

    /// Covers the `count` items from where `items` begin, though they may not be there yet.
    pub fn add_room<T>(&mut self, items: &[T], count: usize) {
        self.add_span(Span {
            start: items.as_ptr().addr(),
            bytes: count * size_of::<T>(),
        });
    }

    fn add_span(&mut self, Span { start, bytes }: Span) {
        if bytes > 0 && self.places.len() < self.places.inline_size() {
            let lines = (start + bytes).div_ceil(LINE_BYTES) - start / LINE_BYTES;
            (self.places).push(start / LINE_BYTES * LINE_BYTES + lines.min(Self::MAX_LINES));
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        for place in &self.places {
            let (first, lines) = (place / LINE_BYTES, place % LINE_BYTES);
            (first..first + lines).for_each(|line| prefetch_line(line * LINE_BYTES));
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
