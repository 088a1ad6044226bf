"""Payrolls that commit after each payment, beside shoppers who change the same rows. Their clients retry just when the manual says to."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator

from client import READ_COMMITTED, Client
from history import History, Verdicts

STAFF, MOST_TRIES = 12, 5
# After these the manual says that nothing is left of the request, and that it should be run again.
RUN_AGAIN = ("40001", "40P01", "53000", "57P01", "08006")
PAYMENTS = {
    "by_key": "UPDATE staff SET wages = wages + 1 WHERE id = who",
    "by_name": "UPDATE staff SET wages = wages + 1 WHERE name = 'n' || who",
    "by_lock": "SELECT wages INTO had FROM staff WHERE id = who FOR UPDATE; UPDATE staff SET wages = had + 1 WHERE id = who",
    "by_upsert": "INSERT INTO staff (id) VALUES (who) ON CONFLICT (id) DO UPDATE SET wages = staff.wages + 1",
    "by_handler": """BEGIN UPDATE staff SET wages = wages + 7 WHERE id = who; RAISE EXCEPTION 'too much';
        EXCEPTION WHEN raise_exception THEN UPDATE staff SET wages = wages + 1 WHERE id = who; END""",
}
FLAWS = "SELECT id, wages FROM staff LEFT JOIN (SELECT payee AS id, count(*) AS n FROM payslips GROUP BY 1) AS s USING (id)"
FLAWS += " WHERE wages <> coalesce(n, 0)"
FINAL = {"payslips": "SELECT op, payee FROM payslips", "staff-flaws": FLAWS}


def setup() -> Iterator[str]:
    yield "CREATE TABLE staff (id int PRIMARY KEY, name text UNIQUE, wages bigint DEFAULT 0, spent bigint DEFAULT 0)"
    yield f"INSERT INTO staff (id, name) SELECT n, 'n' || n FROM generate_series(0, {STAFF - 1}) AS n"
    yield "CREATE TABLE payslips (op bigint, payee int)"
    for form, payment in PAYMENTS.items():
        yield f"""CREATE PROCEDURE pay_{form}(request bigint, low int, high int) LANGUAGE plpgsql AS $$ DECLARE had bigint; BEGIN
            FOR who IN low..high LOOP
                {payment}; INSERT INTO payslips VALUES (request, who); COMMIT;
                IF who & 3 = 0 THEN INSERT INTO payslips VALUES (request, who); ROLLBACK; END IF;
            END LOOP; END $$"""


def pay_wages(client: Client) -> None:
    form, low = client.pick(*PAYMENTS), client.random.randrange(STAFF)
    high = min(STAFF - 1, low + client.pick(0, 1, 3, 6))
    for _ in range(MOST_TRIES):
        with client.op("wages", form=form, due=list(range(low, high + 1))) as op:
            if client.chance(0.8):
                op(f"CALL pay_{form}(%s, %s, %s)", op["id"], low, high)
            else:
                op(f"DO $$ BEGIN CALL pay_{form}({op['id']}, {low}, {high}); END $$")
        if op.get("error") not in RUN_AGAIN:
            return
        time.sleep(0.05)


def shop(client: Client) -> None:
    with client.op("shopping") as op:
        op.run(False, READ_COMMITTED, ("UPDATE staff SET spent = spent + 1 WHERE id = %s", client.random.randrange(STAFF)))
        time.sleep(client.random.uniform(0, 0.02))
        op("COMMIT")


def audit(client: Client) -> None:
    with client.op("wages-audit") as op:
        op["flaws"] = op(FLAWS)


CREW = [(pay_wages, 2, 0.05), (shop, 1, 0.02), (audit, 1, 0.5)]


def check(history: History, verdicts: Verdicts) -> None:
    slips = defaultdict(list)
    for id, payee in sorted(history.final("payslips")):
        slips[id].append(payee)
    for op in history.of("wages"):
        paid, what = slips[op["id"]], f"a payroll for {op['due']}"
        verdicts.expect("procedures", paid == op["due"][: len(paid)], f"one call of {what} paid {dict(Counter(paid))}", op)
        if op["outcome"] == "ok":
            verdicts.expect("saved", len(paid) >= len(op["due"]), f"{what} was acknowledged, and paid only {paid}", op)
        elif op.get("error") in RUN_AGAIN:
            verdicts.expect("procedures", not paid, f"{what} had paid {paid}, and was told by {op['error']} to run again", op)
    for op in history.of("wages-audit"):
        if "flaws" in op:
            verdicts.expect("whole", not op["flaws"], f"wages did not match their payslips: {op['flaws']}", op)
    verdicts.expect("books", not history.final("staff-flaws"), f"wages do not match their payslips: {history.final('staff-flaws')}")
