"""FOR loops beside other sessions, and the functions and expressions whose plans could grow without bound."""

from rig import case, expect, waiting

LEVELS = "", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED"
JOBS = "CREATE TABLE jobs (id int PRIMARY KEY, state text)", "INSERT INTO jobs SELECT n, 'due' FROM generate_series(1, 3000) n"
WORK = """CREATE FUNCTION work(query text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE job record; done int := 0; BEGIN
    FOR job IN EXECUTE query LOOP
        done := done + 1;
        IF done = 1 THEN PERFORM pg_sleep(1); UPDATE totals SET passes = passes + 1; END IF;
    END LOOP;
    RETURN done; END $$"""


def prepare(db):
    worker, rival = db.session(0), db.session(1)
    worker(*JOBS, "CREATE TABLE totals (id int PRIMARY KEY, passes int)", "INSERT INTO totals VALUES (1, 0)", WORK)
    return worker, rival


@case("promise")
def a_locking_loop_outlasts_a_race_for_a_row_beyond_its_first_fetch(db):
    """A rival holds the 40th row as the loop starts, and then takes that row out of the loop's query."""
    worker, rival = prepare(db)
    due = "SELECT id FROM jobs WHERE state = 'due' AND id <= 60 ORDER BY id"
    for level in LEVELS:
        for query in f"{due} FOR UPDATE", f"{due} LIMIT 100 FOR UPDATE", f"WITH due AS ({due} FOR UPDATE) SELECT * FROM due":
            rival("UPDATE jobs SET state = 'due' WHERE id = 40", "BEGIN", "UPDATE jobs SET state = 'done' WHERE id = 40")
            answer = waiting(worker, "BEGIN", level, f"SELECT work($q${query}$q$)")
            rival("COMMIT")
            expect(answer.result(30) == [(59,)], f"a loop over {query} did {answer.result()} jobs")
            worker("COMMIT")


@case("promise")
def a_loop_in_the_middle_of_its_rows_can_update_a_row_that_a_rival_has_changed(db):
    """At the default level that update moves the snapshot, which a scan that was still under way would prevent."""
    worker, rival = prepare(db)
    for query in "SELECT id FROM jobs", "SELECT id, current_user FROM jobs", "SELECT id FROM jobs FOR UPDATE SKIP LOCKED":
        answer = waiting(worker, "BEGIN", f"SELECT work($q${query}$q$)")
        rival("UPDATE totals SET passes = passes + 1")
        expect(answer.result(30) == [(3000,)], f"a loop over {query} did {answer.result()} jobs")
        worker("COMMIT")


@case("hole")
def a_function_in_a_routines_cursor_has_the_rights_of_its_fetcher(db):
    sql = db.session()
    sql(
        "CREATE ROLE clerk",
        "CREATE TABLE salaries (id int PRIMARY KEY, amount int)",
        "CREATE FUNCTION salary(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT amount FROM salaries WHERE id = $1'",
        """CREATE FUNCTION report() RETURNS refcursor LANGUAGE plpgsql SECURITY DEFINER AS
           $$ DECLARE rows refcursor := 'report'; BEGIN OPEN rows FOR SELECT salary(n) FROM generate_series(1, 2) n; RETURN rows; END $$""",
    )
    error = sql.error("BEGIN", "SET LOCAL ROLE clerk", "SELECT report()", "FETCH ALL report")
    expect(error == "42501", f"a clerk with no right to salaries fetched them: the error is {error}")


@case("wrong")
def resetting_the_isolation_level_keeps_the_default_levels_promise(db):
    """`RESET transaction_isolation` asks for the default, and so names no level."""
    reader, rival = db.session(0), db.session(1)
    rival("CREATE TABLE users (id int PRIMARY KEY, visits int)", "CREATE TABLE entries (amount int)", "INSERT INTO users VALUES (1, 0)")
    for opening in "RESET transaction_isolation", "SET transaction_isolation TO DEFAULT":
        rival("DELETE FROM entries", "INSERT INTO entries VALUES (100)")
        reader("BEGIN", opening, "SELECT visits FROM users")
        rival("UPDATE users SET visits = visits + 1", "INSERT INTO entries VALUES (-100)")
        if reader("SELECT sum(amount) FROM entries") == [(100,)]:
            reader.error("INSERT INTO entries VALUES (-100)")
        reader("COMMIT")
        balance = rival("SELECT sum(amount) FROM entries")[0][0]
        expect(balance == 0, f"after {opening}, a withdrawal on a stale sum left {balance}")


@case("crash", control=False)
def nested_betweens_do_not_double_a_statement_at_each_level(db):
    """PostgreSQL copies the subject of each."""
    sql = db.session()
    for test in "BETWEEN true AND true", "BETWEEN SYMMETRIC true AND true", "NOT BETWEEN false AND false":
        nest = "(" * 40 + "(g > 0)" + f" {test})" * 40
        rows = sql(f"SELECT {nest} FROM generate_series(0, 1) g ORDER BY g")
        expect(rows == [(False,), (True,)], f"40 levels of {test} gave {rows}")


@case("promise")
def a_loop_that_exits_leaves_its_later_rows_unlocked(db):
    worker, rival = prepare(db)
    worker("BEGIN", "DO 'DECLARE job record; BEGIN FOR job IN SELECT id FROM jobs ORDER BY id FOR UPDATE LOOP EXIT; END LOOP; END'")
    error = rival.error("SELECT FROM jobs WHERE id = 3000 FOR UPDATE NOWAIT")
    expect(error is None, f"the last row is locked: {error}")


@case("promise")
def a_limited_cursor_that_passes_over_a_row_outlasts_a_change_to_the_next(db):
    worker, rival = prepare(db)
    worker("BEGIN ISOLATION LEVEL READ COMMITTED", "DECLARE due CURSOR FOR SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE", "FETCH due")
    rival("UPDATE jobs SET state = 'late' WHERE id = 4")
    error = worker.error("DELETE FROM jobs WHERE id = 2", "FETCH ALL due")
    expect(error is None, f"the fetch got {error}")


@case("promise")
def a_conditional_helper_in_a_check_evaluates_only_the_chosen_argument(db):
    sql = db.session()
    sql(
        "CREATE FUNCTION choose(bool, int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT CASE WHEN $1 THEN $2 ELSE $3 END'",
        "CREATE TABLE days (total int, sales int, CHECK (choose(sales > 0, total / sales, 0) < 100))",
    )
    error = sql.error("INSERT INTO days VALUES (0, 0)")
    expect(error is None, f"the insert got {error}")
