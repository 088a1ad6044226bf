"""A `ctid` that was read before an update matches no row after it."""

from rig import case, expect


def guarded_update_after(db, *updates):
    """Returns the balance that is left by an update which is guarded by a `ctid` from before `updates`."""
    session = db.session()
    session("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note json)", "INSERT INTO accounts VALUES (1, 100)")
    [(version,)] = session("SELECT ctid::text FROM accounts")
    db.session(1)("SET timezone = 'Asia/Tokyo'", *updates)
    [(balance,)] = session(f"UPDATE accounts SET balance = 90 WHERE id = 1 AND ctid::text = '{version}'", "SELECT balance FROM accounts WHERE id = 1")
    return balance


@case("wrong")
def a_ctid_that_was_read_before_a_credit_matches_no_row_after_it(db):
    balance = guarded_update_after(db, "UPDATE accounts SET balance = balance + 50")
    expect(balance == 150, f"the guarded update overwrote a credit, and left {balance}")


@case("wrong")
def a_ctid_matches_its_row_while_only_other_rows_change(db):
    balance = guarded_update_after(db, "INSERT INTO accounts VALUES (2, 100, '{}')")
    expect(balance == 90, f"the guarded update missed its row, and left {balance}")


@case("wrong")
def a_ctid_matches_no_row_that_has_been_changed_and_changed_back(db):
    balance = guarded_update_after(db, "UPDATE accounts SET balance = 150", "UPDATE accounts SET balance = 100")
    expect(balance == 100, f"the guarded update left {balance}")
