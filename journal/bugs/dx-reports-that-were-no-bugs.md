# Dx. Five reports of differences from PostgreSQL that give no wrong answer

Status: no bug

**How it showed.** (1) `22012` from a row beyond the LIMIT. (2) A dropped column's bytes stay on disk. (3) `INSERT INTO t (a[1])`.
(4) ON CONFLICT DO NOTHING over several unique keys was thought to keep other rows. (5) `currval` in the reader of a WITH query
that inserts several rows gives the last number.

**Cause.** (1) Shards work out a page of rows at a time. SQL leaves the order of evaluation open, and PostgreSQL raises the same
error whenever its plan sorts. (2) So do PostgreSQL's, until a row or the table is rewritten, and no statement can read them. (3)
It is refused with `0A000`. (4) Some 450 random statements over three unique keys kept just PostgreSQL's rows, and
`needless_errors.slt` has one. (5) Such a write runs to its end at once, and PostgreSQL's manual says that its timing against the
main query is unpredictable.
