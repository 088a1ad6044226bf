"""A portal reads as of its Bind: journal/bugs/bound-portal-shows-later-commits.md. libpq cannot bind without executing."""

import base64
import hashlib
import hmac
import os
import socket
import ssl
import struct

from rig import Database, case, expect


class Wire:
    """A connection that is spoken to in the protocol's own messages."""

    def __init__(self, address: str) -> None:
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=30)
        self.socket.sendall(struct.pack("!ii", 8, 80877103))
        if self.socket.recv(1) == b"S":
            context = ssl.create_default_context(cafile=os.environ.get("PGSSLROOTCERT"))
            self.socket = context.wrap_socket(self.socket, server_hostname=host)
        self.replies = self.socket.makefile("rb")
        names = f"user\0{os.environ['PGUSER']}\0database\0{os.environ['PGDATABASE']}\0\0"
        self.send(b"", struct.pack("!i", 3 << 16) + names.encode())
        if self.receive()[1] != bytes(4):
            self.prove_password()
        self.values()

    def send(self, kind: bytes, body: bytes) -> None:
        self.socket.sendall(kind + struct.pack("!i", len(body) + 4) + body)

    def receive(self) -> tuple[bytes, bytes]:
        kind, length = struct.unpack("!ci", self.replies.read(5))
        body = self.replies.read(length - 4)
        expect(kind != b"E", f"the server said {body!r}")
        return kind, body

    def prove_password(self) -> None:
        first = b"n=,r=" + os.urandom(12).hex().encode()
        self.send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first)
        challenge = self.receive()[1][4:]
        nonce, salt, rounds = (field[2:] for field in challenge.split(b","))
        salted = hashlib.pbkdf2_hmac("sha256", os.environ["PGPASSWORD"].encode(), base64.b64decode(salt), int(rounds))
        key, last = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + nonce
        signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([first, challenge, last]), "sha256")
        self.send(b"p", last + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature, strict=True))))

    def values(self) -> list[bytes]:
        """The only value of each row, until the server is ready again."""
        values = []
        while (reply := self.receive())[0] != b"Z":
            if reply[0] == b"D":
                values.append(reply[1][6:])
        return values

    def exchange(self, *messages: tuple[bytes, bytes]) -> list[bytes]:
        for kind, body in messages:
            self.send(kind, body)
        return self.values()


def execute_after_a_commit(db: Database, query: bytes, change: str) -> None:
    rival, reader, sync = db.session(1), Wire(db.addresses[0]), (b"S", b"")
    rival("CREATE TABLE t AS SELECT 0 n")
    reader.exchange((b"Q", b"BEGIN\0"))
    reader.exchange((b"P", b"\0" + query + bytes(3)), (b"B", b"p\0\0" + bytes(6)), sync)
    rival(change)
    values = reader.exchange((b"E", b"p\0" + bytes(4)), sync)
    expect(values == [b"0"], f"the portal gave {b', '.join(values).decode()}")


@case("promise")
def a_portal_shows_no_commit_that_followed_its_bind(db: Database) -> None:
    execute_after_a_commit(db, b"SELECT n FROM t", "UPDATE t SET n = 5")


@case("promise")
def a_locking_portal_shows_no_row_that_followed_its_bind(db: Database) -> None:
    execute_after_a_commit(db, b"SELECT n FROM t ORDER BY n FOR UPDATE", "INSERT INTO t VALUES (5)")
