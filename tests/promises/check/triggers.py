"""Partitioned entries, which a trigger posts to partitioned cards. Entries are upserted, amended, moved and deleted, and cards change plans.

There are three such books, so that a breach in one hides none in another. In `rewired` the trigger keeps being replaced by another
of a new name. In `charged` a change of plan fires a trigger that writes the same card, which must be refused or else be kept.
"""

from collections.abc import Iterator

from client import LEVELS, READ_COMMITTED, Client
from history import History, Verdicts

BOOKS, CARDS, PARTS = ("steady", "rewired", "charged"), 40, 3
# What a transfer's two entries must come to in each form, as a multiple of its amount.
FACTORS = {"insert": 1, "copy": 1, "repeat": 1, "upsert": 2, "amend": 3, "move": 1, "void": 0}


def flaws(book: str) -> str:
    legs = f"SELECT card AS id, amount FROM {book}_entries UNION ALL SELECT id, -balance FROM {book}_cards"
    return f"SELECT id, sum(amount) FROM ({legs}) AS legs GROUP BY id HAVING sum(amount) <> 0"


def posting(book: str, version: int) -> str:
    return f"CREATE TRIGGER post_{version} AFTER INSERT OR UPDATE OR DELETE ON {book}_entries FOR EACH ROW EXECUTE FUNCTION {book}_post()"


FINAL = {f"{book}_entries": f"SELECT op, sum(abs(amount)) FROM {book}_entries GROUP BY op" for book in BOOKS}
FINAL |= {f"{book}-flaws": flaws(book) for book in BOOKS}


def setup() -> Iterator[str]:
    for book in BOOKS:
        yield f"CREATE TABLE {book}_cards (id int PRIMARY KEY, balance bigint DEFAULT 0, plan bigint) PARTITION BY HASH (id)"
        yield f"CREATE TABLE {book}_entries (op bigint, leg int, card int, amount bigint, PRIMARY KEY (op, leg)) PARTITION BY LIST (leg)"
        for n in range(PARTS):
            yield f"CREATE TABLE {book}_cards_{n} PARTITION OF {book}_cards FOR VALUES WITH (MODULUS {PARTS}, REMAINDER {n})"
            yield f"CREATE TABLE {book}_entries_{n} PARTITION OF {book}_entries {f'FOR VALUES IN ({n})' if n else 'DEFAULT'}"
        yield f"CREATE INDEX ON {book}_cards (balance)"
        yield f"INSERT INTO {book}_cards (id) SELECT generate_series(0, {CARDS - 1})"
        yield f"""CREATE FUNCTION {book}_post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF TG_OP <> 'INSERT' THEN UPDATE {book}_cards SET balance = balance - OLD.amount WHERE id = OLD.card; END IF;
            IF TG_OP <> 'DELETE' THEN UPDATE {book}_cards SET balance = balance + NEW.amount WHERE id = NEW.card; END IF;
            RETURN NULL; END $$"""
        yield posting(book, 0)
    yield """CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO charged_entries VALUES (NEW.plan, 0, NEW.id, -5); RETURN NEW; END $$"""
    yield "CREATE TRIGGER charge BEFORE UPDATE OF plan ON charged_cards FOR EACH ROW EXECUTE FUNCTION charge()"


def post(client: Client) -> None:
    book, form, amount = client.pick(*BOOKS), client.pick(*FACTORS), client.random.randint(1, 99)
    (low, high), entries = sorted(client.random.sample(range(CARDS), 2)), f"{book}_entries"
    with client.op("posting", wrote=form != "void", book=book, form=form, due=2 * amount * FACTORS[form]) as op:
        insert = f"INSERT INTO {entries} AS e VALUES (%s, 1, %s, %s), (%s, 2, %s, %s)"
        values = (op["id"], low, -amount, op["id"], high, amount)
        if form == "copy":
            op(f"COPY {entries} FROM STDIN", copy=[b"%d\t1\t%d\t%d\n%d\t2\t%d\t%d\n" % values])
            return
        sequels: dict[str, list[tuple[object, ...]]] = {
            "insert": [],
            "repeat": [(f"{insert} ON CONFLICT DO NOTHING", *values)],
            "upsert": [(f"{insert} ON CONFLICT (op, leg) DO UPDATE SET amount = e.amount + excluded.amount", *values)],
            "amend": [(f"UPDATE {entries} SET amount = 3 * amount WHERE op = %s", op["id"])],
            "move": [(f"UPDATE {entries} SET leg = leg + 2 WHERE op = %s", op["id"])],
            "void": [(f"DELETE FROM {entries} WHERE op = %s", op["id"])],
        }
        op.run(client.chance(0.5), f"BEGIN ISOLATION LEVEL {client.pick(*LEVELS)}", (insert, *values), *sequels[form], "COMMIT")


def change_plan(client: Client) -> None:
    book = client.pick(*BOOKS)
    upsert = f"INSERT INTO {book}_cards (plan, id) VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET plan = excluded.plan"
    with client.op("plan-change", book=book, expects=["27000"] * (book == "charged")) as op:
        op(client.pick(upsert, f"UPDATE {book}_cards SET plan = %s WHERE id = %s"), op["id"], client.random.randrange(CARDS))


def rewire(client: Client) -> None:
    """Two names take turns, so that triggers which outlive their DROP cannot pile up."""
    with client.op("rewiring") as op:
        named = "SELECT tgname FROM pg_trigger WHERE tgrelid = 'rewired_entries'::regclass"
        [[name]] = op.run(False, READ_COMMITTED, "LOCK rewired_entries", named)[2]
        op.run(client.chance(0.5), f"DROP TRIGGER {name} ON rewired_entries", posting("rewired", int(name == "post_0")), "COMMIT")


def audit(client: Client) -> None:
    with client.op("cards-audit", book=client.pick(*BOOKS), expects=["XX002"]) as op:
        op["flaws"] = op(flaws(op["book"]))[:4]
        op(f"SELECT ledgerline.check_index('{op['book']}_cards_{client.random.randrange(PARTS)}_balance_idx')")


CREW = [(post, 3, 0.03), (change_plan, 1, 0.1), (rewire, 1, 3), (audit, 1, 0.3)]


def check(history: History, verdicts: Verdicts) -> None:
    sums = {book: dict(history.final(f"{book}_entries")) for book in BOOKS}
    for op in history.of("posting"):
        found = sums[op["book"]].get(op["id"], 0)
        verdicts.expect("triggers", found in (0, op["due"]), f"{op['book']} entries come to {found}, and not to {op['due']}", op)
        if op["due"]:
            verdicts.fate(op, found > 0, "a pair of entries")
    for op in history.of("cards-audit"):
        if "flaws" in op:
            verdicts.expect("triggers", not op["flaws"], f"{op['book']} cards differed from their entries by {op['flaws']}", op)
            verdicts.expect("triggers", op.get("error") != "XX002", f"{op['book']} cards differed from their index", op)
    for book in BOOKS:
        left = history.final(f"{book}-flaws")
        verdicts.expect("triggers", not left, f"at the end, {book} cards differ from their entries by {left[:4]}")
