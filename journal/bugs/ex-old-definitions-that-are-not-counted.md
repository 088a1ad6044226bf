# EX. Some old definitions that open transactions keep are not counted

Status: mended

They are now bounded, but the refusal at that bound can still fall on another session of the same role.

**How it showed.** One session kept changing ten tables of 1,500 columns. After each round, another new session opened a cursor and left it open.
75 such sessions made a coordinator with 256 MiB grow by as much again, and none was refused. No answer was wrong.

**Found by.** The developer who mended [the same for one session](ex-open-transaction-kept-old-catalogs.md).

**Cause.** A session was not charged for the catalog of its oldest cursor, nor for the single tables and views that its deferred checks and its writes name. Those cost nothing while they are current, and become its own only when somebody else replaces them.
Only the [watch on the whole process](../../docs/reference/limits.md) saw them, and the `53200` that it gives may fall on anybody.

**Fix.** It was thought that this needed a charge on an idle session. But many sessions may share one version, so the version is what counts. Whenever a thread loads a catalog, it takes a weak reference to each definition that this replaces,
and charges the coordinator's pool for those that are still alive, whoever keeps them (`catalog_store/src/outdated.rs`).

Counting alone would have let the keepers fill the pool, and so have failed others sooner than before. So once such versions take as much as one database may, a block is refused if it opens a cursor, or writes tables whose definitions take over 16 KiB.
One old catalog, such as a dump's, cannot reach that bound. The cache's own earlier epochs go at an eighth of it.

The count at once showed another keeper. A session that was in no transaction still had the catalog by which its last statement was authorized. It now lets that go.

At first that refusal fell on every role. Now it falls on the login role whose open transactions keep the most epochs, and the others have a reserve of half as much again.
One role's sessions cannot be told apart: a new one keeps nothing yet. Only ending the oldest transactions would spare it, and that would fail a long dump for a migration's sake.

**Test.** `./dev known-bugs old_definitions`.

**Cost.** At the bound, that role's new cursor gets `53200` until old transactions end, since nothing is taken from those that have it. Blocks that write only narrow tables are counted and never refused.
After a migration of over 38 MiB of definitions, an older transaction may have to load its catalog again, or get `40001` where its snapshot could have moved.
