# K7. A deferred trigger's notice and error corrupted the protocol

Status: mended

**Found by.** A tester of drivers.

**How it showed.** An `INSERT .. RETURNING` failed at its Sync, after a notice. libpq dropped the connection, and asyncpg and node-postgres waited for
ever.

**Cause.** The statement's tag was taken back by cutting its length off the end of the output, where the notice now was.

**Fix.** `Output` keeps the tag's place, moves it when gaps are filled, and forgets it at a flush.

**Test.** `testing/sim/tests/waits/retries.rs`: `an_error_at_a_sync_arrives_whole_behind_a_deferred_triggers_notice`.

**Cost.** None.
