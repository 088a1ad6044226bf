//! Starting a detached process, and knowing it again later from a file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};

/// How long a process may take to end, or to run its program again.
pub const END_TIMEOUT: Duration = Duration::from_secs(30);
pub const POLL: Duration = Duration::from_millis(5);

/// Enough to tell one process from any other that has had, or will have, its pid.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    /// In clock ticks since the machine booted.
    started: u64,
    /// The folder that recorded it, so that a copy of a cluster does not claim the original's nodes.
    folder_inode: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    /// Its first thread has gone, and others may still hold its ports and locks. It is either dying or
    /// restarting, since an `exec` by another thread looks the same.
    Ending,
    Ended,
}

impl Process {
    /// Runs `command` in a session of its own with its output in `log`, and notes it in `record`.
    pub fn spawn(mut command: Command, log: File, record: &Path) -> io::Result<Self> {
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        detach(&mut command);
        let mut child = command.spawn()?;
        let noted = Self::note(child.id(), record);
        if noted.is_err() {
            child.kill()?;
        }
        // A caller that outlives the node must not collect zombies.
        thread::spawn(move || child.wait());
        noted
    }

    fn note(pid: u32, record: &Path) -> io::Result<Self> {
        let process = Self {
            pid,
            started: Stat::read(pid).ok_or(io::ErrorKind::Unsupported)?.started,
            folder_inode: folder_inode(record)?,
        };
        fs::write(record, serde_json::to_vec(&process)?)?;
        Ok(process)
    }

    pub fn recorded(record: &Path) -> Option<Self> {
        let process: Self = serde_json::from_slice(&fs::read(record).ok()?).ok()?;
        (process.folder_inode == folder_inode(record).ok()?).then_some(process)
    }

    pub fn state(self) -> State {
        match Stat::read(self.pid).filter(|stat| stat.started == self.started) {
            Some(stat) if !stat.is_zombie => State::Running,
            // A first thread that an `exec` has just replaced counts none.
            Some(stat) if stat.threads != 1 => State::Ending,
            _ => State::Ended,
        }
    }

    /// Waits to see whether a process that is [ending](State::Ending) restarts.
    pub fn is_running(self) -> bool {
        let deadline = Instant::now() + END_TIMEOUT;
        loop {
            match self.state() {
                State::Ending if Instant::now() < deadline => thread::sleep(POLL),
                state => return state == State::Running,
            }
        }
    }

    /// Does nothing if the process has ended.
    pub fn signal(self, signal: Signal) -> io::Result<()> {
        let pid = Pid::from_raw(self.pid as i32).filter(|_| self.state() != State::Ended);
        match pid.map(|pid| rustix::process::kill_process(pid, signal)) {
            Some(Err(error)) if error != rustix::io::Errno::SRCH => Err(error.into()),
            _ => Ok(()),
        }
    }
}

fn folder_inode(record: &Path) -> io::Result<u64> {
    Ok(fs::metadata(record.parent().unwrap_or(record))?.ino())
}

/// Cuts the child off from our terminal, and from any pipe whose reader waits for it to close.
#[expect(
    unsafe_code,
    reason = "the standard library cannot start a new session"
)]
fn detach(command: &mut Command) {
    // SAFETY: between fork and exec, this makes three system calls and touches no memory.
    unsafe {
        command.pre_exec(|| {
            rustix::process::setsid()?;
            // A write past a limit on files' sizes then fails, as on a full disk.
            libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
            // Kernels before 5.11 refuse this, and leave only what we inherited ourselves open.
            let close_on_exec = libc::CLOSE_RANGE_CLOEXEC;
            libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, close_on_exec);
            Ok(())
        });
    }
}

/// Some of `/proc/PID/stat`.
struct Stat {
    is_zombie: bool,
    threads: u64,
    started: u64,
}

impl Stat {
    fn read(pid: u32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The second field is the name, in brackets, and may hold anything.
        let fields: Vec<_> = text.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| fields.get(number - 3).copied();
        Some(Self {
            is_zombie: matches!(field(3)?, "Z" | "X"),
            threads: field(20)?.parse().ok()?,
            started: field(22)?.parse().ok()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its first thread ends, as in any `exec` by another. That one waits a moment, as a busy node does.
    const RESTARTS: &str = "
import ctypes, os, threading, time
def restart():
    while open('/proc/self/stat').read().rsplit(')')[-1].split()[0] != 'Z':
        time.sleep(0.01)
    time.sleep(0.3)
    os.execvp('sleep', ['sleep', '60'])
threading.Thread(target=restart).start()
ctypes.CDLL(None).pthread_exit(None)
";

    #[test]
    fn a_process_that_restarts_itself_is_never_taken_for_dead() {
        let mut python = Command::new("python3");
        let mut child = python.args(["-c", RESTARTS]).spawn().unwrap();
        let (pid, folder_inode) = (child.id(), 0);
        let process = Process {
            pid,
            started: Stat::read(pid).unwrap().started,
            folder_inode,
        };
        let name = || fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
        while process.is_running() && name() != "sleep\n" {
            thread::sleep(POLL);
        }
        let last_name = name();
        process.signal(Signal::KILL).unwrap();
        child.wait().unwrap();
        assert_eq!(last_name, "sleep\n");
        assert!(!process.is_running());
    }
}
