# A query missed rows by an old index whose function has a `%TYPE` variable

Status: mended; never released

**Found by.** A tester of the operator's tools.

**How it showed.** A function declares a variable like a `COLLATE "C"` column. After an upgrade, a lookup by the index that 0.4.0 had built on it found nothing.

**Cause.** Queries do without an old index whose function might now give other results. That looked for collations and intervals only in the body's words.

**Fix.** An old index whose function could name any relation is not read. Of the objects that it reaches, only the kinds that are known to be harmless are now let pass.

**Cost.** More queries read their table until `REINDEX`.

**Test.** `./dev known-bugs no_query_reads_an_old_index`.
