# An index's function may not cast text to a date

Status: open

**Found by** a tester of applications' SQL. 0.4.0 has it too.

**How it shows.** A function that is declared `IMMUTABLE` returns `$1::date`. It can be indexed while its table is empty, and an insert of `2026-01-31` then gets `0A000`.

**Cause.** Not traced. Probably the cast asks for the clock whatever its text, since that might be `today`.

**Fix.** None has been tried. `to_date` works.

**Test.** `an_indexed_function_may_cast_an_iso_text_to_a_date` is expected to fail.
