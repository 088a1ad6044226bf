# J9. `reltuples` sorted -1 above 2000

Status: mended

**Found by** a tester of large schemas and heavy use.

**How it showed.** Its sum got `XX000`, and a binary result had eight bytes for a type of four.

**Cause.** A catalog's cell took its type from the Rust literal, which was a double, and not from its column.

**Fix.** Either kind of float is converted to the column's declared type.

**Test.** The case `tables_are_ordered_by_their_estimated_rows`.
