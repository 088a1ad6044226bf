"""Backlogs and crowds, with no machine failing. The simulator counts the same work, and `bench/hiccups` sweeps every style."""

import re
import resource
import subprocess
import time
from collections.abc import Callable

from rig import Cluster, case, expect

SECOND_LINE = re.compile(r" *\d+ s +([\d,]+) commits/s +p50 +([\d.]+) ms")


def load(db: Cluster, accounts: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    subprocess.run([db.binary, "workload", "quillpay", "load", "--accounts", str(accounts)], check=True, capture_output=True)


def transfers(db: Cluster, options: str, seconds: int, each_second: Callable[[int], object] = int) -> list[tuple[int, float]]:
    """The commits of each second, and their median latency in milliseconds."""
    ports = ",".join(address.rsplit(":", 1)[1] for address in db.addresses)
    words = f"workload quillpay run --port {ports} {options} --seconds {seconds + 5} --audit-seconds 600 --timeout-ms 120000 --records {db.folder}/records"
    figures: list[tuple[int, float]] = []
    with subprocess.Popen([db.binary, *words.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        try:
            for found in filter(None, map(SECOND_LINE.match, run.stdout or [])):
                figures.append((int(found[1].replace(",", "")), float(found[2])))
                if len(figures) == seconds:
                    break
                each_second(len(figures))
        finally:
            run.kill()
    expect(len(figures) == seconds, "the load ended early")
    return figures


def rate_of(figures: list[tuple[int, float]]) -> int:
    return sum(commits for commits, _ in figures) // len(figures)


@case("hang", control=False, alone=True)
def three_thousand_clients_keep_their_rate_beside_unrelated_ddl(db: Cluster) -> None:
    load(db, 100_000)
    session = db.session()
    session("CREATE MATERIALIZED VIEW report AS SELECT 1")
    statements = {8: "CREATE TABLE unrelated (a int)", 10: "CREATE ROLE clerk", 12: "REFRESH MATERIALIZED VIEW report"}
    figures = transfers(db, "--style wallet --clients 3000", 16, lambda second: session(statements.get(second, "SELECT")))
    usual, late = rate_of(figures[3:8]), rate_of(figures[8:])
    expect(late > usual / 2, f"{usual} transfers a second became {late}")


@case("hang", control=False, coordinators=3, seconds=180, alone=True)
def ledger_transfers_at_seven_tenths_of_capacity_recover_from_a_stall(db: Cluster) -> None:
    def stall(second: int) -> None:
        if second == 8:
            with db.frozen("oracle-1", "oracle-2"):
                time.sleep(2)

    load(db, 400_000)
    rate = rate_of(transfers(db, "--style ledger --clients 600", 6)) * 7 // 10
    late_rate, late_ms = transfers(db, f"--style ledger --clients 9000 --pooled --rate {rate}", 38, stall)[-1]
    expect(late_ms < 1000, f"of {rate} a second, {late_rate} committed half a minute later, in {late_ms} ms")


@case("hang", control=False, alone=True)
def a_crowd_of_idempotent_transfers_keeps_the_rate_of_a_few(db: Cluster) -> None:
    load(db, 100_000)
    few, crowd = (rate_of(transfers(db, f"--style idempotent --skew zipf --clients {clients}", 12)[6:]) for clients in (16, 2000))
    expect(crowd > 0.7 * few, f"16 clients made {few} a second, and 2,000 made {crowd}")


@case("hang", control=False, coordinators=3, alone=True)
def a_whole_pool_that_pays_one_merchant_keeps_the_rate_of_a_few(db: Cluster) -> None:
    """Additions wait at no door. This does not fail every time."""
    load(db, 400_000)
    few, pool = (rate_of(transfers(db, f"--style pipelined --skew merchant --clients {clients}", 16)[8:]) for clients in (600, 12_000))
    expect(pool > 0.8 * few, "the pool made less than four fifths of the rate of 600 clients")


@case("promise", control=False)
def a_transfer_that_adds_to_one_row_twice_stays_on_the_fast_path(db: Cluster) -> None:
    """`WriteSet::add_round` (txn/coordinator/src/write_set/mod.rs) takes one change to each row."""
    session, add = db.session(), "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
    session("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)", "INSERT INTO accounts VALUES (1, 0)")
    for _ in range(5):
        session(f"{add}; {add}")
    [(fast,)] = session("SELECT sum(fast_path_calls) FROM ledgerline.statements WHERE query LIKE 'UPDATE accounts%'")
    expect(fast > 0, "every one took the plain route")
