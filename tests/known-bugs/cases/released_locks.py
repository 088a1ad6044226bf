"""Once a client has been told that its transaction is over, nobody finds that transaction's rows locked."""

import os
import shlex
import shutil
import time

import psycopg
from rig import Cluster, case, expect


def far_and_near(db):
    """Sessions on a coordinator that is far from the leaders, and on one that is beside them."""
    if isinstance(db, Cluster):
        db.command("local", "stop")
        db.pids.clear()
        shutil.rmtree(db.folder)
        db.start("--data-nodes", 3, "--coordinators", 3, "--regions", "east,central,west", "--round-trips", "2,80,80")
        os.environ.update(word.split("=", 1) for word in shlex.split(db.command("local", "env").stdout) if "=" in word)
    return db.session(2), db.session(0)


def ask_after_the_end(db, beginnings, ends, questions):
    """The holder's last statement has been answered before each question is sent."""
    far, near = far_and_near(db)
    near("CREATE TABLE jobs (id int PRIMARY KEY, n int)", "INSERT INTO jobs VALUES (1, 0)")
    time.sleep(3)
    misses = []
    for begin, end, question in [(a, b, c) for a in beginnings for b in ends for c in questions] * 3:
        far(begin, "UPDATE jobs SET n = n + 1 WHERE id = 1")
        near("BEGIN ISOLATION LEVEL READ COMMITTED")
        far.error(end)
        try:
            if near(question) == []:
                misses.append((begin, end, "skipped"))
        except psycopg.Error as error:
            misses.append((begin, end, error.sqlstate))
        near("ROLLBACK")
        far("ROLLBACK")
    expect(not misses, f"{len(misses)} met a transaction that had ended: {set(misses)}")


@case("wrong")
def no_row_is_held_by_a_writer_whose_rollback_or_error_was_acknowledged(db):
    questions = [f"SELECT id FROM jobs WHERE id = 1 FOR UPDATE {it}" for it in ("SKIP LOCKED", "NOWAIT")]
    ask_after_the_end(db, ["BEGIN", "BEGIN; SAVEPOINT s"], ["ROLLBACK", "SELECT 1 / 0"], questions)


@case("promise")
def lock_table_nowait_is_not_refused_for_a_writer_whose_commit_was_acknowledged(db):
    beginnings = ["BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED", "BEGIN ISOLATION LEVEL SERIALIZABLE"]
    ask_after_the_end(db, beginnings, ["COMMIT"], ["LOCK jobs NOWAIT"])
