//! The few controls of jemalloc that a node uses, and the counting of what it allocates.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CString, c_uint};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::{io, ptr, thread};

use base::effort::memory;

/// jemalloc serves buffers of this size and more from an arena of their own.
const LARGE_BYTES: usize = 8 << 20;
/// About how long a large buffer that has been freed stays mapped.
const KEEP_LARGE_FOR: Duration = Duration::from_secs(2);

/// Purges every arena: jemalloc calls that number `MALLCTL_ARENAS_ALL`.
const PURGE_ALL: &str = "arena.4096.purge";
/// Unless memory is tight, a process grows by this fraction of it between two purges.
const PURGES_IN_MEMORY: usize = 16;

/// An allocator that tells [`memory`] what each thread takes and frees.
pub struct Counted<A>(pub A);

// SAFETY: Every call is passed on unchanged, and the counting neither allocates nor panics.
#[expect(unsafe_code, reason = "an allocator's interface is unsafe")]
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counted<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        memory::note_allocated(layout.size());
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        memory::note_allocated(layout.size());
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        memory::note_freed(layout.size());
        unsafe { self.0.dealloc(pointer, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        memory::note_resized(layout.size(), bytes);
        unsafe { self.0.realloc(pointer, layout, bytes) }
    }
}

/// Has statements fail that would take the process far past `memory_bytes`. The global allocator
/// must be [`Counted`].
///
/// Each thread also keeps what it has freed for some seconds, and nothing counts that. It is given
/// back whenever the process holds more than `ample_bytes`, and has grown since that was last done.
pub fn limit_to(memory_bytes: usize, ample_bytes: usize) -> io::Result<()> {
    let statm = File::open("/proc/self/statm")?;
    let least_since_purge = AtomicUsize::new(0);
    let gauge = move |tight_bytes| {
        let held_bytes = || anonymous_bytes(&statm).unwrap_or(0);
        let bytes = held_bytes();
        let least_bytes = least_since_purge.fetch_min(bytes, Ordering::Relaxed);
        let slack_bytes = ample_bytes.max(least_bytes + memory_bytes / PURGES_IN_MEMORY);
        if bytes < slack_bytes.min(tight_bytes) {
            return bytes;
        }
        let _nothing_depends_on_it = control::<(), ()>(PURGE_ALL, None, None);
        let bytes = held_bytes();
        least_since_purge.store(bytes, Ordering::Relaxed);
        bytes
    };
    memory::limit_to(memory_bytes, Box::new(gauge));
    Ok(())
}

/// What is resident, less what the system can read again from files.
fn anonymous_bytes(statm: &File) -> Option<usize> {
    let mut text = [0; 128];
    let length = statm.read_at(&mut text, 0).ok()?;
    let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1);
    let mut next = || pages.next()?.parse::<usize>().ok();
    Some(next()?.checked_sub(next()?)? * rustix::param::page_size())
}

/// Lets large buffers be reused for a moment after they are freed.
///
/// By default they are unmapped at once. Each of the many copies of a wide row then faults in all
/// its pages, on the thread that serves Raft. A coordinator keeps the default, since it counts
/// what it holds against `--memory`.
pub fn reuse_large_buffers() -> io::Result<()> {
    let buffer = std::hint::black_box(Vec::<u8>::with_capacity(2 * LARGE_BYTES));
    let mut arena: c_uint = 0;
    control("arenas.lookup", Some(&mut arena), Some(buffer.as_ptr()))?;
    let setting = move |name: &str| format!("arena.{arena}.{name}");
    let keep_ms = KEEP_LARGE_FOR.as_millis() as isize;
    control::<(), _>(&setting("dirty_decay_ms"), None, Some(keep_ms))?;
    control::<(), _>(&setting("oversize_threshold"), None, Some(usize::MAX))?;
    // An arena that nobody uses would never look at the time.
    let decay = move || {
        while control::<(), ()>(&setting("decay"), None, None).is_ok() {
            thread::sleep(KEEP_LARGE_FOR);
        }
    };
    let thread = thread::Builder::new().name("decay".into());
    thread.spawn(decay).map(drop)
}

/// Gives the system back the memory that this thread has freed.
pub(crate) fn release_freed_memory() {
    let _nothing_depends_on_it = control::<(), ()>("thread.idle", None, None);
}

/// Calls the control `name`, which gives an `Old` and takes a `New`. Both must be plain data.
#[expect(unsafe_code, reason = "the allocator's controls are a C function")]
fn control<Old, New>(name: &str, old: Option<&mut Old>, mut new: Option<New>) -> io::Result<()> {
    let (name, mut old_bytes) = (CString::new(name)?, size_of::<Old>());
    let (old, old_bytes) = match old {
        Some(old) => (ptr::from_mut(old).cast(), &raw mut old_bytes),
        None => (ptr::null_mut(), ptr::null_mut()),
    };
    let (new, new_bytes) = match &mut new {
        Some(new) => (ptr::from_mut(new).cast(), size_of::<New>()),
        None => (ptr::null_mut(), 0),
    };
    // SAFETY: Each pointer is null or comes with the size of what it points to, which jemalloc checks.
    match unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), old, old_bytes, new, new_bytes) } {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}
