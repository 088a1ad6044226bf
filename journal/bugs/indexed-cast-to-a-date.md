# An index's function could not cast text to a date

Status: mended for ISO dates, and timestamps without a zone

**Found by** a tester of applications' SQL. 0.4.0 has it too.

**How it showed.** A function that is declared `IMMUTABLE` returns `$1::date`. It can be indexed while its table is empty, and an insert of `2026-01-31` then gets `0A000`.

**Cause.** The cast asked for the time whatever its text, since that might be `today`.

**Fix.** A cast to `date` or `timestamp` asks for no clock if its text begins `YYYY-MM-DD`. A first attempt passed a null for the time, which made every result null.
A second asked only for words such as `today`. But an index's function has the default settings, so a tester's day-first database then stored `05/06/2026` as 6 May, and a time with no zone as UTC.

A constant in the body is read as a literal is. Refusing that too kept [a dump of an old body](old-body-read-in-the-migrators-settings.md) from loading, which the gate caught.

**What remains.** Any other text, and any other cast to `timestamptz`, still gets `0A000`, even if it has an offset.

**Test.** `an_indexed_function_may_cast_an_iso_text_to_a_date`, and `a_generated_column_stores_no_time_that_its_session_reads_otherwise`.

**Cost.** Before finalizing, a coordinator of 0.4.0 still gets `0A000` when it writes such a row.
