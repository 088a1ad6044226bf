# Renaming an enum's label without touching a row

**The problem.** A rename stopped a table's writers for 18 s. Rows and keys hold a label's name beside its rank, so that a shard can print and cast it with no catalog. So a rename rewrote every table that had the enum. Data of 0.4.1 is stored so, and must still open.

| option | why, or why not |
|---|---|
| store only the rank, and look names up on output | A name is needed wherever a value is cast, joined to text or put in JSON, at the shards too. Old keys would still hold names, and need a rewrite |
| have each value carry its first name too, for keys | It would serve unique and primary keys. But every place that reads a name or decodes a key would have to choose between the two, and new rows would grow |
| rewrite in the background | Readers would still need the right name meanwhile, so it needs the next option first |
| **put the present name in as a row is read, and let each index keep the name that it was built with** | Every reader of rows already passes them through the padding for added columns. An index that is not unique is reached in only two places: where an entry is made, and where a search's keys are |

None of the others was built. Names are put in by rank, so swapping two labels, or adding the old name again, needs nothing more. An older snapshot has the older catalog, and so the old name.

**What still takes time.** A table is rewritten if the enum is in its primary key, an array or a domain, or if a check or a generated column may see the name. An index is built again if it is unique, or its expressions may see the name.
Unique keys are also made by foreign keys and upserts, and are decoded for messages. An array with longer names could pass the limit on its size, and become unreadable. Before cluster version 8 every table is rewritten.

**Measured**, once each, on 500,000 rows with an index on the label and the key, on three data nodes. Compilers were paused, but other tests were not.

| | before | after |
|---|---|---|
| the rename | 3,868 ms | 16 ms |

**What it costs.** Half of those rows had the renamed label, and a filtered count of them, all in memory, then took 258 ms of processor time where it had taken 89. That is 0.3 µs a row, until the table is next rewritten.
Since that run, a scan that does not read the column skips the work. That was not measured.

**A wrong guess.** A running statement seemed safe, since its old plan writes the old name, which is what an index keeps. But a function that renames the label can hand its caller the new name, which tore the index in a trial.
The same statement [lost its row](bugs/write-lost-under-its-own-rename.md) before this change. Both are now refused.

A second guess was wrong in the same way. A rename beside a pending deferred trigger or check had been refused only because the table got new storage. Without that, the trigger wrote the old name into a unique key, which admitted a duplicate.
A model that wrote none of this found that before the release. It is refused again.
