"""What a continuous backup leaves behind in its cluster."""

import subprocess
import time

from rig import case, expect
from steps import must, status


@case("promise", control=False)
def a_released_backup_leaves_nothing_behind_though_two_followers_began_it(db):
    """One of them exits, as the manual says. The other is stopped, and its backup released."""
    db.session()("CREATE TABLE notes (id int PRIMARY KEY, body text)", "INSERT INTO notes SELECT n, md5(n::text) FROM generate_series(1, 50000) n")
    words = [db.binary, "backup", "--dir", db.folder, "--to", db.folder / "backup", "--follow"]
    followers = [subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for _ in range(2)]
    try:
        for follower in followers:
            follower.stdout.readline()
    finally:
        for follower in followers:
            follower.kill()
            follower.wait()
    must(db.command("backup", "--to", db.folder / "backup", "--release"))
    time.sleep(8)
    kept = status(db)["lags"]["continuous_backup_lag_seconds"]
    expect(not kept, f"the only backup is released, and the cluster still keeps history for {kept}")
