# Dx. Some patterns with a back reference matched where PostgreSQL's do not, or the reverse

Status: mended

**How it showed.** `'a' ~ '(a*?)*\1'` and `'aaa' ~ '^(a+)*\1$'` were true, and are false in PostgreSQL. Of 8,703 random patterns with a back reference, 675 gave another answer for some short text.

**Found by.** Comparison with PostgreSQL 15.

**Cause.** Ledgerline tries every way to divide a text among the groups. PostgreSQL keeps the first way that it finds for a part that has ended, and has rules of its own for a round that matches nothing.

**Fix.** Such patterns are refused with `0A000`: a reference to a group that is repeated, lies inside parentheses that have closed, or may be empty and holds a constraint such as `$`; and a reference under `{0}`, or in repeated parentheses that may be empty. `(.)\1+`, `(\w+)\s+\1`, `(a)?b\1` and `(?:(.)\1)+` are taken as before. Of 56,000 more random patterns, some 13,000 were taken, and none of those differed.

**Test.** The end of `tests/sql/ledgerline/refusals.slt`, and `tests/sql/postgres/back_references.slt` for what is still taken.

**Cost.** Some patterns that had PostgreSQL's answer are refused too, such as `((a)b)\2`. A check, an index or a view that has one gives `0A000` until it is replaced.
