"""A session that nothing has left in doubt goes on, with all that it had."""

import time

from rig import case, expect
from steps import bank, insist, must


@case("promise", control=False)
def an_unknown_outcome_keeps_a_connection_whose_transaction_only_set_a_variable_locally(db):
    session = bank(db)
    session("BEGIN", "SET LOCAL app.tenant = '7'", "UPDATE accounts SET balance = 1 WHERE id <= 8")
    with db.frozen("oracle-1", "oracle-2", "oracle-3"):
        outcome = session.error("COMMIT")
    expect(outcome == "40003", f"set-up: the commit got {outcome}")
    time.sleep(3)
    insist(db, "SELECT count(*) FROM accounts")
    expect(session.error("SELECT 1") is None, "40003 ended the connection, though its transaction had only a SET LOCAL")


@case("promise", control=False, data_nodes=5, coordinators=1)
def a_temporary_slot_outlives_a_recovery_of_the_oracles_that_keeps_its_session(db):
    session = bank(db)
    session("SELECT pg_create_logical_replication_slot('own', 'test_decoding', true)")
    time.sleep(3)
    db.kill("oracle-1", "oracle-2")
    time.sleep(2)
    expect("no last copy was behind" in must(db.command("recover", "--yes")), "set-up: the recovery was not proven whole")
    insist(db, "SELECT count(*) FROM accounts")
    slots = session("SELECT slot_name FROM pg_replication_slots")
    expect(slots == [("own",)], f"no commit was lost and the session lives, but its slots are {slots}")
