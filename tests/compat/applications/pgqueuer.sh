# A Python job queue installs its schema, and its worker drains what was queued.
tour() {
  pgq install
  pgq queue pay five
  PGPORT=${PORTS[1]} python worker.py
}

echo 'pgqueuer==2.5.0 psycopg[binary]==3.3.11' | tr ' ' '\n' >requirements.txt
enter_python
cat >worker.py <<'PYTHON'
import asyncio

import psycopg
from pgqueuer import PgQueuer
from pgqueuer.types import QueueExecutionMode


async def main():
    queue = PgQueuer.from_psycopg_connection(await psycopg.AsyncConnection.connect(autocommit=True))
    paid = []

    @queue.entrypoint("pay")
    async def pay(job):
        paid.append(job.payload)

    await queue.qm.run(mode=QueueExecutionMode.drain)
    assert paid == [b"five"]


asyncio.run(main())
PYTHON
on_both tour
