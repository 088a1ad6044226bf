"""Neither side of an import is opened once the source has lost commits."""

from moves import importing, moving, replaced_source
from rig import expect
from steps import until

PAYMENTS = "CREATE TABLE payments (id int PRIMARY KEY)"
ALL = "SELECT * FROM payments ORDER BY id"


def expect_no_cutover_after_a_loss(db, is_promoted):
    with moving(db, PAYMENTS) as move:
        move.follow()
        with replaced_source(move, keeps_slots=True, is_promoted=is_promoted):
            move.old()("INSERT INTO payments SELECT generate_series(1, 100)")
            expect(until(lambda: move.new()(ALL), 40), "the import does not follow")
            move.stop()
        # The new log grows past the stored position.
        move.old()("INSERT INTO payments VALUES (101)", "INSERT INTO payments SELECT generate_series(102, 4000)", "SELECT pg_switch_wal()")
        move.start()
        refusal = move.refusal("cutover", "--yes")
        expect("has lost commits" in refusal and "import abandon" in refusal, refusal)
        expect(move.runner.wait(40) and "has lost commits" in move.said(), move.said())
        move.old()("INSERT INTO payments VALUES (0)")
        move("abandon", "--yes")
        expect(not move.old()("SELECT 1 FROM pg_namespace WHERE nspname ~ 'ledgerline'"), "the source keeps a schema of the import's")


@importing("lost")
def an_import_stops_at_a_restored_disk_that_keeps_its_slot(db):
    """The source keeps its identity and its timeline."""
    expect_no_cutover_after_a_loss(db, is_promoted=False)


@importing("lost", alone=True)
def an_import_stops_at_a_failover_that_keeps_its_slot(db):
    """Slots outlast a failover under Patroni, which copies their files as this does."""
    expect_no_cutover_after_a_loss(db, is_promoted=True)


def pay_across_a_failover(move, is_behind):
    move.follow()
    move("cutover", "--yes", "--way-back")
    new = move.new()
    with replaced_source(move, is_behind=is_behind):
        [(lsn,)] = new("INSERT INTO payments VALUES (1)", "SELECT pg_current_wal_lsn()::text")
        expect(until(lambda: new(f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{lsn}'"), 40), "the source confirms nothing")
    new("INSERT INTO payments VALUES (2)")


@importing("lost")
def going_back_is_refused_after_the_source_has_failed_over_and_lost_a_commit(db):
    """A standby inherits the subscription, and asks for what it lacks. The slot has passed that, so the feed begins later."""
    with moving(db, PAYMENTS) as move:
        pay_across_a_failover(move, is_behind=True)
        refusal = move.refusal("cutover", "--undo", "--yes")
        expect("(id) = (1) is only on the cluster" in refusal and "restore a dump" in refusal, refusal)
        expect(move.old().error("INSERT INTO payments VALUES (3)") == "25006", "the source has been opened")
        move.new()("INSERT INTO payments VALUES (3)")


@importing("hang", alone=True)
def going_back_works_after_a_failover_that_lost_nothing(db):
    with moving(db, PAYMENTS) as move:
        pay_across_a_failover(move, is_behind=False)
        move("cutover", "--undo", "--yes")
        held = move.old()("INSERT INTO payments VALUES (3)", ALL)
        expect(held == [(1,), (2,), (3,)], held)
