"""Several faults at once, which no node can tell from a safe case. journal/bugs/ax-losses-that-no-node-can-see.md."""

import json
import shutil
import subprocess
import time

from rig import case, expect

ORACLES = ["oracle-1", "oracle-2", "oracle-3"]


def until_it_works(db, statement, coordinator=0, seconds=10):
    """The statement's rows, or None if it has none or was refused throughout."""
    deadline = time.time() + seconds
    while time.time() < deadline:
        session = db.session(coordinator)
        if not session.error("SET statement_timeout = '2s'", "SELECT count(*) FROM t"):
            return session(statement)
        time.sleep(0.2)


def fill(db):
    db.session()("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT g, 1 FROM generate_series(1, 20) g")
    time.sleep(1)


def commit_without_the_third(db):
    db.kill("data-3")
    until_it_works(db, "UPDATE t SET n = n + 1")


def copy_folders(db, *names):
    with db.frozen(*names):
        for name in names:
            shutil.copytree(db.folder / name, db.folder.parent / f"old-{name}")


def put_back(db, *names):
    for name in names:
        db.wipe(name)
        shutil.move(db.folder.parent / f"old-{name}", db.folder / name)


def commit_unknown_to_the_oracles(db):
    """Ends with every node down. The oracles' notes lack the last second's commits. To be sure of such a
    commit whatever the timing, their folders are put back as they were just before it."""
    copy_folders(db, *ORACLES)
    commit_without_the_third(db)
    db.kill("data-1", "data-2", *ORACLES, "coordinator-1", "coordinator-2")
    put_back(db, *ORACLES)


def expect_no_old_rows(db, coordinator=0):
    rows = until_it_works(db, "SELECT sum(n) FROM t", coordinator)
    expect(rows in (None, [(40,)]), f"the sum is {rows}, and 40 was acknowledged")


@case("lost", control=False)
def two_wiped_disks_do_not_refill_from_a_third_that_is_behind(db):
    """They wait only if the oracles have noted that the shard had got further."""
    fill(db)
    commit_unknown_to_the_oracles(db)
    db.wipe("data-1")
    db.wipe("data-2")
    db.start()
    expect_no_old_rows(db)


@case("lost", control=False)
def two_oracles_on_old_disks_do_not_go_on_without_a_split(db):
    """They wait only if a node that has heard of it, and has not restarted since, reaches them as they start."""
    fill(db)
    copy_folders(db, "oracle-1", "oracle-2")
    db.kill("oracle-3")
    while db.command("split", "0").returncode:
        time.sleep(0.2)
    shards = until_it_works(db, "SELECT count(*) FROM ledgerline.shards")
    db.kill("oracle-1", "oracle-2", "data-1", "data-2", "data-3", "coordinator-1", "coordinator-2")
    put_back(db, "oracle-1", "oracle-2")
    for name in ORACLES:
        db.restart(name)
    time.sleep(5)
    status = json.loads(db.command("status", "--json").stdout)
    left = len(status["shards"])
    expect(not status["map"]["leader"] or [(left,)] == shards, f"the map has a leader and {left} shards, of {shards}")


@case("lost", control=False)
def recover_loses_no_commit(db):
    """The last copy does not have it."""
    fill(db)
    commit_without_the_third(db)
    db.kill("data-1", "data-2")
    db.restart("data-3")
    db.command("recover", "--yes")
    expect_no_old_rows(db)


@case("lost", control=False)
def vouch_refuses_an_old_disk(db):
    """It does so only if the oracles have noted that the shard had got further."""
    fill(db)
    copy_folders(db, "data-2")
    commit_unknown_to_the_oracles(db)
    put_back(db, "data-2")
    for name in [*ORACLES, "data-2", "data-3", "coordinator-1"]:
        db.restart(name)
    db.command("vouch", "--all")
    expect_no_old_rows(db)


@case("wrong", control=False)
def nodes_that_recover_gave_up_give_no_old_rows(db):
    """Their coordinator reaches no node that knows."""
    fill(db)
    lost = ["oracle-1", "oracle-2", "data-1", "data-2", "coordinator-2"]
    ports = ", ".join(str(port) for node in db.nodes() if node["name"] in lost for port in node["ports"])
    cut = f"table inet cut {{ chain in {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; }}; }}"
    with db.frozen(*lost):
        subprocess.run(["nft", cut], check=True)
        time.sleep(2)
        db.command("recover", "--yes")
        until_it_works(db, "UPDATE t SET n = n + 1")
        expect(until_it_works(db, "SELECT sum(n) FROM t") == [(40,)], "the setting up failed")
        db.kill("oracle-3", "data-3", "coordinator-1")
        subprocess.run(["nft", "delete table inet cut"], check=True)
    expect_no_old_rows(db, coordinator=1)


@case("lost", control=False)
def vouch_refuses_a_log_that_lost_its_last_synced_writes(db):
    """The power cut takes the latest of the note in SYNCED, and the damage takes the writes that it told of.
    journal/bugs/ax-damage-that-looks-torn.md."""
    fill(db)
    log, before = db.folder / "data-2" / "log", db.folder.parent / "log"
    with db.frozen("data-2"):
        shutil.copytree(log, before)
    commit_unknown_to_the_oracles(db)
    shutil.rmtree(log)
    shutil.move(before, log)
    for name in [*ORACLES, "data-2", "data-3", "coordinator-1"]:
        db.restart(name)
    db.command("vouch", "--all")
    expect_no_old_rows(db)


def recover_from_the_third(db):
    db.kill("data-1", "data-2")
    db.restart("data-3")
    db.command("recover", "--yes")


@case("wrong", control=False)
def a_sequence_repeats_no_number_after_recover(db):
    """Promise 37. The last copy has missed more than an eighth of them. journal/bugs/ax-sequence-that-outran-its-leap.md."""
    db.session()("CREATE SEQUENCE s AS smallint", "SELECT nextval('s')")
    fill(db)
    commit_without_the_third(db)
    [(last,)] = db.session()("SELECT max(nextval('s')) FROM generate_series(1, 10000)")
    recover_from_the_third(db)
    [(drawn,)] = until_it_works(db, "SELECT nextval('s')")
    expect(drawn > last, f"it gave {drawn} after {last}")


@case("promise", control=False)
def a_sequence_skips_few_numbers_after_recover_from_a_copy_that_kept_up(db):
    """Promises 38 and 69. journal/bugs/ax-what-a-needless-leap-costs.md."""
    db.session()("CREATE SEQUENCE s", "SELECT nextval('s')")
    fill(db)
    time.sleep(2)
    recover_from_the_third(db)
    [(drawn,)] = until_it_works(db, "SELECT nextval('s')")
    expect(drawn <= 1 + 1025, f"it gave {drawn} after 1")
