# Dx. Three rare kinds of dump do not restore

Status: open

**How it showed.** In each case `pg_dump` succeeds, and the restore gives an error. The original is unharmed.

- **A view, a default or a check names an index as a `regclass`.** It is dumped before the index, and gets `42P01`. The view is then missing, or the table with all its rows.
- **`ADD COLUMN ... DEFAULT` has taken a row past [the bounds on a row](../../docs/guarantees.md#limits).** The row was within the default's size of 16 MiB, or the default has thousands of numbers such as `1e-16383`. `COPY` gets `54000`, and the table comes back empty.
- **With `--inserts`, a row's statement takes over 16 MiB,** as that for a `bytea` of over 8 MiB does. The connection ends.

**Found by.** A tester of dumps, who had not written the code, found the second. Developers found the others, while mending [their](dx-regtype-of-a-table-in-a-dump.md) [siblings](dx-wide-row-not-restored.md).

**Cause.** No dependency on an index is recorded, so `pg_dump` is not told of one. A constant default is kept once, beside the table, and only rows that are written are measured. A message from a client may take 16 MiB, unless it is `COPY`'s data.

**What was tried.** The first and the last are what is left of the fixes to those siblings. None of the three was attempted. A dependency on an index must be seen to wherever an index is dropped, renamed or built again. Measuring old rows would make `ADD COLUMN` scan
its table. Longer statements would loosen a bound on what a client can make a coordinator hold.

**Test.** `./dev known-bugs a_dump_restores`.

**For users.** Try each backup by restoring it, with `psql -v ON_ERROR_STOP=1` or `pg_restore --exit-on-error`. In a definition, name an index by `to_regclass('name')`. Shorten a row that has grown too big. Dump wide rows without `--inserts`.
