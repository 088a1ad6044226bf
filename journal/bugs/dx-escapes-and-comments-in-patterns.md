# Dx. Regular expressions misread some codes of characters, and had no comments

Status: mended

**How it showed.** `'a' ~ '\x000000061'` was false. `\u61` and `\U61` were accepted. `(?#...)` and a leading `***:` got `2201B`, and so did `SIMILAR TO '$\"?#"'`, which becomes a comment.

**Found by.** Comparison with PostgreSQL 15.

**Cause.** `\x` stopped after eight digits, and `\u` and `\U` took fewer than their four and eight. The other two were never written.

**Fix.** Each is read as PostgreSQL reads it.

**Test.** `tests/sql/postgres/pattern_escapes.slt`.

**Cost.** A check, an index or a view with a short `\u` gives `2201B` until it is replaced. An index whose pattern has `\x` and over eight digits needs `REINDEX`.
