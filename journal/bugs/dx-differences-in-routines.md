# DX. A definer's cursor has its owner's rights, and three smaller differences

Status: open

**How it showed.** A `SECURITY DEFINER` function runs `OPEN c FOR SELECT peek(), current_user`, where `peek` reads a table that only the owner may. Another role calls it, and fetches.
It gets the table's value and the owner's name. PostgreSQL gives `42501`.

**Found by.** A tester who had not written the code, comparing 855 queries with PostgreSQL.

**Cause.** A cursor in PL/pgSQL reads all of its query as it opens. PostgreSQL checks the tables then, but evaluates at each `FETCH`.

**What was tried.** Nothing yet. The cursor must either be evaluated at its first fetch, or be refused if its query asks who is running it.

**The smaller ones.**
- A volatile function in `ROWS FROM` is called again for each outer row, if another beside it is lateral.
- An `UPDATE` that matches no row does not check its new value against a domain. PostgreSQL gives `23514`.
