"""A node that restarts itself comes back, whatever its other threads meet meanwhile."""

import contextlib
import ctypes
import fcntl
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from rig import case, expect
from steps import until

LIBC = ctypes.CDLL(None)
FIRST_MOUNTS = os.readlink("/proc/thread-self/ns/mnt")


@contextlib.contextmanager
def stopped_thread(pid, name):
    [thread] = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text() == name + "\n"]
    seize, interrupt, detach = 0x4206, 0x4207, 17
    expect(not LIBC.ptrace(seize, thread, 0, 0) and not LIBC.ptrace(interrupt, thread, 0, 0), "ptrace is not allowed")
    try:
        yield
    finally:
        LIBC.ptrace(detach, thread, 0, 0)


@contextlib.contextmanager
def slow_exec(db):
    """Meanwhile `execve` waits for its dynamic loader, as it would for a busy disk. This process must have its own mount namespace."""
    loader, copy = os.path.realpath("/lib64/ld-linux-x86-64.so.2"), db.folder.parent / "loader"
    bind, detach = 4096, 2
    expect(os.readlink("/proc/thread-self/ns/mnt") != FIRST_MOUNTS, "the mounts are shared")
    shutil.copy(loader, copy)
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open(copy) as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        expect(not LIBC.mount(bytes(copy), loader.encode(), None, bind, None), "no bind mount")
        try:
            yield
        finally:
            LIBC.umount2(loader.encode(), detach)


@case("crash", control=False, coordinators=1, alone=True)
def a_node_that_restarts_itself_while_it_flushes_does_not_halt(db):
    """While one thread is in `execve`, Linux refuses the process new threads. A flush of many new rows asks for some."""
    new_mounts, all_private = 0x20000, 0x44000
    expect(not LIBC.unshare(new_mounts) and not LIBC.mount(None, b"/", None, all_private, None), "no mount namespace")
    db.kill(*db.pids)
    db.start()
    db.session()("CREATE TABLE t (id int PRIMARY KEY, body text)")
    with contextlib.ExitStack() as flush:
        flush.enter_context(stopped_thread(db.pids["data-1"], "flush"))
        db.session()("INSERT INTO t SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 20000) n")
        time.sleep(8)
        db.kill("oracle-1", "oracle-2")
        time.sleep(2)
        words = [db.binary, "recover", "--yes", "--dir", db.folder]
        recovery = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(0.1)
        with slow_exec(db):
            until(lambda: "restarting" in db.log("data-1"), 30, pause=0.2)
            time.sleep(0.3)
            flush.close()
            time.sleep(2)
    with contextlib.suppress(subprocess.TimeoutExpired):
        recovery.wait(10)
    recovery.kill()
    expect("restarting" in db.log("data-1") and not db.died(), f"the node did not restart: {db.log('data-1')[-200:]}")
