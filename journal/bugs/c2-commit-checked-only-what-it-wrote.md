# C2. A commit checked only the tables that it wrote

Status: mended

**How it showed.** A row that was written through a view was lost when the view was replaced. SERIALIZABLE missed a swap of
two tables. An order that rested on a read slipped past an exclusive lock on what was read.

**Cause.** PostgreSQL's readers lock what they use, and nothing stood in for those locks. A transaction that changed the
catalog was checked before it had any place in the order of such changes.

**Fix.** A transaction notes every relation, schema and type that its plans use, and what gave each its meaning. If it
writes, locks rows or defines, its commit compares those with the catalog of that moment, names and search path included
(`sql/src/catalog/uses.rs`). A change for which PostgreSQL takes ACCESS EXCLUSIVE closes a *readers' gate*, which fails such
commits while the change is under way. A writer that finds that gate waits at it. A transaction that only reads is left
alone.

**Test.** `crates/sim/tests/waits/migrations.rs`, and the sideshow `migrations` with the planted bug
`commit-whatever-was-read`.

**Cost.** A migration now fails, with `40001`, the open transactions that had read its table and write elsewhere. Replacing
or dropping a view takes one more commit. Each transaction keeps a small map. A table's stored definition has `oldest_reader`
in place of `last_locked`.
