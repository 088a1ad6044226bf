# An index's function could not cast text to a date

Status: mended

**Found by** a tester of applications' SQL. 0.4.0 has it too.

**How it showed.** A function that is declared `IMMUTABLE` returns `$1::date`. It can be indexed while its table is empty, and an insert of `2026-01-31` then gets `0A000`.

**Cause.** The cast asked for the time whatever its text, since that might be `today`.

**Fix.** It reads the text with no clock first, and asks only if that is refused. A first attempt passed a null for the time, which made every result null.

**Test.** `an_indexed_function_may_cast_an_iso_text_to_a_date`.

**Cost.** `today` is read twice. Before finalizing, a coordinator of 0.4.0 still gets `0A000` when it writes such a row.
