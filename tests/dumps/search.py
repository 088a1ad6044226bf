"""Looks for a definition that does something else after a change of schema, or once its dump is loaded.

Each seed's history is run on Ledgerline and on PostgreSQL. Ledgerline's dump is then loaded into both. All four databases must do the same.
The environment gives the host and the login, as for psql.
"""

import argparse
import difflib
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from schemas import History

PROBES = (Path(__file__).parent / "probes.psql").read_text()
SUCCESS, UNSUPPORTED = "00000", "0A000"


class DifferenceError(Exception):
    pass


def psql(port: str, database: str, script: str, *options: str) -> "subprocess.CompletedProcess[str]":
    command = ["psql", "--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--port", port, *options, database]
    return subprocess.run(command, input=script, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)


def must(port: str, database: str, script: str, deed: str) -> None:
    done = psql(port, database, script, "--set=ON_ERROR_STOP=1", "--echo-errors")
    if done.returncode:
        raise DifferenceError(f"{deed} failed: {done.stdout[-3000:]}")


def states(port: str, database: str, statements: list[str]) -> list[str]:
    script = "".join(f"{it};\n\\echo state :SQLSTATE :LAST_ERROR_MESSAGE\n" for it in statements)
    lines = psql(port, database, script).stdout.splitlines()
    found = [it.removeprefix("state ") for it in lines if it.startswith("state ")]
    if len(found) != len(statements):
        raise DifferenceError(f"the session ended early: {lines[-3:]}")
    return [SUCCESS if it.startswith(SUCCESS) else it for it in found]


def behaviour(port: str, database: str) -> list[str]:
    return psql(port, database, PROBES, "--set=VERBOSITY=sqlstate").stdout.splitlines()


def compare(expected: list[str], found: list[str], where: str) -> None:
    if found == expected:
        return
    first = next((at for at, (one, other) in enumerate(zip(expected, found, strict=False)) if one != other), 0)
    probe = next((it for it in reversed(expected[:first]) if "probed" in it or it.startswith("copying")), "the rows")
    difference = list(difflib.unified_diff(expected, found, "PostgreSQL", where, n=0, lineterm=""))
    raise DifferenceError(f"{probe} differs:\n" + "\n".join(difference[:12]))


def try_history(history: list[str], ledgerline: str, postgres: str, original: str, loaded: str) -> int:
    """Returns how many definitions were compared."""
    outcomes = zip(history, states(ledgerline, original, history), strict=True)
    # Ledgerline refuses some changes to what a definition names. PostgreSQL is then spared them.
    tried = [it for it in outcomes if not (it[0].startswith("ALTER") and it[1].startswith(UNSUPPORTED))]
    for (statement, ours), theirs in zip(tried, states(postgres, original, [it[0] for it in tried]), strict=True):
        if (ours == SUCCESS) != (theirs == SUCCESS) or ours.startswith("XX"):
            raise DifferenceError(f"{statement}\n  Ledgerline: {ours}\n  PostgreSQL: {theirs}")
    expected = behaviour(postgres, original)
    if expected[0].startswith("ERROR"):
        raise DifferenceError(f"the probes are wrong: {expected[0]}")
    compare(expected, behaviour(ledgerline, original), "Ledgerline")
    dump = subprocess.run(["pg_dump", "--port", ledgerline, original], stdout=subprocess.PIPE, text=True, check=True).stdout
    Path(f"{original}.dump").write_text(dump)
    for name, port in (("Ledgerline", ledgerline), ("PostgreSQL", postgres)):
        must(port, loaded, dump, f"loading the dump into {name}")
        compare(expected, behaviour(port, loaded), f"the dump in {name}")
    return sum(it.endswith(" as postgres") for it in expected)


def try_seed(seed: int, ledgerline: str, postgres: str) -> int:
    """Returns how many definitions were compared, or 0 if something differs. Its history and dump are then left in files."""
    history, names = History(seed).statements(), (f"original_{seed}", f"loaded_{seed}")
    for port in (ledgerline, postgres):
        must(port, "postgres", "".join(f"CREATE DATABASE {it};" for it in names), "making the databases")
    try:
        count = try_history(history, ledgerline, postgres, *names)
        Path(f"{names[0]}.dump").unlink()
    except DifferenceError as difference:
        count = 0
        Path(f"{names[0]}.sql").write_text("".join(f"{it};\n" for it in history))
        print(f"seed {seed}: {difference}\n", flush=True)
    for port in (ledgerline, postgres):
        must(port, "postgres", "".join(f"DROP DATABASE {it} WITH (FORCE);" for it in names), "dropping the databases")
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ledgerline", required=True, metavar="PORT")
    parser.add_argument("--postgres", required=True, metavar="PORT")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=12, help="how many to try")
    parser.add_argument("--jobs", type=int, default=1)
    given = parser.parse_args()
    for port in (given.ledgerline, given.postgres):
        must(port, "postgres", "DROP ROLE IF EXISTS dumps_clerk; CREATE ROLE dumps_clerk;", "making the role")
    with ThreadPoolExecutor(given.jobs) as pool:
        counts = list(pool.map(lambda it: try_seed(it, given.ledgerline, given.postgres), range(given.first, given.first + given.seeds)))
    print(f"{sum(counts)} views and routines compared; {counts.count(0)} of {len(counts)} seeds failed")
    sys.exit(0 in counts)


if __name__ == "__main__":
    main()
