"""A partitioned daybook, whose balances are kept by a trigger. Rows move between its partitions, which are detached and indexed meanwhile."""

from collections.abc import Iterator

from client import LEVELS, READ_COMMITTED, Client
from history import History, Verdicts

TILLS = 300
FLAWS = """SELECT (SELECT coalesce(sum(cents), 0) FROM daybook)::bigint,
    (SELECT count(*) FROM (SELECT FROM daybook GROUP BY op, state HAVING count(*) <> 2) AS torn),
    (SELECT count(*) FROM tills LEFT JOIN (SELECT till AS id, sum(cents) AS due FROM daybook GROUP BY till) AS sums USING (id)
        WHERE cents <> coalesce(due, 0))"""
INDEX = "daybook_passing ON daybook_open (till, op)"
BUILDS = ([f"CREATE INDEX {INDEX}"], [f"CREATE UNIQUE INDEX {INDEX}"], [f"CREATE INDEX CONCURRENTLY {INDEX}"], ["BEGIN", f"CREATE UNIQUE INDEX {INDEX}", "COMMIT"])
FINAL = {"daybook": "SELECT op, min(state) FROM daybook GROUP BY op", "daybook-flaws": FLAWS}


def setup() -> Iterator[str]:
    yield "CREATE TABLE tills (id int PRIMARY KEY, cents bigint)"
    yield f"INSERT INTO tills SELECT n, 0 FROM generate_series(0, {TILLS - 1}) AS n"
    yield "CREATE TABLE daybook (op bigint, till int, cents bigint, state text DEFAULT 'open', PRIMARY KEY (op, till, state)) PARTITION BY LIST (state)"
    yield "CREATE TABLE daybook_open PARTITION OF daybook FOR VALUES IN ('open')"
    yield "CREATE TABLE daybook_settled PARTITION OF daybook FOR VALUES IN ('settled')"
    yield """CREATE FUNCTION keep_till() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF TG_OP = 'INSERT' THEN UPDATE tills SET cents = cents + NEW.cents WHERE id = NEW.till;
        ELSE UPDATE tills SET cents = cents - OLD.cents WHERE id = OLD.till; END IF;
        RETURN NULL; END $$"""
    yield "CREATE TRIGGER keep_till AFTER INSERT OR DELETE ON daybook FOR EACH ROW EXECUTE FUNCTION keep_till()"


def post(client: Client) -> None:
    low, high = sorted(client.random.sample(range(TILLS), 2))
    cents, begin = client.random.randint(1, 9999), f"BEGIN ISOLATION LEVEL {client.pick(*LEVELS)}"
    with client.op("posting", wrote=True) as op:
        insert = ("INSERT INTO daybook VALUES (%s, %s, %s), (%s, %s, %s)", op["id"], low, -cents, op["id"], high, cents)
        op.run(client.chance(0.5), *client.pick([insert], [begin, insert, "COMMIT"]))
    if op["outcome"] == "ok" and client.chance(0.4):
        with client.op("settling", elsewhere=True, wrote=True, posting=op["id"]) as move:
            move.run(client.chance(0.5), begin, ("UPDATE daybook SET state = 'settled' WHERE op = %s", op["id"]), "COMMIT")


def audit(client: Client) -> None:
    with client.op("daybook-audit") as op:
        (op["flaws"],) = op(FLAWS)


def reattach(client: Client) -> None:
    """In one transaction, so nobody may find the partition missing."""
    with client.op("reattach") as op:
        attach = "ALTER TABLE daybook ATTACH PARTITION daybook_settled FOR VALUES IN ('settled')"
        op.run(False, READ_COMMITTED, "ALTER TABLE daybook DETACH PARTITION daybook_settled", attach, "COMMIT")


def build_index(client: Client) -> None:
    with client.op("unbuild") as op:
        op("DROP INDEX IF EXISTS daybook_passing")
    if op["outcome"] == "ok":
        # An earlier build whose outcome is unknown may take the name first.
        with client.op("build", expects=["42P07"] * ("unknown" in client.memory)) as op:
            op.run(False, *client.pick(*BUILDS))
        client.memory = [op["outcome"]]
    if op["outcome"] == "ok":
        with client.op("built", elsewhere=True, expects=["XX002"]) as op:
            till, rows = client.random.randrange(TILLS), "SELECT count(*), sum(op) FROM daybook_open WHERE"
            reads = (f"{rows} till = {till}", f"{rows} till + 0 = {till}", "SELECT ledgerline.check_index('daybook_passing')")
            op["found"] = op.run(False, "BEGIN ISOLATION LEVEL REPEATABLE READ", *reads, "COMMIT")[1:3]


CREW = [(post, 3, 0.1), (audit, 1, 1), (reattach, 1, 5), (build_index, 1, 2)]


def check(history: History, verdicts: Verdicts) -> None:
    states = dict(history.final("daybook"))
    for op in history.of("posting"):
        verdicts.fate(op, op["id"] in states, "a posting")
    for op in history.of("settling"):
        verdicts.fate(op, states.get(op["posting"]) == "settled", "a move to another partition")
    (flaws,) = history.final("daybook-flaws")
    verdicts.expect("triggers", not any(flaws), f"the daybook ends out by {flaws}")
    for op in history.of("daybook-audit"):
        if "flaws" in op:
            verdicts.expect("triggers", not any(op["flaws"]), f"the daybook was out by {op['flaws']}", op)
    for op in history.of("built"):
        if "found" in op or op.get("error") == "XX002":
            verdicts.expect("builds", "found" in op and op["found"][0] == op["found"][1], "a new index does not match its table", op)
