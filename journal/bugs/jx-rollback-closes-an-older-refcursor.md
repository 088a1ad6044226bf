# Jx. ROLLBACK TO closed a routine's cursor that was older than the savepoint

Status: mended

**Found by.** A tester of clients.

**How it showed.** `SAVEPOINT s; FETCH c; ROLLBACK TO s; FETCH c` got `34000`. `CLOSE ALL`, and a message that named the portal, missed such a cursor.

**Cause.** It becomes a portal when its client first names it, and was dated from then. Only SQL's `FETCH`, `MOVE` and `CLOSE` counted as naming it.

**Fix.** It keeps its own date. Execute, Describe and Close find it too, and `CLOSE ALL` closes it.

**Test.** `tests/sql/postgres/cursors_and_routines.slt`; `protocol::cursors::a_routines_cursor_is_a_portal`.

**Cost.** None.
