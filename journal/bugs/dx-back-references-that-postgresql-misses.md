# Dx. Some patterns with a back reference match where PostgreSQL's do not, or the reverse

Status: open

**How it showed.** `'a' ~ '(a*?)*\1'` and `'aaa' ~ '^(a+)*\1$'` are true, and are false in PostgreSQL. Of 8,703 random patterns with a back reference, 675 gave another answer for some short text.

**Found by.** Comparison with PostgreSQL 15.

**Cause.** Ledgerline tries every way to divide a text among the groups. PostgreSQL keeps the first way that it finds for a part that has ended, and has rules of its own for a round that matches nothing.

**What was tried.** Such patterns were refused with `0A000`: a reference to a group that is repeated, lies inside parentheses that have closed, or may be empty and holds a constraint such as `$`; and a reference under `{0}`, or in repeated parentheses that may be empty. Of 56,000 more random patterns, some 13,000 were taken, and none of those differed.

That was undone, since it did more harm than the bug. A tester of drivers and SQL, who had not written the code, found that it refused widely copied patterns for MAC addresses and dates, which had PostgreSQL's answers.
After an upgrade, a table with one in a `CHECK` took no writes.

**Test.** `tests/sql/ledgerline/differences.slt` has one such match. `tests/sql/postgres/back_references.slt` has patterns that must be taken.

**For users.** Try a pattern of those kinds on both servers before you rely on it. `(.)\1+`, `(\w+)\s+\1`, `(a)?b\1` and `(?:(.)\1)+` are of none of them.
