"""A notification arrives as it was sent, or its listener is ended."""

import time

from rig import case, expect


@case("wrong")
def a_listener_is_ended_by_a_payload_that_its_encoding_lacks(db):
    sender, listener, heard = db.session(0), db.session(1, client_encoding="LATIN1"), []
    listener.connection.add_notify_handler(lambda it: heard.append(it.payload))
    listener("LISTEN prices")
    sender("NOTIFY prices, '5 £'", "NOTIFY prices, '5 €'")
    deadline = time.monotonic() + 20
    while len(heard) < 2 and not listener.connection.closed and time.monotonic() < deadline:
        listener.error("SELECT 1")
    expect(listener.connection.closed and set(heard) <= {"5 £"}, f"it heard {heard}")
