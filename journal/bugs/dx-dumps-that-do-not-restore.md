# DX. Three rare kinds of dump fail, or do not restore

Status: mended

**How it showed.** In each case `pg_dump` succeeds, and the restore gives an error. The original is unharmed.

- **`ADD COLUMN` has taken a row past [the bounds on a row](../../docs/reference/limits.md).** The row was within the new value's size of a bound, such as that of 16 MiB. `COPY` gets `54000`, and the table comes back empty.
- **With `--inserts`, a row's statement takes over 16 MiB,** as that for a `bytea` of over 8 MiB does. The connection ends.

**Found by.** A tester of dumps, who had not written the code, found the first. A developer found the second, while mending [its sibling](dx-wide-row-not-restored.md).

**Cause.** A constant default is kept once, beside the table, and only rows that are written are measured. A message from a client may take 16 MiB, unless it is `COPY`'s data.

**What was tried.** Another kind, [a definition that names an index](dx-index-named-in-a-dump.md), is mended.

The rest of the first cannot be mended without a scan. Nothing records the size of a table's widest row, and even a null takes a byte, so every `ADD COLUMN` would have to read the whole table while it holds writers back.
Letting `COPY` store a little more would only move the bound, since a column could then be added to the row that it had stored.

The second was studied, and nothing was changed. The limit is one constant (`postgres/src/wire/frame.rs`), but doubling it would mend only `bytea`: the text of a row that can be stored may come near the 256 MiB that `COPY` allows.
`COPY`'s data is passed on in parts and unescaped with pauses. A statement must be held whole, and is then copied several times by PostgreSQL's grammar, in a call that cannot pause and that other long statements wait for.
All of a coordinator's clients have 608 MiB between them by default. So a fix must take long literals out of a statement while it arrives, before the grammar sees it, which is a new way of reading statements.

A third kind fails as it is dumped: a row whose arrays have tens of millions of decimal places, such as `array_fill(1e-16383, ARRAY[60000])`. That is 300 KB as stored, and a gigabyte as text.
Such rows were refused for a while. That was undone, since PostgreSQL stores them, promise 43 has no such bound, and the case of an earlier bug stores one.

**Mended** later, all three: see [the decision](../every-dump-restores.md).

**Test.** `crates/ledgerline/tests/cluster/dumps.rs`.
