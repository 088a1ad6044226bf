# Every row that is stored can be dumped and restored

## The problem

Rows were bounded as stored, and not as dumped. [Three kinds](bugs/dx-dumps-that-do-not-restore.md) were lost on the way back, and `pg_dumpall` stopped at its sixteenth line.
Reading the code showed a fourth: a restore loads a table before it adds the primary key, so each row first gets a hidden key, which a row at the limit had no room for.

## A row's text

`array_fill(1e-16383, ARRAY[n])` takes 5 bytes an element as stored, and 16 KB as text. At `c5f4d421`, 6,000 elements (98 MB) were dumped and restored, and 10,000 could not be printed.
A row may now have 64 MiB of text, by a bound that is worked out from its bytes without printing it. That figure is the most whose `INSERT` a coordinator can parse with its default memory,
since the grammar makes six copies. Such rows were once refused, and then allowed again because PostgreSQL stores them. A row that makes every backup fail is the worse of the two.

## `--inserts`

A simple query may now be as long as that text. Lifting long literals out of a statement as it arrives would allow more, but with the bound above nothing needs it.
The first test then failed with `53200` on a row of nine million quotes: the count of tokens took each doubled quote for a new literal.

## `ADD COLUMN`

None of the rejected options was built.

| option | verdict |
|---|---|
| read every row | Every `ADD COLUMN` would hold a table's writers back for a whole scan. |
| have shards record each table's widest row | New replicated state, which splits must carry and old folders lack. |
| let a restore store a little more | It only moves the bound: a column can then be added to the restored row. |
| **that, and mark the table when a row uses the margin** | Chosen. |

Each limit has a margin of 1/256, which is 64 KiB for the size. Only a coordinator stores a row in the margin, and it writes one marking key for the table in the same transaction.
`ADD COLUMN` reads that key. It scans only if the mark is there, or if the table's added columns have together outgrown the margin. The margin is measured on the columns that a dump has,
so a hidden key never counts.

What is left: an `UPDATE` that a shard works out still refuses a row in the margin, as it did a padded row before. A mark outlives its table, at some 30 bytes.

## `pg_dumpall`

The dump creates the two built-in roles and the database `ledgerline`, which a new cluster has. Having `CREATE ROLE` overlook them would be a silent difference from PostgreSQL, so the documented
command drops those two lines. It renames the new cluster's empty database out of the way, so that the dump's own locale holds. `DROP DATABASE` would do too, but is no command to paste at the wrong cluster.

## What earlier releases stored

Refusing a new thing does nothing for a database that has it already, and the refusal itself then stops that database's restore. So it was with a view that has a `regrole` constant, and with a row of over 64 MiB of text.
A default or a check with such a constant was never at risk: it is stored, and printed, as a cast from text.

| option | verdict |
|---|---|
| print a view's constant as a cast from text | A view is kept as text, with no record of which literals are roles. It would not help a dump that the old release made. |
| fail the dump | The owner learns early, but has no backup. |
| allow them all again | New rows could then break `--inserts`, and `regrole` would differ from PostgreSQL. |
| **allow them where `check_function_bodies` is off** | Chosen. Every dump of every release sets that, to say that its definitions were checked when they were made. |

There a view that fails to find a name is also tried as an empty view that is then replaced. That restores one which names itself, so `CREATE OR REPLACE` allows that again, as PostgreSQL does.

**The locale** of an old database is not in a dump without `--create`, here or in PostgreSQL, so no restore can notice that it changes. Two ways to put it there were not built. Showing every column as `COLLATE "C"` changes what ORMs reflect,
and misses constants and `jsonb`. A made-up extension would stop the dump from restoring into PostgreSQL or the old release. Instead `pg_dump` is warned as it connects, and every restore in the manual keeps the locale.
