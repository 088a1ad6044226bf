"""A node does not join a running cluster that is too old for a rolling upgrade."""

import socket
import struct
import subprocess
import zlib

from rig import beside, case, expect
from upgraded_bodies import unpack


def answer_as_version_6(listener):
    """As an oracle of 0.4.0 does: it hangs up unless the caller's versions include its own, which each of its frames names."""
    with listener.accept()[0] as peer, peer.makefile("rb") as stream:
        length, _ = struct.unpack("<II", stream.read(8))
        oldest, newest = stream.read(length)[:2]
        if oldest <= 6 <= newest:
            frame = bytes([6, 6]) + bytes(17)
            size = struct.pack("<I", len(frame))
            peer.sendall(size + struct.pack("<I", zlib.crc32(size + frame)) + frame)


@case("promise", coordinators=1, control=False)
def a_node_leaves_its_data_directory_to_0_4_0_while_that_runs_the_oracles(db):
    directory = unpack(db, "bodies-6") / "cluster" / "data-1"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        beside(answer_as_version_6, listener)
        oracle = f"127.0.0.1:{listener.getsockname()[1]}"
        start = [db.binary, "start", "--role", "data", "--insecure", "--dir", directory, "--listen", "127.0.0.1:7999", "--join", oracle]
        done = subprocess.run(start, capture_output=True, text=True, timeout=60)
    expect(done.returncode and "runs a cluster of version 6" in done.stderr, done.stderr)
    expect((directory / "FORMAT").read_text().endswith("format 6\n"), "0.4.0 can no longer open it")
