"""What a stopping coordinator tells an idle client."""

from rig import case, expect


def error_after_a_stall(db, encoding):
    """That of a client which names no statement, pays, and resets its session once its coordinator has stopped."""
    session = db.session(client_encoding=encoding)
    session("INSERT INTO payments VALUES (5)")
    db.restart(db.nodes("coordinator")[0]["name"])
    return session.error("RESET ALL")


@case("wrong", control=False)
def asyncpg_is_not_told_to_run_its_first_call_again_after_that_has_committed(db):
    """It logs in with its encoding in quotes, and its pool resets the session within the call that paid."""
    db.session()("CREATE TABLE payments (amount int)")
    errors = [error_after_a_stall(db, encoding) for encoding in ("UTF8", "'utf-8'")]
    expect(errors == ["57P01", "lost"], f"another driver and asyncpg got {errors}")
