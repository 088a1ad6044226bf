# Cx. After its own SET NOT NULL, a transaction was given rows in the wrong order

Status: mended

**How it showed.** A transaction took its snapshot, another filled in the last null, and the first then forbade nulls.
`ORDER BY v NULLS FIRST LIMIT 1` gave it the wrong row.

**Cause.** The rule is validated against the latest rows, but queries read the snapshot. The planner takes an index on a column
without nulls to give either order of nulls.

**Fix.** Such an index is ahead of the snapshot, like one that was built later, and the transaction's queries pass over it
(`sql/src/catalog/draft.rs`). Nothing else in the planner relies on `NOT NULL`.

**Test.** `migrations::its_snapshot_keeps_its_order_when_it_forbids_a_null_that_another_has_since_filled_in`.

**Cost.** The rest of such a transaction may scan the table.
