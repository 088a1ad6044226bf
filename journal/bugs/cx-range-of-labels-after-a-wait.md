# CX. `enum_range` left out a label that was added while its statement waited

Status: mended

**How it showed.** At READ COMMITTED, `SELECT enum_range(mood, NULL) … FOR UPDATE` waited for a row. Meanwhile a label was added,
and the row's holder stored it. The answer was an empty array, where PostgreSQL gives that label.

**Cause.** A statement has the labels of its snapshot, and the row was newer than that.

**Fix.** A bound that is not among the statement's labels gives `40001`. Otherwise the statement goes by the labels of its snapshot, as
it does by its tables.

**Test.** `rechecks::a_range_of_labels_never_leaves_out_one_that_was_added_during_a_wait`.
