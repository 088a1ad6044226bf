"""What a local cluster's processes have used so far, as Linux counts it."""

import contextlib
import os
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

DISK = "disk bytes"


def nodes_in(folder: str) -> Iterator[tuple[str, Path]]:
    """The role and the /proc entry of each node whose own folder is under this one."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            command = (process / "cmdline").read_text(errors="replace")
            if role := re.search(rf"{re.escape(folder)}/(oracle|data|coordinator)", command):
                yield role[1], process


def written_bytes(process: Path) -> int:
    counts = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
    return int(counts["write_bytes"])


def so_far(folder: str) -> Counter[str]:
    """Microseconds of CPU for each kind of thread, and the bytes written to disk."""
    used: Counter[str] = Counter()
    for role, process in nodes_in(folder):
        used[DISK] += written_bytes(process)
        for thread in process.glob("task/*/stat"):
            with contextlib.suppress(OSError):
                name, fields = thread.read_text().partition("(")[2].rsplit(")", 1)
                ticks = sum(map(int, fields.split()[11:13]))
                used[f"{role} {name.rstrip('0123456789- ')}"] += ticks * 1_000_000 // os.sysconf("SC_CLK_TCK")
    return used
