"""What large commits cost a shard's disk."""

import re
import subprocess
import time
from datetime import datetime

from rig import case, expect


@case("promise", control=False, seconds=240)
def a_follower_keeps_up_with_batches_into_a_large_table(db, key="uuid DEFAULT gen_random_uuid()"):
    """A commit of over about 1 MiB a shard is kept only as the span from its least key to its greatest, and Replica::read_spill
    (txn/shard/src/changes/read.rs) walks all of that span for it. With random keys, each such commit costs every feed and every following
    backup a walk of the whole table. So they fall ever further behind. With rising keys they keep up."""
    s, place = db.session(), db.folder.parent / "backup"
    s(f"CREATE TABLE t (id {key} PRIMARY KEY, body text)", *["INSERT INTO t (body) SELECT '' FROM generate_series(1, 1000000)"] * 8)
    follower = subprocess.Popen([db.binary, "backup", "--dir", db.folder, "--to", place, "--follow"], stdout=subprocess.PIPE, text=True)
    try:
        expect(any("following" in line for line in follower.stdout), "the follower ended")
        began = time.time()
        for batch in range(60):
            s("INSERT INTO t (body) SELECT repeat('x', 1000) FROM generate_series(1, 6000)")
            time.sleep(max(0, began + batch / 3 - time.time()))
        ended = time.time()
    finally:
        follower.kill()
    covered = re.search(r"covers .* to (\S+ \S{8})", db.command("backup", "--to", place, "--check").stdout)[1]
    behind = ended - datetime.fromisoformat(f"{covered}+00:00").timestamp()
    expect(behind < 5, f"after {ended - began:.0f} s of batches, the backup is {behind:.0f} s behind")
