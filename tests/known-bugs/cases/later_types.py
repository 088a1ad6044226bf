"""Values of the types that came with cluster version 8, and definitions that use them, survive every way of being copied."""

from typing import Any

from feeds import expect_alike, subscribed
from rig import case, expect
from steps import another_cluster, must, sql
from upgraded_bodies import finalize, open_old
from upgraded_expressions import reload

SCHEMA = """
    CREATE TABLE notes (id int, doc jsonb CHECK (doc @? '$.amount ? (@ > 0)'), path jsonpath DEFAULT '$.amount * 2',
        found jsonb GENERATED ALWAYS AS (jsonb_path_query_first(doc, path)) STORED, query tsquery DEFAULT 'invoic:* & !late',
        words tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', doc), 'A')) STORED, PRIMARY KEY (id)) PARTITION BY HASH (id);
    CREATE TABLE notes_0 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE notes_1 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE INDEX ON notes (id) WHERE doc @@ '$.amount > 2';
    CREATE INDEX ON notes USING gin (words);
    CREATE INDEX ON notes USING gist (to_tsvector('simple', doc ->> 'memo'));
    CREATE VIEW large AS SELECT * FROM notes WHERE doc @@ '$.amount > 2' AND words @@ query AND words @@ 'paid'"""
ROWS = "INSERT INTO notes (id, doc) SELECT n, jsonb_build_object('amount', n, 'memo', 'paid invoices') FROM generate_series({}, {}) n".format
LOOK = "SELECT large::text FROM large ORDER BY id"
USES = ["SELECT '$.a'::jsonpath", "SELECT '{}'::jsonb @? '$.a'", "CREATE TABLE paths (list jsonpath[])", "SELECT to_tsvector('a')", "SELECT 'a' @@ 'b'::text"]
USES += ["CREATE MATERIALIZED VIEW one AS SELECT 1"]


@case("lost", control=False)
def later_types_reach_a_subscriber_a_dump_and_a_backup(db: Any) -> None:
    with subscribed(db, SCHEMA, ROWS(1, 3)) as (source, subscriber):
        source(ROWS(4, 6))
        expect_alike(source, subscriber, LOOK)
    source("DROP PUBLICATION books")
    must(db.command("backup", "--to", db.folder.parent / "backup"))
    loaded, wanted = reload(db, source.connection.info.dbname), source(ROWS(7, 8), LOOK)
    expect(len(wanted) == 6 and loaded(ROWS(7, 8), LOOK) == wanted, f"the dump does not give {wanted}")
    with another_cluster(db) as copy:
        must(copy.command("restore", "--from", db.folder.parent / "backup"))
        expect(sql(copy, ROWS(7, 8), LOOK) == wanted, f"the backup does not give {wanted}")


@case("promise", coordinators=1, control=False)
def what_a_node_of_the_last_release_could_not_read_waits_for_finalizing(db: Any) -> None:
    open_old(db)
    found = [db.session(dbname="calls").error(it) for it in USES]
    expect(found == ["0A000"] * len(USES), found)
    finalize(db)
    db.session(dbname="calls")(*USES)
