"""A forced recovery keeps the additions that were committing as it began."""

import contextlib
import re
import signal
import subprocess
import time

from rig import beside, case, expect
from steps import insist, status

SHOPS = "CREATE TABLE shops (id int PRIMARY KEY, balance int); CREATE TABLE sales (shop int, id bigint, PRIMARY KEY (shop, id))"
SALE = "BEGIN; UPDATE shops SET balance = balance + 1 WHERE id = {0}; INSERT INTO sales VALUES ({0}, {1}); COMMIT"


def recover(db):
    """Runs it, and returns its verdict. It is held up for a second once the cluster has stopped, as by a slow link."""
    run = subprocess.Popen([db.binary, "recover", "--yes", "--dir", db.folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for _ in range(3000):
        if run.poll() is not None or "has stopped the cluster" in db.log("data-1"):
            break
        time.sleep(0.01)
    time.sleep(0.05)
    run.send_signal(signal.SIGSTOP)
    time.sleep(1)
    run.send_signal(signal.SIGCONT)
    lines = run.communicate(timeout=90)[0].splitlines()
    return " ".join(line for line in lines if re.match("no last copy|nothing was|any commit|the cluster is as|error", line))


def check_shops(db, verdict):
    books = insist(db, "SELECT id, balance, (SELECT count(*) FROM sales WHERE shop = shops.id) FROM shops")
    torn = [f"shop {shop} has {balance} after {sales} sales of 1" for shop, balance, sales in books if balance != sales]
    expect(not torn, f"{len(torn)} torn, as {torn[:1]}, though recover said: {verdict}")


def cutter(db, name):
    """A function that drops whatever this process sends on its present connections to data nodes."""
    ports = {node["address"].rsplit(":", 1)[1] for node in status(db)["nodes"] if node["role"] == "data"}
    sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()
    ends = [[it.rsplit(":", 1)[1] for it in line.split()[3:5]] for line in sockets if f"pid={db.pids[name]}," in line]
    own = ", ".join(local for local, peer in ends if peer in ports)
    rule = f"table ip cut {{ chain c {{ type filter hook output priority 0; tcp sport {{ {own} }} drop; }}; }}"
    return lambda: subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)


def lose_two_oracles_amid(db, warm_up, first, second):
    """Both are acknowledged, but the shards hear only of the `second`: the coordinator of the `first` is lost too."""
    one, other = db.session(0), db.session(1)
    for number in range(100):
        [one, other][number % 2](warm_up(number))
        time.sleep(0.01)
    oracle, cut = status(db)["oracle"], cutter(db, "coordinator-1")
    one(warm_up(100)), other(warm_up(101))
    with db.frozen(oracle["leader"]):
        answer = beside(one, first)
        time.sleep(0.03)
        cut()
    answer.result(5)
    other(second)
    time.sleep(0.01)
    db.kill(oracle["leader"], next(it for it in oracle["replicas"] if it != oracle["leader"]), "coordinator-1")
    db.addresses = db.addresses[1:]
    time.sleep(2)


@case("lost", control=False)
def recover_keeps_an_addition_whose_shard_had_heard_only_of_a_later_one(db):
    insist(db, SHOPS, "INSERT INTO shops VALUES (1, 0)")
    lose_two_oracles_amid(db, lambda number: SALE.format(1, number), SALE.format(1, 102), SALE.format(1, 103))
    check_shops(db, recover(db))


@contextlib.contextmanager
def selling(db, shops, sale):
    """Sixteen clients at each coordinator, which send their sales whole."""
    script, picks = db.folder / "sale.sql", " ".join(f"when :pick = {place} then {shop}" for place, shop in enumerate(shops))
    variables = f"\\set pick random(0, {len(shops) - 1})\n\\set shop case {picks} end\n\\set sale random(1, {10**18})\n"
    script.write_text(variables + sale.format(":shop", ":sale").replace(";", "\\;") + ";\n")
    ends = [address.rsplit(":", 1) for address in db.addresses]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    runs = [subprocess.Popen(["pgbench", "-n", "-c16", "-T60", "-f", script, "-h", host, "-p", port], **quiet) for host, port in ends]
    try:
        yield
    finally:
        for run in runs:
            run.kill()
            run.wait()


def recover_one_shard_under_load(db, sale=SALE):
    """Of five data nodes, data-3, data-4 and data-5 hold shard 2. Its survivor has kept up, and no sale goes to it."""
    insist(db, SHOPS, "INSERT INTO shops SELECT generate_series(1, 12), 0")
    for number in range(len(db.addresses)):
        db.session(number)(sale.format(1, number))
    time.sleep(3)
    db.kill("data-4", "data-5")
    time.sleep(1)
    probes = {shop: beside(db.session().error, "SET statement_timeout = 1500", f"SELECT FROM shops WHERE id = {shop}") for shop in range(1, 13)}
    with selling(db, [shop for shop, error in probes.items() if not error.result()][:4], sale):
        time.sleep(2)
        verdict = beside(recover, db)
        # Load alone does it about once in five runs. Coordinators that stall for 50 ms in turn make it likely.
        for turn in range(2000):
            if verdict.done():
                break
            with db.frozen(f"coordinator-{turn % len(db.addresses) + 1}"):
                time.sleep(0.05)
        verdict = verdict.result()
    return verdict


@case("lost", control=False, data_nodes=5, coordinators=4)
def recover_of_one_shard_loses_no_addition_at_the_shards_that_were_serving(db):
    check_shops(db, recover_one_shard_under_load(db))
