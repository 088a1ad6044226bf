"""A large insert of duplicates races the build of a unique index. They must not both succeed."""

import time
from collections.abc import Iterator

from client import Client, Op
from history import History, Verdicts

ROWS, DUPLICATES = 2000, 600
FINAL: dict[str, str] = {}


def setup() -> Iterator[str]:
    yield "CREATE TABLE serials (id int PRIMARY KEY, n int)"
    yield f"INSERT INTO serials SELECT n, n FROM generate_series(1, {ROWS}) AS n"


def race(client: Client) -> None:
    """The insert begins at some point of the time that the last build took."""

    def clash(rival: Client, build: Op) -> None:
        time.sleep(rival.random.uniform(0, min(1, sum(client.memory))))
        with rival.op("clash", build=build["id"], expects=["23505"]) as op:
            op(f"INSERT INTO serials SELECT -n, n FROM generate_series(1, {DUPLICATES}) AS n")

    with client.op("unbuild") as op:
        op.run(False, "DROP INDEX IF EXISTS serials_n", "DELETE FROM serials WHERE id < 0")
    if op["outcome"] == "ok":
        # An earlier build whose outcome is unknown may take the name first.
        with client.rival(clash) as other, client.op("build", expects=["23505", "42P07"]) as op:
            other.begin(op)
            op("CREATE UNIQUE INDEX serials_n ON serials (n)")
        client.memory = [op["done"] - op["sent"]]


CREW = [(race, 1, 1.5)]


def check(history: History, verdicts: Verdicts) -> None:
    for op in history.of("clash"):
        build = history.ops[op["build"]]
        verdicts.expect("builds", not op["outcome"] == build["outcome"] == "ok", "duplicates were inserted beside the build of a unique index", op, build)
