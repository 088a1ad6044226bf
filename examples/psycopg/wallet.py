"""Tellers move money at once, each transfer exactly once, and then the books are checked.

usage: python wallet.py URL...
"""

import random
import sys
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import NamedTuple
from uuid import UUID, uuid4

import psycopg

ACCOUNTS = 20
TELLERS = 8
TRANSFERS_EACH = 100
MAX_ATTEMPTS = 50

# A conflict, a deadlock, an overload, and a commit whose outcome is unknown.
WORTH_A_RETRY = {"40001", "40P01", "53000", "40003"}


class Transfer(NamedTuple):
    id: UUID
    payer: int
    payee: int
    amount: Decimal

    @classmethod
    def at_random(cls):
        payer, payee = random.sample(range(1, ACCOUNTS + 1), 2)
        return cls(uuid4(), payer, payee, Decimal(random.randint(1, 5000)) / 100)


def pay(connection, transfer):
    """Makes the transfer unless an earlier attempt did, so it is always safe to call again."""
    with connection.transaction():
        recorded = connection.execute(
            "INSERT INTO transfers (id, payer, payee, amount) VALUES (%s, %s, %s, %s)"
            " ON CONFLICT (id) DO NOTHING",
            transfer,
        )
        if recorded.rowcount == 0:
            return
        # Taking accounts in order avoids deadlocks.
        legs = [(transfer.payer, -transfer.amount), (transfer.payee, transfer.amount)]
        for account, change in sorted(legs):
            connection.execute(
                "UPDATE accounts SET balance = balance + %s WHERE id = %s", (change, account)
            )


class Teller:
    """Holds one connection, and turns to the next server when that is lost."""

    def __init__(self, urls, first):
        self.urls = deque(urls)
        self.urls.rotate(-first)
        self.connection = None

    def retrying(self, work):
        for attempt in range(1, MAX_ATTEMPTS + 1):
            try:
                self.connection = self.connection or psycopg.connect(self.urls[0], autocommit=True)
                return work(self.connection)
            except psycopg.OperationalError as error:
                is_lost = self.connection is None or self.connection.broken
                if attempt == MAX_ATTEMPTS or not (is_lost or error.sqlstate in WORTH_A_RETRY):
                    raise
                if is_lost:
                    self.connection = None
                    self.urls.rotate(-1)
            time.sleep(random.uniform(0, min(0.002 * 2**attempt, 1)))

    def serve(self):
        """Returns the ids of the transfers that were paid. The others lacked the funds."""
        paid = []
        for _ in range(TRANSFERS_EACH):
            transfer = Transfer.at_random()
            try:
                self.retrying(lambda connection: pay(connection, transfer))
                paid.append(transfer.id)
            except psycopg.errors.CheckViolation:
                pass
        return paid


def books_agree(connection, paid):
    found = connection.execute(
        "SELECT count(*), count(*) FILTER (WHERE id = ANY (%s)),"
        " (SELECT count(*) FROM discrepancies) FROM transfers",
        [paid],
    )
    return found.fetchone() == (len(paid), len(paid), 0)


def main(urls):
    tellers = [Teller(urls, number) for number in range(TELLERS)]
    with ThreadPoolExecutor(TELLERS) as pool:
        paid = [id for ids in pool.map(Teller.serve, tellers) for id in ids]
    if not tellers[0].retrying(lambda connection: books_agree(connection, paid)):
        sys.exit("the books are wrong")
    print(f"{len(paid)} of {TELLERS * TRANSFERS_EACH} transfers paid, and the books agree")


if __name__ == "__main__":
    main(sys.argv[1:] or sys.exit(__doc__))
