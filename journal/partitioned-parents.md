# Foreign keys to a partitioned table

**The problem.** A schema with such a key did not install, and could not be imported.

A child keeps its parent by a KEY SHARE lock on the parent's key. A partitioned table stores nothing, so that key is in some partition.
Its unique index has all the partition keys of every level, so the child's own values tell which.

| option | verdict |
|---|---|
| A derived constraint for each partition, as PostgreSQL stores | Each `ATTACH` would then change every child's definition, and a partitioned child would have children times partitions of them. |
| One constraint, and a `Router` for the parent in each child's plan | A router is as large as the tree. One for each partition of a partitioned child is quadratic. |
| **One constraint, and a walk down the catalog for each key** | Chosen. Nothing new is stored, and the child's write stays blind. |

A key that no partition would take is locked in the partitioned table's own storage. That is always empty, so the parent is found missing in the usual way, and a deferred check routes it again at the commit.

A partition's writers see the key narrowed to their own table. An `UPDATE` that moves a row deletes and inserts it, but to an ancestor's key that must count as an update, or `ON DELETE CASCADE` would lose the children.

`DETACH` could have validated the whole constraint again. That would refuse for a `NOT VALID` key's old orphans, or else let its other children dangle. So it looks only for children whose parents are in the partition, as PostgreSQL does.

The stored form is an ordinary foreign key, which 0.4.1 would read but misjudge. So it waits for cluster version 8.

These were compared by reasoning, and not measured. `tests/sql/postgres/partitioned_parents.slt` has PostgreSQL's answers.
