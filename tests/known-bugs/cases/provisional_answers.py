"""A client sees nothing of a run that may yet be taken back, however large its result."""

import contextlib
import ctypes
import struct
import time

import psycopg
from rig import case, expect

# A coordinator holds back 38 MiB of a result under LEDGERLINE_MEMORY=1GiB. These cases pass that with 80 MB, so give it no more than that.
CLAIM = "UPDATE documents SET token = gen_random_uuid() WHERE id = ANY(%s) RETURNING id, token, body"
LARGE, SMALL = list(range(1, 81)), [101, 102]


def documents(sql):
    sql(
        "CREATE TABLE documents (id int PRIMARY KEY, token uuid, body text)",
        "INSERT INTO documents VALUES (101, NULL, ''), (102, NULL, '')",
        *(f"INSERT INTO documents SELECT n, NULL, repeat('x', 1000000) FROM generate_series({n}, {n + 9}) n" for n in LARGE[::10]),
    )


@case("wrong", seconds=240)
def a_large_returning_gives_each_row_once_after_an_unrelated_create_table(db):
    sql, other = db.session(prepare_threshold=0), db.session(1)
    documents(sql)
    sql("SET default_transaction_isolation = 'read committed'")
    for attempt in range(8):
        for _ in range(3):
            sql("BEGIN")
            sql.connection.execute(CLAIM, [str(set(SMALL))])
            sql("COMMIT")
        sql("BEGIN", "SELECT 1 FROM documents WHERE id = 101")
        other(f"CREATE TABLE unrelated_{attempt} ()")
        given = [row[:2] for row in sql.connection.execute(CLAIM, [str(set(LARGE))])]
        sql("COMMIT")
        stored = set(sql("SELECT id, token FROM documents WHERE id <= 80"))
        expect(len(given) == 80 and set(given) == stored, f"80 rows were updated and {len(given)} returned, {len(set(given) - stored)} with tokens that were never stored")


@case("crash")
def a_coordinator_outlives_a_timeout_during_a_large_returning(db):
    sql = db.session()
    documents(sql)
    sql("CREATE ROLE clerk LOGIN PASSWORD 'clerk-clerk-clerk'", "GRANT SELECT, UPDATE ON documents TO clerk")
    claim = CLAIM.replace("%s", "$1").encode()
    for _ in range(3):
        clerk = db.session(user="clerk", password="clerk-clerk-clerk")
        clerk("SET default_transaction_isolation = 'read committed'", "SET statement_timeout = 4000")
        link = clerk.connection.pgconn
        for _ in range(3):
            clerk("BEGIN")
            link.exec_params(claim, [b"{101,102}"])
            clerk("COMMIT")
        clerk("BEGIN")
        link.send_query_params(claim, [str(set(LARGE)).encode()])
        link.flush()
        time.sleep(5)  # The client is slow to read its rows.
        with contextlib.suppress(psycopg.Error):
            while link.get_result():
                pass
        clerk.connection.close()
        expect(sql.error("SELECT 1") is None, "another session of that coordinator has lost its connection")


@case("crash", seconds=240, alone=True)
def a_coordinator_outlives_an_unrelated_create_table_just_before_a_large_returning(db):
    sql, other = db.session(), db.session(1)
    documents(sql)
    sql("SET default_transaction_isolation = 'read committed'")
    for attempt in range(12):
        for ids in (SMALL, SMALL, SMALL, LARGE):
            sql("BEGIN")
            if ids is LARGE:
                other(f"CREATE TABLE unrelated_{attempt} ()")
            expect(len(sql.connection.execute(CLAIM, [str(set(ids))]).fetchall()) == len(ids), "rows came twice")
            sql("COMMIT")


def message(tag, body=b""):
    return tag + struct.pack("!i", len(body) + 4) + body


@case("crash", control=False)
def a_coordinator_outlives_a_feed_that_is_started_behind_a_parse_with_no_sync(db):
    sql = db.session()
    sql("CREATE TABLE t (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    consumer = db.session(replication="database")
    feed = consumer.connection.pgconn
    for _ in range(3):
        feed.exec_params(b"SELECT * FROM t WHERE id = $1", [b"1"])
    # libpq cannot send a simple query behind a Parse, so these go to its TLS stream by hand.
    raw_send(feed, message(b"P", b"\0SELECT * FROM t WHERE id = $1\0\0\0") + message(b"Q", b"START_REPLICATION SLOT s LOGICAL 0/0\0"))
    time.sleep(2)
    raw_send(feed, message(b"c"))
    time.sleep(2)
    expect(sql.error("SELECT 1") is None, "another session of that coordinator has lost its connection")


def raw_send(link, data):
    libpq = ctypes.CDLL(next(line.split()[-1] for line in open("/proc/self/maps") if "libpq" in line))
    libpq.PQsslStruct.restype = ctypes.c_void_p
    stream = libpq.PQsslStruct(ctypes.c_void_p(link.pgconn_ptr), b"OpenSSL")
    expect(libpq.SSL_write(ctypes.c_void_p(stream), data, len(data)) == len(data), "the harness could not write")
