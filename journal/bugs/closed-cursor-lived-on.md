# A closed held cursor lived on until its batch ended

Status: mended (clients-5)

**Found by** a tester of clients, in 0.5.0.

**How it showed.** In one query string that read a table and closed a `WITH HOLD` cursor, a function could still fetch from that cursor.

**Cause.** Closing a cursor only dropped its portal, and the copy of the portals that is kept for a retry kept the cursor alive.

**Fix.** Closing a portal marks its cursor closed, and a retry that goes back to the copy takes the mark away.

**Cost.** None is known.

**Test.** `tests/known-bugs/cases/closed_cursors.py`.
