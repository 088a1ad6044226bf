"""A driver's cancel works through a load balancer."""

import contextlib
import socket
import threading
import time
from concurrent.futures import wait

from rig import Session, beside, case, expect


@contextlib.contextmanager
def balancer(addresses):
    """Passes TCP through to each address in turn, as docs/operating/deploy.md says to."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def serve():
        with contextlib.suppress(OSError):
            for turn in range(100):
                client, (host, port) = listener.accept()[0], addresses[turn % len(addresses)].rsplit(":", 1)
                server = socket.create_connection((host, int(port)))
                for ends in ((client, server), (server, client)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    with listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


@case("promise")
def a_drivers_cancel_stops_its_statement_behind_a_load_balancer(db):
    """A CancelRequest is a new connection, which a balancer gives to any coordinator. `Seats::cancel` (sql/pgwire/src/service.rs) looks only
    among its own sessions, though the key names the right coordinator. So the cancel is dropped, and the write commits."""
    sql = db.session()
    sql("CREATE TABLE payments (id int PRIMARY KEY)")
    with balancer(db.addresses) as address:
        client = Session(address)
        answer = beside(client.error, "INSERT INTO payments SELECT 1 FROM pg_sleep(5)")
        time.sleep(1)
        client.connection.cancel_safe()
        wait([answer])
    outcome = (answer.result(), sql("SELECT count(*) FROM payments")[0][0])
    expect(outcome == ("57014", 0), f"cancelled 4 s before its end, the statement gave (error, rows stored) = {outcome}")
