# A cursor, and the file of discarded commits, gave a label's old name

Status: mended

**Found by** a tester of the known issues (untraced-10), and a tester of the runbooks (runbooks-6).

**How it showed.** After two labels had swapped names, a cursor gave a value that meant the other. The file showed a bill going from `held` to `disputed`, though its state never changed.

**Cause.** A value holds its label's name beside its rank, and only scans put the present name in.

**Fix.** A client's fetch renames labels by the catalog that its next statement would use. No catalog can be read during a recovery, so the file gives each label's rank too, and `recover` renames the labels once the cluster serves again.
One form is still open: a cursor's query that casts the label to text does so in the catalog that it was opened in, so its own transaction's rename does not show. That would take planning the rest of the cursor again, and was not tried. `tests/known-bugs/cases/cursors_labels.py` has it.

**Cost.** A fetch of enums or rows takes a trip to the oracle, at READ COMMITTED or outside a transaction.

**Test.** `tests/sql/postgres/stored_copies.slt`, and `tests/known-bugs/cases/discarded_labels.py`.
