"""A sequence that a restore leaves behind its rows: journal/backup.md."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from rig import Cluster, case, expect, ledgerline


@contextlib.contextmanager
def following(db: Cluster, backup: Path) -> Iterator[None]:
    command = [db.binary, "backup", "--to", backup, "--follow", "--dir", db.folder]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        try:
            if not any("following" in line for line in follower.stdout):
                raise RuntimeError("the follower ended")
            yield
        finally:
            follower.kill()


@case("wrong", control=False)
def a_restore_to_just_before_a_setval_backwards_repeats_no_number(db: Cluster) -> None:
    """The follower sees the sequence at 10 and then at 50, which looks like a step forwards."""
    session, backup = db.session(), db.folder.parent / "backup"
    session("CREATE TABLE t (id serial PRIMARY KEY)", "INSERT INTO t SELECT FROM generate_series(1, 10)")
    with following(db, backup):
        pass
    [(moment,)] = session("INSERT INTO t SELECT FROM generate_series(11, 100)", "SELECT ledgerline.now()")
    session("DELETE FROM t WHERE id > 50", "SELECT setval('t_id_seq', 50)")
    with following(db, backup), ledgerline(db.binary, port=5533) as restored:
        restored.command("restore", "--from", backup, "--as-of", moment).check_returncode()
        [(last, drawn)] = restored.session()("SELECT max(id), nextval('t_id_seq') FROM t")
    expect(drawn > last, f"the rows go up to {last}, and the sequence gave {drawn}")
