# An index was not rebuilt for some changes to what its function's names mean

Status: mended, but for one kind

**Found by.** The author of [the fix for changed types](gx-index-misses-a-change-of-type.md), by reading. Each way was then seen on the real program.

**How it showed.** A lookup by an index on a user's function misses a row, after any of these:

- A routine is replaced whose name the function computes, for `EXECUTE`.
- A column changes its type, in another table whose row type the function uses.
- Schemas are renamed, so that a name in the body leads to another routine.
- A grant of `USAGE`, or a new owner, lets the function find another routine on its path.

PostgreSQL rebuilds no index for any change to its function.

So it did after a change to a function that a domain's check calls, and when one transaction made the index while another replaced a function that its function calls.

**Cause.** A definition looked only at the routines and types that it had touched, and only for the indexes that it could see.

**Fix.** Every definition, and then its commit, compares all that each such index's routines could find. See [the decision](../indexes-on-routines.md).

**A stranger's schema.** A body that computed the name of another role's schema, and never mentioned it, missed changes there. Now whatever an index's function finds as it runs is checked against all that the index follows.
Anything else gets `0A000`. That ends the wrong answer, but PostgreSQL accepts such an index, so the refusal is **still open**. The other options were not built:

| option | verdict |
|---|---|
| follow every schema | It [lets any role stop the table's writers](lx-rebuild-by-a-stranger.md). |
| read no such index | A unique one would still take duplicates. |
| store a hash of the other schemas, and read the index while that holds | A function that is changed and changed back leaves wrong entries under the right hash. |
| follow each schema once a row has led to it | A write would have to change the catalog. |

A body that catches errors may have found nothing where there is now something. An index from before cluster version 7 must go on taking rows. No query reads either, while there is a schema that it does not follow.

**Cost.** Each definition looks at every table's indexes twice. More changes rebuild an index: for a body with `EXECUTE`, nearly all do. One of two racing definitions gets `40001`.
After a rare change of rights, writes get `55000` until `REINDEX`. From cluster version 7 an index on a routine stores one more field.

**Test.** `tests/known-bugs/cases/indexed_functions.py`.
