# Dx. Some patterns with a back reference match where PostgreSQL's do not, or the reverse

Status: mended

**How it showed.** `'a' ~ '(a*?)*\1'` and `'aaa' ~ '^(a+)*\1$'` were true, and are false in PostgreSQL. Of 8,703 random patterns with a back reference, 675 gave another answer for some short text.

**Found by.** Comparison with PostgreSQL 15.

**Cause.** Ledgerline tried every way to divide a text among the groups. PostgreSQL keeps the first way that it finds for a part that has ended, and has rules of its own for a round that matches nothing.

**What was tried.** Such patterns were refused with `0A000`: a reference to a group that is repeated, lies inside parentheses that have closed, or may be empty and holds a constraint such as `$`; and a reference under `{0}`, or in repeated parentheses that may be empty. Of 56,000 more random patterns, some 13,000 were taken, and none of those differed.

That was undone, since it did more harm than the bug. A tester of drivers and SQL, who had not written the code, found that it refused widely copied patterns for MAC addresses and dates, which had PostgreSQL's answers.
After an upgrade, a table with one in a `CHECK` took no writes.

**Fix.** `crates/sql/types/src/library/regex/references.rs` searches in PostgreSQL's order, whose rules were read from its source:

- Neighbours try each boundary in their order of preference, and a part keeps the first way that it finds to share out its own text.
- In `x+`, all rounds but the last take their text as one, unless `x` holds a reference. In `x*` each round chooses for itself.
- No round follows one that reaches the end, and another may be empty only to make up the least count.
- After a failed attempt, the search does not start afresh from the very end of the text. That, and nothing about groups, is why `'a' ~ '(a*?)*\1'` is false.

The last rule also explained a reference to a group in another alternative, which was refused and is now taken.
Dead ends are remembered, so the time is still polynomial in the text.

**Test.** `tests/sql/postgres/back_references.slt`. Besides, random patterns with back references, lazy and counted quantifiers, alternatives, constraints and lookaround were each
tried on 73 texts, on both servers. Of the first 11,914, two differed, because what `{1,1}?` prefers is ignored at the end of a branch. With that mended, none of 7,293 more did.
PostgreSQL refused one pattern of each lot as too complex, which Ledgerline answers.
