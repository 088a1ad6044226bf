# D1. Renaming an enum label corrupted an index on an expression

Status: mended

**How it showed.** The index found none of the old rows, showed deleted ones, and let duplicates in.

**Cause.** A key holds a label's name as well as its rank. Only tables with a column of the enum were rewritten.

**Fix.** Every index whose expressions a change of labels edits is built again (`revise_expressions`).

**Test.** `tests/sql/postgres/enum_changes.slt`.

**Cost.** The rename takes as long as those builds.
