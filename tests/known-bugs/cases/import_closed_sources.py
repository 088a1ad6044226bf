"""The guard of an import's source survives migrations and dumps, and does not hinder the way back."""

import subprocess
from pathlib import Path

from moves import SOURCE_PORT, importing, moving
from rig import expect
from steps import until

PAYMENTS = "CREATE TABLE payments (id int PRIMARY KEY)"


@importing("hang")
def a_table_that_is_added_as_the_hint_says_goes_back(db):
    """A subscription's first copy of a table fires statement triggers, as COPY does."""
    with moving(db, PAYMENTS) as move:
        move.follow()
        move("cutover", "--yes", "--way-back")
        refunds = "CREATE TABLE refunds (id int PRIMARY KEY)"
        move.new()(refunds, "INSERT INTO refunds VALUES (1)")
        move.old()(refunds)
        expect("refresh the source's subscription" in move.refusal("cutover", "--undo", "--yes"), "another hint was given")
        [(name,)] = move.old()("SELECT subname FROM pg_subscription")
        move.new()(f"ALTER PUBLICATION {name} ADD TABLE refunds", f"GRANT SELECT ON refunds TO {name}")
        move.old()(f"ALTER SUBSCRIPTION {name} REFRESH PUBLICATION")
        log = Path(move.old()("SHOW data_directory")[0][0], "log")
        is_copied = until(lambda: not move.old()("SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'"), 30)
        expect(is_copied, f"the source never copies the table: {[line.split('ERROR:')[1].strip() for line in log.read_text().splitlines() if 'ERROR:' in line][-1:]}")
        move("cutover", "--undo", "--yes")
        expect(move.old()("SELECT * FROM refunds") == [(1,)], "the source lacks the refund")


@importing("hang")
def going_back_keeps_an_id_that_was_widened_on_both_sides(db):
    """The source's sequence stays closed meanwhile."""
    with moving(db, "CREATE TABLE payments (id serial PRIMARY KEY)") as move:
        move.follow()
        move("cutover", "--yes", "--way-back")
        for side in move.old(), move.new():
            side("ALTER TABLE payments ALTER id TYPE bigint")
        widen = "ALTER SEQUENCE payments_id_seq AS bigint NO MAXVALUE"
        move.new()(widen, "SELECT setval('payments_id_seq', 3000000000)")
        expect("do the same on the source" in move.refusal("cutover", "--undo", "--yes"), "another hint was given")
        move.new()("INSERT INTO payments DEFAULT VALUES")
        move.old()(widen)
        expect(move.old().error("SELECT nextval('payments_id_seq')") == "2200H", "the closed source gave a number")
        undo = move.attempt("cutover", "--undo", "--yes")
        errors = [side.error("INSERT INTO payments DEFAULT VALUES") for side in (move.old(), move.new())]
        expect(errors == [None, "25006"], f"the sides answer {errors}, after: {undo.stderr.splitlines()[-1:]}")


@importing("hang")
def a_restored_dump_of_a_closed_source_is_opened_as_the_manual_says(db):
    """A dump does not keep the sequences' OIDs."""
    with moving(db, "CREATE TABLE payments (id serial PRIMARY KEY)", "INSERT INTO payments DEFAULT VALUES") as move:
        move.follow()
        move("cutover", "--yes")
        move("finish", "--yes")
        move.old()("CREATE DATABASE archive")
        source = f"host=127.0.0.1 port={SOURCE_PORT} user=postgres sslmode=disable dbname="
        dump = subprocess.run(["pg_dump", source + "shop"], capture_output=True, check=True).stdout
        subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", source + "archive"], input=dump, capture_output=True, check=True)
        archive = move.server.session(user="postgres", dbname="archive", sslmode="disable")
        archive("DROP SCHEMA ledgerline_import CASCADE")
        error = archive.error("INSERT INTO payments DEFAULT VALUES")
        expect(not error, f"an insert gets {error}, and the sequence ends at {archive('SELECT seqmax FROM pg_sequence')}")


@importing("wrong")
def a_closed_source_gives_no_number_after_the_cluster_restarts_an_identity(db):
    """The subscriber restarts the source's sequence too."""
    with moving(db, "CREATE TABLE payments (id serial PRIMARY KEY)", "INSERT INTO payments DEFAULT VALUES") as move:
        move.follow()
        move("cutover", "--yes", "--way-back")
        move.new()("TRUNCATE payments RESTART IDENTITY", "INSERT INTO payments SELECT FROM generate_series(1, 2)")
        expect(until(lambda: move.old()("SELECT count(*) FROM payments") == [(2,)], 40), "the source does not follow")
        expect(move.old().error("SELECT nextval('payments_id_seq')"), "the closed source gave a number that the cluster has given")


@importing("hang", alone=True)
def a_closed_sources_sequences_can_be_widened_renamed_and_made_anew(db):
    tickets = "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)"
    with moving(db, tickets, "CREATE SCHEMA early", "CREATE SEQUENCE early.moved MAXVALUE 7", "CREATE SEQUENCE anew MAXVALUE 8") as move:
        move.follow()
        move("cutover", "--yes")
        old, names = move.old(), ("tickets_id_seq", "late.moved", "anew")
        old("ALTER TABLE tickets ALTER id TYPE bigint", "ALTER SCHEMA early RENAME TO late", "DROP SEQUENCE anew", "CREATE SEQUENCE anew MAXVALUE 9")
        errors = [old.error(f"SELECT nextval('{name}')") for name in names]
        expect(errors == ["2200H"] * 3, errors)
        old("DROP SCHEMA ledgerline_import CASCADE")
        ranges = [old(f"SELECT nextval(seqrelid), seqmax FROM pg_sequence WHERE seqrelid = '{name}'::regclass")[0] for name in names]
        expect(ranges == [(1, 2**63 - 1), (1, 7), (1, 9)], ranges)
