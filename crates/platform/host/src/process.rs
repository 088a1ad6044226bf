//! What belongs to the process as a whole: its limits, and how it ends.

use std::backtrace::Backtrace;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, panic, thread};

use rustix::process::{self, Resource};
use tokio::signal::unix::{SignalKind, signal};

/// Makes a panic in any task or thread end the process, unless [`base::effort`] contains it.
pub fn halt_on_panic() {
    panic::set_hook(Box::new(|panic| {
        let reason = panic.payload_as_str().unwrap_or("no reason given");
        let place = panic.location().map(ToString::to_string);
        let report = format!(
            "internal error at {}: {reason}\nhint: this is a bug in Ledgerline; please report it",
            place.unwrap_or_default()
        );
        match base::effort::is_contained() {
            true => log_with_backtrace(report),
            false => halt(&report),
        }
    }));
}

/// Naming a backtrace's frames takes long, and holds a lock that capturing another needs. So it is
/// done on a thread of its own, and a panic that comes meanwhile is logged without one.
fn log_with_backtrace(report: String) {
    static IS_BUSY: AtomicBool = AtomicBool::new(false);
    if IS_BUSY.swap(true, Ordering::AcqRel) {
        return tracing::error!("a statement failed with an {report}");
    }
    let backtrace = Backtrace::force_capture();
    let logging = thread::Builder::new().spawn(move || {
        let backtrace = backtrace.to_string();
        tracing::error!("a statement failed with an {report}\n{backtrace}");
        IS_BUSY.store(false, Ordering::Release);
    });
    if logging.is_err() {
        IS_BUSY.store(false, Ordering::Release);
    }
}

/// Allows as many connections as the system will. If it refuses, the old limit stands.
/// Call it before any thread starts.
pub fn raise_open_file_limit() {
    let mut limit = process::getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = process::setrlimit(Resource::Nofile, limit) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
    crate::descriptors::preallocate_table();
}

/// Keeps every file that this process creates from other users.
pub fn keep_files_private() {
    process::umask(rustix::fs::Mode::from_raw_mode(0o077));
}

/// From now on SIGTERM does not end the process, but resolves the future.
pub fn catch_termination() -> io::Result<impl Future<Output = ()>> {
    let mut requests = signal(SignalKind::terminate())?;
    Ok(async move { requests.recv().await.unwrap_or_default() })
}

/// Ends the process in success, but otherwise as a crash would.
pub fn end() -> ! {
    exit(0)
}

static LOGS_LAST_WORDS: AtomicBool = AtomicBool::new(false);

/// Has [`halt`] say why in the log's own format, and not on a line that starts with `error:`.
pub fn log_last_words() {
    LOGS_LAST_WORDS.store(true, Ordering::Relaxed);
}

static WOULD_RESTARTING_HELP: OnceLock<fn() -> bool> = OnceLock::new();

/// Has [`halt`] restart the process instead, whenever `would_help` says so.
pub fn restart_rather_than_halt_if(would_help: fn() -> bool) {
    WOULD_RESTARTING_HELP.get_or_init(|| would_help);
}

static IS_RESTARTING: AtomicBool = AtomicBool::new(false);

/// Says why, and ends the process as a crash would.
pub fn halt(reason: &str) -> ! {
    // While one thread is in `execve`, Linux refuses the process new threads. Whatever fails meanwhile
    // is about to be swept away, and must not end the process first.
    while IS_RESTARTING.load(Ordering::SeqCst) {
        thread::park();
    }
    if WOULD_RESTARTING_HELP.get().is_some_and(|it| it()) {
        tracing::warn!(
            "restarting, since {}",
            reason.lines().next().unwrap_or_default()
        );
        restart()
    }
    end_saying(reason)
}

fn end_saying(reason: &str) -> ! {
    if LOGS_LAST_WORDS.load(Ordering::Relaxed) {
        tracing::error!("{reason}");
        exit(1)
    }
    // The disk may be full, and there is nowhere else to say so.
    let _ = io::stderr().write_all(format!("error: {reason}\n").as_bytes());
    exit(1)
}

/// Runs the same command line again under the same process id, so no supervisor sees an exit.
pub fn restart() -> ! {
    // The file may have been replaced by another version since. The kernel still has this one.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()));
    let mut words = env::args_os();
    if let Some(name) = words.next() {
        command.arg0(name);
    }
    IS_RESTARTING.store(true, Ordering::SeqCst);
    let error = command.args(words).exec();
    end_saying(&format!(
        "cannot restart: {error}\nhint: start this node again, as before"
    ))
}

#[expect(unsafe_code, reason = "the standard library has no `_exit`")]
fn exit(status: i32) -> ! {
    #[cfg(profile_generate)]
    {
        unsafe extern "C" {
            safe fn __llvm_profile_write_file() -> libc::c_int;
        }
        // An instrumented build would write its counts from a handler that `_exit` does not run.
        __llvm_profile_write_file();
    }
    // The standard `exit` would run the store's static destructors under its running threads.
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status) }
}

pub(crate) fn lower_thread_priority(niceness: i32) {
    // On Linux this affects the calling thread alone.
    if let Err(error) = process::nice(niceness) {
        tracing::debug!("cannot lower a thread's priority: {error}");
    }
}
