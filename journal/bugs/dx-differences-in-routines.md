# DX. A definer's cursor has its owner's rights, and three smaller differences

Status: open

**How it showed.** A `SECURITY DEFINER` function runs `OPEN c FOR SELECT peek(), current_user`, where `peek` reads a table that only the owner may. Another role calls it, and fetches.
It gets the table's value and the owner's name. PostgreSQL gives `42501`.

**Found by.** A tester who had not written the code, comparing 855 queries with PostgreSQL.

**Cause.** A cursor in PL/pgSQL read all of its query as it opened. PostgreSQL checks the tables then, but evaluates at each `FETCH`.

**Fix.** It is now a stream, as a client's cursor is, and is evaluated at each `FETCH`. A stream reads ahead, so one that has consulted the role or a setting refuses a later fetch under another, with `0A000`. The test is `tests/sql/postgres/fetchers.slt`.

**The smaller ones.**
- A volatile function in `ROWS FROM` is called again for each outer row, if another beside it is lateral.
- A cascade of several levels fills one transition table.
- An `UPDATE` that matches no row does not check its new value against a domain. PostgreSQL gives `23514`.
