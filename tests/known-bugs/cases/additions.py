"""No addition stops a node. See `formats/README.md` for the cluster that release 0.5.0 left."""

import time

from rig import Cluster, case, expect
from steps import insist, must
from upgraded_bodies import open_old


def reservable(db, column):
    """PostgreSQL refuses the declaration, and is given one that does nothing."""
    return f"ALTER TABLE accounts ALTER {column} SET ({'reservable = true' if isinstance(db, Cluster) else 'n_distinct = 0'})"


@case("crash")
def an_addition_that_overflows_a_column_which_replaces_another_stops_no_node(db):
    """The second column takes the place in the row of the first, which was rolled back. The role has been granted nothing."""
    db.session()("CREATE ROLE guest LOGIN PASSWORD 'a-password-of-its-own'")
    guest = db.session(user="guest", password="a-password-of-its-own")
    guest("CREATE TEMP TABLE accounts (id int PRIMARY KEY, balance int)", reservable(db, "balance"), "INSERT INTO accounts VALUES (1, 100)")
    add = "UPDATE accounts SET {0} = {0} + 5 WHERE id = 1".format
    guest("BEGIN ISOLATION LEVEL READ COMMITTED", add("balance"))
    guest("SAVEPOINT s", "ALTER TABLE accounts ADD credit bigint DEFAULT 0", add("balance"), "ROLLBACK TO s")
    guest(f"ALTER TABLE accounts ADD credit bigint DEFAULT {2**63 - 8}", reservable(db, "credit"))
    error = guest.error(add("credit"), add("credit"))
    guest("COMMIT")
    time.sleep(3)
    expect(error == "22003", f"an overflow got {error}")


@case("crash", coordinators=1, control=False)
def a_cluster_whose_log_holds_an_overflowing_addition_starts_and_fails_only_that_value(db):
    open_old(db, "overflow-8")
    expect(insist(db, "SELECT count(*), sum(balance) FROM accounts WHERE id IN (3, 4, 5, 6, 7, 8)") == [(6, 600)], "other rows")
    session = db.session()
    time.sleep(2)
    errors = [session.error(sql) for sql in ["TABLE accounts", "SELECT credit FROM accounts WHERE id = 1"]]
    expect(errors == ["XX001"] * 2, f"reading the sums that overflowed gave {errors}")
    expect(session("SELECT sum(balance) FROM accounts") == [(10002,)], "the transaction's other additions are not kept")
    must(db.command("backup", "--to", db.folder.parent / "backup"))
    session("UPDATE accounts SET credit = 0 WHERE id = 1", "DELETE FROM accounts WHERE id = 2")
    found = session("SELECT * FROM accounts ORDER BY id LIMIT 2")
    expect(found == [(1, 101, 0), (3, 100, 2**63 - 8)], found)
