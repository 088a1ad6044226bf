# DX. A view over a function's rows did not protect the columns that it read

Status: mended

**How it showed.** With `f` returning `SETOF t`, and a view `SELECT a, b FROM f()`, `ALTER TABLE t DROP b` was accepted. PostgreSQL gives `2BP01`. With a list of aliases, as in `f() x(p, q, r)`,
dropping an earlier column made the view show another column's values.

**Cause.** A view is kept as text, and noted only the columns of relations in FROM. A row that came from anywhere else was taken apart by whatever fields its type had at each use.

**Fix.** A view notes each row type that it takes apart, the fields that it reads, and how many it aliases. Those that it reads are dependencies, as in PostgreSQL. Three changes that PostgreSQL
allows would alter what the text means, and get `0A000`: renaming a field that is read, giving a field a name that the text spells, and moving one under a list of aliases. A view that was stored
before this has no such notes. If it calls a function that takes or returns the type, every change of the type's fields is refused until the view is replaced.

**Not chosen.** Binding every view again at each `ALTER` needs nothing stored, but gives `CASCADE` nothing to follow, and a concurrent `CREATE VIEW` nothing to lock.

**Tests.** `tests/sql/postgres/view_fields.slt` and `tests/sql/ledgerline/view_rows.slt`.
