"""A consumer that stops reading holds up nobody else."""

import select

from rig import beside, case, expect

LONG = "SELECT count(*) FROM generate_series(1, 300000)"


def read(stream, size):
    while size > 0:
        taken, _ = stream.get_copy_data(1)
        expect(taken >= 0, "the feed has ended")
        size -= taken
        if not taken:
            select.select([stream.socket], [], [], 1)
            stream.consume_input()


@case("hang", seconds=300)
def a_consumer_that_pauses_holds_up_no_long_statement(db):
    writer, bystander = db.session(1), db.session(0)
    writer("CREATE TABLE big (id int PRIMARY KEY, pad text)", "CREATE PUBLICATION p FOR TABLE big")
    writer("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    for first in range(0, 60_000, 200):
        writer(f"INSERT INTO big SELECT generate_series({first}, {first + 199}), repeat('x', 1000)")
    bystander("SET statement_timeout = '30s'")
    for _ in range(8):
        consumer = db.session(0, replication="database")
        stream = consumer.connection.pgconn
        stream.exec_(b"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')")
        errors = beside(bystander.error, *[LONG] * 10)
        read(stream, 3_000_000)
        expect(errors.result() is None, f"a bystander got {errors.result()}")
        consumer.connection.close()
        while writer("SELECT active FROM pg_replication_slots") != [(False,)]:
            writer("SELECT pg_sleep(0.05)")
