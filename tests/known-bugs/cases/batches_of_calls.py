"""What follows a procedure's COMMIT in a pipeline is at the session's level: journal/bugs/level-after-a-call.md."""

import psycopg
from rig import beside, case, expect

CREDIT = """CREATE PROCEDURE credit(n int) LANGUAGE plpgsql AS $$ DECLARE was int; BEGIN
    SELECT balance INTO was FROM accounts WHERE id = 1; INSERT INTO paid VALUES (n);
    UPDATE accounts SET balance = was + 1 WHERE id = 1; COMMIT; {} END $$"""
TAILS = "", "INSERT INTO notes VALUES (n);", "COMMIT AND CHAIN; INSERT INTO notes VALUES (n);"


def client(db, coordinator=0):
    session = db.session(coordinator)
    if not hasattr(db, "binary"):
        session("SET default_transaction_isolation = 'repeatable read'")
    return session


def ledger(db, tail):
    session = db.session(1)
    session(
        "DROP TABLE IF EXISTS accounts, paid, notes; DROP PROCEDURE IF EXISTS credit",
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)",
        "CREATE TABLE paid (n int); CREATE TABLE notes (n int)",
        CREDIT.format(tail),
    )
    return session


def pipeline(session, *statements):
    with session.connection.pipeline():
        for statement in statements:
            session.connection.execute(statement)


@case("lost")
def a_block_that_follows_a_call_in_its_pipeline_overwrites_no_deposit(db):
    for tail in TAILS:
        rival, session = ledger(db, tail), client(db)
        pipeline(session, "CALL credit(1)", "BEGIN")
        [(balance,)] = session("SELECT balance FROM accounts WHERE id = 1")
        expect(session("SELECT count(*) FROM notes") == [(bool(tail),)], "the block lacks the procedure's last write")
        rival("UPDATE accounts SET balance = balance + 50 WHERE id = 1")
        error = session.error(f"UPDATE accounts SET balance = {balance + 10} WHERE id = 1")
        session("COMMIT")
        left = rival("SELECT balance, (SELECT count(*) FROM notes) FROM accounts")
        expect(error in ("40001", "40003") and left == [(51, 0)], f"the write got {error}, and left {left}")


@case("lost")
def batches_of_calls_lose_no_credit(db):
    def pay(coordinator):
        cursor, errors = client(db, coordinator).connection.cursor(), []
        for _ in range(4):
            try:
                cursor.executemany("CALL credit(%s)", [(n,) for n in range(10)])
            except (psycopg.errors.SerializationFailure, psycopg.errors.StatementCompletionUnknown) as error:
                errors.append(error)
        return errors

    for tail in TAILS:
        session = ledger(db, tail)
        errors = [error for payer in [beside(pay, it) for it in range(3)] for error in payer.result()]
        [(balance, paid)] = session("SELECT balance, (SELECT count(*) FROM paid) FROM accounts")
        expect(balance == paid >= max(1, 120 - 10 * len(errors)), f"{paid} credits made a balance of {balance}")


@case("promise")
def a_block_that_follows_a_call_in_its_pipeline_may_name_its_level(db):
    ledger(db, "")
    session = client(db)
    pipeline(session, "CALL credit(1)", "BEGIN ISOLATION LEVEL SERIALIZABLE")
    expect(session("SHOW transaction_isolation") == [("serializable",)], "the block has another level")
