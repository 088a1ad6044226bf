# The default level stored a row that lacked an added column

Status: mended

**Found by** predicting bugs from the design (seams-8).

**How it showed.** `INSERT INTO archive SELECT to_jsonb(bills) FROM bills` left out a column that had been added before the statement was sent, if its block had begun earlier.

**Cause.** An added column changes no row, and is exempt from the commit's check of definitions. Nothing counted a table's list of columns as read.

**Fix.** A plan lists the tables that it reads by a `*`, a whole row or a natural join, and those that it uses as types. If its coordinator has heard of a later epoch, the snapshot moves past the new column first. In any case the statement's end compares the columns at its fences, as it does labels.

**Cost.** No round trip. A block that reads `*` and writes gets `40001` if its snapshot cannot move, or if its coordinator had yet to hear of the column.

**Test.** `the_default_level_stores_no_row_that_lacks_a_column_added_before_its_statement` in `tests/known-bugs/cases/lent_snapshots.py`.
