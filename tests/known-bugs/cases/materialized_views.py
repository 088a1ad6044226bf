"""Materialized views beside change feeds, backups, dumps and a coordinator that dies."""

from typing import Any

from feeds import expect_alike, subscribed
from rig import case, expect
from steps import another_cluster, must, sql
from upgraded_expressions import reload

TABLES = """
    CREATE TABLE entries (id int PRIMARY KEY, account int, amount int) PARTITION BY HASH (id);
    CREATE TABLE entries_0 PARTITION OF entries FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE entries_1 PARTITION OF entries FOR VALUES WITH (MODULUS 2, REMAINDER 1)"""
VIEWS = """
    CREATE MATERIALIZED VIEW balances (account, balance) AS SELECT account, sum(amount) FROM entries GROUP BY 1;
    CREATE UNIQUE INDEX ON balances (account);
    CREATE VIEW plain AS TABLE balances;
    CREATE MATERIALIZED VIEW a_total AS SELECT sum(balance) FROM plain;
    CREATE MATERIALIZED VIEW empty AS TABLE balances WITH NO DATA"""
ROWS = "INSERT INTO entries SELECT n, n % 2, n FROM generate_series({}, {}) n".format
REFRESHES = ["REFRESH MATERIALIZED VIEW CONCURRENTLY balances", "REFRESH MATERIALIZED VIEW a_total"]
LOOK = "SELECT account, balance::int, sum::int FROM balances, a_total ORDER BY 1"


@case("lost", control=False)
def a_feed_leaves_views_out_and_a_dump_and_a_backup_keep_them(db: Any) -> None:
    """The subscriber has no such views, and would stop at a row of one. A dump refreshes them, and a backup has their rows."""
    with subscribed(db, TABLES, ROWS(1, 2)) as (source, subscriber):
        source(VIEWS, ROWS(3, 4), *REFRESHES, ROWS(5, 5))
        expect_alike(source, subscriber, "TABLE entries ORDER BY id")
    source("DROP PUBLICATION books")
    must(db.command("backup", "--to", db.folder.parent / "backup"))
    loaded = reload(db, source.connection.info.dbname)
    found = loaded(LOOK), loaded.error("TABLE empty")
    expect(found == ([(0, 6, 15), (1, 9, 15)], "55000"), f"the dump gives {found}")
    with another_cluster(db) as copy:
        must(copy.command("restore", "--from", db.folder.parent / "backup"))
        restored = sql(copy, LOOK), sql(copy, *REFRESHES, LOOK)
        expect(restored == ([(0, 6, 10), (1, 4, 10)], found[0]), f"the backup gives {restored}")


@case("lost", control=False)
def a_refresh_whose_coordinator_dies_leaves_the_old_rows_and_no_lock(db: Any) -> None:
    db.session()(TABLES, ROWS(1, 4), VIEWS, ROWS(5, 5))
    doomed = db.session()
    doomed("BEGIN", *REFRESHES)
    db.kill("coordinator-1")
    survivor = db.session(1)
    found = survivor(LOOK), survivor(*REFRESHES, LOOK)
    expect(found == ([(0, 6, 10), (1, 4, 10)], [(0, 6, 15), (1, 9, 15)]), found)
