"""Logins beside a host's own failing connections: journal/bugs/fx-logins-beside-many-failures.md."""

import contextlib
import threading
import time

import psycopg
from rig import case, expect


@case("promise", control=False)
def a_wrong_password_waits_about_a_second_however_many_from_its_address_keep_failing(db):
    """Promise 75. Refusals for one address and role queue (postgres/src/authentication/throttle.rs)."""
    deadline = time.monotonic() + 12

    def keep_failing():
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.Error):
                db.session(password="stale")

    pool = [threading.Thread(target=keep_failing, daemon=True) for _ in range(120)]
    for connection in pool:
        connection.start()
    time.sleep(8)
    began = time.monotonic()
    with contextlib.suppress(psycopg.Error):
        db.session(password="stale")
    waited = time.monotonic() - began
    expect(waited < 2, f"a wrong password waited {waited:.1f} s")
