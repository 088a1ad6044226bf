"""What `recover` still cannot do."""

from rig import *


def must(db, *words):
    done = db.command(*words)
    expect(not done.returncode, f"the setting up failed: {done.stderr}")


def status(db):
    return json.loads(db.command("status", "--json").stdout)


def restart_in_group(db, name, group):
    """A node's group id lets nftables tell its connections from others'."""
    subprocess.run([db.binary, "local", "restart", name, "--dir", db.folder], group=group, check=True, capture_output=True)
    db.pids[name] = next(node["pid"] for node in db.nodes() if node["name"] == name)


@case("wrong", control=False)
def a_coordinator_that_missed_a_recovery_reads_no_stale_rows_on_its_return(db):
    """It joined through two oracles that were cut off, and that `recover` then gave up while they still ran. It misses the recovery, and reads
    before its next question to a data node (placement/src/client.rs `confirm_admission`). No request says whose timestamp it bears."""
    evicted, beyond, between = ("oracle-1", "oracle-2"), 1001, 1002
    for name in evicted:
        restart_in_group(db, name, beyond)
        time.sleep(1)
    other = db.session(1)
    other("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    time.sleep(4)
    ports = {node["name"]: node["address"].rsplit(":", 1)[1] for node in status(db)["nodes"]}
    last, theirs = ports["oracle-3"], ", ".join(ports.pop(name) for name in evicted)
    rules = f"""table ip cut {{ chain out {{ type filter hook output priority 0
        meta skgid {beyond} tcp dport {{ {", ".join(ports.values())} }} drop
        meta skgid != {{ {beyond}, {between} }} tcp dport {{ {theirs} }} drop
        meta skgid {between} tcp dport {last} drop
    }}; }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(4)
    with contextlib.suppress(subprocess.TimeoutExpired):  # It may wait for the cluster to be whole.
        subprocess.run([db.binary, "local", "add", "--role", "coordinator", "--dir", db.folder], group=between, capture_output=True, timeout=15)
    db.addresses = [node["sql_address"] for node in db.nodes("coordinator")]
    astray = db.session(2)
    astray("SET statement_timeout = 5000", "SELECT sum(n) FROM t")
    data = ", ".join(port for name, port in ports.items() if name.startswith("data"))
    rules = f"table ip away {{ chain out {{ type filter hook output priority 0; meta skgid {between} tcp dport {{ {data} }} reject with tcp reset; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    must(db, "recover", "--yes")
    for name in evicted:
        db.pids.pop(name)  # They may stop, if they hear of it.
    time.sleep(3)
    other("UPDATE t SET n = 1 WHERE id = 1")
    with contextlib.suppress(psycopg.OperationalError):  # To refuse is fair.
        read = beside(astray, "SELECT sum(n) FROM t")
        time.sleep(0.2)
        subprocess.run(["nft", "delete", "table", "ip", "away"], check=True)
        found = read.result()
        expect(found == [(1,)], f"a commit was acknowledged, and a later transaction read {found}")
