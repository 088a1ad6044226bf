"""Calls may be 1,000 deep, and their stacks are bounded. journal/bugs/ex-stacks-of-deep-calls.md."""

import re
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import case, expect

DESCEND = """CREATE FUNCTION descend(n int, seconds int) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN IF n <= 1 THEN PERFORM pg_sleep(seconds); RETURN 1; END IF; RETURN 1 + descend(n - 1, seconds); END $$"""


def mib_of(db, field):
    status = Path(f"/proc/{db.pids['coordinator-1']}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+)", status)[1]) >> 10


@case("promise", control=False, coordinators=1)
def calls_may_be_a_thousand_deep(db):
    """With its default stack, PostgreSQL stops sooner."""
    session = db.session()
    session(
        DESCEND,
        # Its WHERE keeps it from being inlined, so that each level is a call.
        "CREATE FUNCTION plain(n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n <= 1 THEN 1 ELSE 1 + plain(n - 1) END WHERE n > 0'",
        "CREATE TABLE t (n int PRIMARY KEY)",
        """CREATE FUNCTION again() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN IF new.n > 1 THEN INSERT INTO t VALUES (new.n - 1); END IF; RETURN NULL; END $$""",
        "CREATE TRIGGER again AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION again()",
    )
    for statement in ["SELECT descend({}, 0)", "SELECT plain({})", "INSERT INTO t VALUES ({})"]:
        errors = [session.error(statement.format(depth)) for depth in (1001, 1000)]
        expect(errors == ["54001", None], f"{statement} got {errors}")
    error = session.error("SET statement_timeout = '2s'", "SELECT descend(1000, 100)")
    expect(error == "57014", f"a timeout at that depth gave {error}")


@case("promise", control=False, coordinators=1, seconds=300)
def a_crowd_of_deep_calls_keeps_within_memory(db):
    """Their stacks would together take 3 GB."""
    sessions = [db.session() for _ in range(100)]
    sessions[0](DESCEND)
    with ThreadPoolExecutor(len(sessions)) as crowd:
        errors = set(crowd.map(lambda it: it.error("SELECT descend(500, 1)"), sessions))
    expect(errors == {None}, f"they got {errors}")
    expect(mib_of(db, "VmHWM") < 1024, f"the coordinator took {mib_of(db, 'VmHWM')} MiB")


@case("crash", control=False, coordinators=1)
def a_stack_that_cannot_be_mapped_fails_only_its_statement(db):
    """A limit on address space stands in for strict overcommit."""
    sessions = [db.session() for _ in range(40)]
    most_bytes = (mib_of(db, "VmSize") + 480) << 20
    resource.prlimit(db.pids["coordinator-1"], resource.RLIMIT_AS, (most_bytes, most_bytes))
    with ThreadPoolExecutor(len(sessions)) as crowd:
        errors = set(crowd.map(lambda it: it.error("SET statement_timeout = '3s'", "DO 'BEGIN LOOP END LOOP; END'"), sessions))
    expect(errors <= {"53200", "57014"}, f"they got {errors}")
    expect(db.session()("SELECT 1") == [(1,)], "the coordinator no longer serves")
