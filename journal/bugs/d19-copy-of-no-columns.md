# D19. A dump of a table with no columns did not restore

Status: mended

**How it showed.** COPY failed, and the rows were gone.

**Cause.** An empty line was taken for one field.

**Fix.** For such a table it has none.

**Test.** `an_empty_line_is_a_row_of_a_table_with_no_columns`, in `crates/ledgerline/tests/cluster/protocol`.
