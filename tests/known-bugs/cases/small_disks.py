"""Data nodes whose disks are small file systems of their own."""

import shutil
import subprocess
import tempfile
import time

from rig import case, expect


def move_to_small_disks(db):
    """Gives each data node a tmpfs of 1 GiB, which ends with the case's namespace. Returns their folders."""
    folders = [db.folder / node["name"] for node in db.nodes("data")]
    db.command("local", "stop").check_returncode()
    db.pids.clear()
    for folder in folders:
        disk = tempfile.mkdtemp()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "disk", disk], check=True)
        subprocess.run(["cp", "-a", f"{folder}/.", disk], check=True)
        shutil.rmtree(folder)
        folder.symlink_to(disk)
    db.start().check_returncode()
    return folders


@case("promise", control=False, coordinators=1)
def a_large_lock_works_in_the_last_of_the_reserve(db):
    folders, session = move_to_small_disks(db), db.session()
    session("CREATE TABLE t (a int, b int, PRIMARY KEY (a, b))", "INSERT INTO t SELECT 1, generate_series(1, 80000)")
    for folder in folders:
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(folder).free - (80 << 20)), folder / "other-files"], check=True)
    while session.error("BEGIN", "DELETE FROM t WHERE a = 1 AND b = 1", "ROLLBACK") != "53100":
        session("ROLLBACK")
        time.sleep(0.1)
    session("ROLLBACK")
    lock = "SELECT count(*) FROM (SELECT FROM t WHERE b <= {} FOR UPDATE) locked".format
    session("BEGIN ISOLATION LEVEL READ COMMITTED", lock(10), lock(30000), "COMMIT")
    error = session.error(lock(80000))
    expect(not error, f"a lock of 80,000 rows got {error}")
