# D26. The elements of a VARIADIC array kept separate types

Status: mended

**How it showed.** A number became a JSON string.

**Cause.** The parser passed them on as separate arguments.

**Fix.** The binder makes the array, and then spreads its elements.

**Test.** `tests/sql/postgres/readings.slt`.
