# DX. Some rare SQL differs from PostgreSQL 15 in ways that were not listed when the promise was made

Status: those that gave another result are mended; the rest stay, as listed differences

**How it showed.** Promise 45 allows only the differences that [the SQL reference](../../docs/reference/sql.md) listed at `d6066e1`, and has whatever is missing refused with `0A000`. Comparing with PostgreSQL has found more since.
They were added to that page, which mends none of them. `git diff d6066e1 c5f4d421 -- docs/compatibility.md` shows them all, among the rewordings. They are of three kinds.

- **Another error, or a needless one.** `GROUPING` of a volatile subquery; an `ON CONFLICT` whose `WHERE` is stricter than its index's; a write through a view that locks; a level that is set after
  `SET CONSTRAINTS`; a strong `LOCK` in a read-only transaction; an error from a row beyond the `LIMIT`; a deadlock between a change of key and `FOR KEY SHARE`;
  a generated `timestamptz` that is computed from a `timestamp`; renaming a label that a `CHECK` spells as text; grouping a catalog by its `oid`; `'-0'` or a hexadecimal fraction for a timeout.
- **No error where PostgreSQL gives one.** `0x10`; changing a table under one's own cursor; a timeout of `'1S'`; `NOT DEFERRABLE` after a query, where it changes nothing;
  a constant in `USING` that does not fit, if the table is empty; `to_date` with a picture that gives one field twice; a catalog's ungrouped `tableoid`.
- **Another result.** A locking clause gives the rows that its own statement has changed, as they were; rows are shown in the zones that their statement set for each; the names of some indexes that `LIKE` copies;
  `format_type` of a missing type, or of a modifier that no time can have.

**Cause.** Each has its own: a later grammar, another engine for regular expressions, no matching of subqueries or proving of conditions, and work that is done ahead or in batches.

**What was tried.** The differences that gave a wrong answer to ordinary SQL are mended, and have [files of their own](README.md). So are several rare ones, such as [pictures](dx-rare-pictures.md) and [a widened interval's default](dx-default-of-a-widened-interval.md).
Those above were not attempted: each is rare, and most give a clear error. To accept the generated column or the renamed label would store a value that depends on the session's zone, or a row that breaks its check.

**Mended since.** `format_type` names PostgreSQL's built-in types that are missing here, and prints any modifier of a time as PostgreSQL does. Changing a table under one's own cursor gets `55006`.
A write, a `FETCH` or an `EXECUTE` that may set `TimeZone` or `IntervalStyle` keeps its rows until it ends, as PostgreSQL's tuplestore does, and so shows all by the last setting (`zone_set_midway.slt`). Those are the only settings that affect output here. A cursor that is read ahead and changes one gets `0A000`.
`LIKE` gives PostgreSQL's names to the indexes that it copies.

**What stays.** The clear errors. The SQL that PostgreSQL refuses and that has one plain meaning here, such as `0x10`: refusing it would break programs and stored views, and mend no answer.
None gives another result, now that [a locking clause passes over its own statement's changes](dx-lock-beside-own-changes.md).

**Test.** `in_use.slt`, `format_type.slt` and `copied_indexes.slt` in `tests/sql/postgres`. `tests/sql/ledgerline/differences.slt` has what stays.

**For users.** Read "Differs" in docs/reference/sql.md before moving an application, and run its tests against Ledgerline.
