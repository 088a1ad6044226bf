# DX. `idle_in_transaction_session_timeout` ended a client that was busy sending a pipeline

Status: mended

**How it showed.** With a timeout of 1 s, psycopg's `executemany`, fed a row every 20 ms for 3 s, lost its connection.

**Found by.** A tester of clients and drivers, who had not written the code.

**Cause.** A pipeline's messages are held back until its Sync, and the timeout ran until a whole batch had come.

**Fix.** As in PostgreSQL, the idle timeouts start when the server says that it is ready, and stop at a pipeline's first message (`postgres/src/connection/mod.rs`).

**Test.** `timeouts::a_client_is_not_idle_from_the_first_message_of_a_pipeline_until_its_sync`.

**Cost.** As in PostgreSQL, they no longer end a client that falls silent before its Sync.
