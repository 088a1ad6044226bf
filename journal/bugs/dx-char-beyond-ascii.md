# Dx. A `"char"` beyond ASCII sorted before the lower-case letters

Status: mended

**How it showed.** `'\377'::"char" > 'a'` was false.

**Cause.** The value is held as the text of its octal escape.

**Fix.** Such a value is refused on input (`0A000`). Holding it otherwise would change what stored rows mean. This is the one-byte
type of the catalogs, and not `char(n)`.

**Test.** `tests/sql/ledgerline/refusals.slt`.

**Cost.** Values that are already stored can be read, but not loaded again from a dump: change their column to `text` first.
