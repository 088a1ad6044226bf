"""Right answers that take too long: journal/slow-cases.md and journal/index-builds.md."""

import time
from collections.abc import Callable

from rig import Database, Session, beside, case, expect


def seconds(session: Session, statement: str) -> float:
    began = time.monotonic()
    session(statement)
    return time.monotonic() - began


@case("promise")
def a_counter_in_a_wide_row_is_about_as_cheap_as_in_a_narrow_one(db: Database) -> None:
    session = db.session()

    def cost(table: str, hashes: int) -> float:
        body = f"SELECT string_agg(md5(h::text), '') FROM generate_series(1, {hashes}) h"
        session(f"CREATE TABLE {table} (id int PRIMARY KEY, n int, body text)")
        session(f"INSERT INTO {table} SELECT generate_series(1, 400), 0, ({body})")
        return min(seconds(session, f"UPDATE {table} SET n = n + 1") for _ in range(3))

    narrow, wide = cost("narrow", 1), cost("wide", 3200)
    expect(wide < 5 * narrow, f"wide rows took {wide / narrow:.0f} times as long")


@case("promise")
def serializable_rivals_commit_a_hundred_times_a_second(db: Database) -> None:
    db.session()("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(0, 9), 0")

    def commits(key: int) -> int:
        session, count, deadline = db.session(key), 0, time.monotonic() + 5
        work = "BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT sum(n) FROM t", f"UPDATE t SET n = n + 1 WHERE id = {key}", "COMMIT"
        while time.monotonic() < deadline:
            if session.error(*work):
                session("ROLLBACK")
            else:
                count += 1
        return count

    together = sum(rival.result() for rival in [beside(commits, key) for key in range(8)])
    expect(together >= 500, f"they committed {together} times in 5 s")


@case("promise", control=False, seconds=240)
def an_index_build_at_most_doubles_the_p99_of_other_writers(db: Database) -> None:
    builder, writer = db.session(0), db.session(1)
    builder("CREATE TABLE big (id int PRIMARY KEY, n float)", "INSERT INTO big SELECT g, random() FROM generate_series(1, 300000) g")
    writer("CREATE TABLE small (id int PRIMARY KEY, n int)", "INSERT INTO small SELECT generate_series(1, 12), 0")

    def p99(is_over: Callable[[], bool]) -> float:
        waits = []
        while not is_over():
            waits.append(seconds(writer, "UPDATE small SET n = n + 1"))
        return sorted(waits)[len(waits) * 99 // 100]

    # The load's own flushes must end first.
    time.sleep(5)
    alone = p99(beside(time.sleep, 5).done)
    builds = beside(builder, *["CREATE INDEX ON big (n)"] * 3)
    busy = p99(builds.done)
    builds.result()
    expect(busy < 2 * alone, f"the p99 was {busy / alone:.1f} times as long")
