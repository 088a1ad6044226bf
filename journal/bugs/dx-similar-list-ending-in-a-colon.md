# Dx. `SIMILAR TO` took the wildcards after `[0-9:]` for plain characters

Status: mended

**How it showed.** `'12:30 pm' SIMILAR TO '[0-9:]+%'` was false. And in `[^]_]` the `_` became a dot.

**Cause.** The rewriting into a regular expression took every `:]` for the end of a class such as `[:digit:]`, so it never left the list.

**Fix.** It counts the brackets that are open, as PostgreSQL does, and knows that one which comes first in a list is a member.

**Test.** `tests/sql/postgres/pattern_syntax.slt`.

**Cost.** An index whose expression or predicate has such a pattern was built by the old meaning, and needs `REINDEX`. So does one
with a regular expression that [was misread](dx-regex-escapes-and-bounds.md).
