# Dx. A view that compared both a date and a `timestamptz` with `'2024-01-01'` was refused

Status: mended

**How it showed.** `twin` now and then drew such a view, and stopped at its `0A000`. Any report with `day >= '2024-01-01' AND made >= '2024-01-01'` met it too.

**Cause.** A view is kept as text, in which an instant that names no zone is replaced by what it meant. Literals are matched by their text, and the date and the instant asked for two spellings.

**Fix.** The text as it is, and then the instant as the session's zone shows it, are read again as each of the types, in two zones. The first that gives all the same values is kept. If neither does, the view is refused as before.

**Test.** `tests/sql/postgres/time_literals.slt`.
