# Dx. `ADD VALUE 'b' BEFORE ''` renamed the empty label to `b`

Status: mended

**How it showed.** Every row that held the empty label of an enum held `b` afterwards. With `AFTER ''` the new label went last.

**Cause.** The grammar's tree gives a label that was not written as an empty one, and the kind of statement was guessed from that.

**Fix.** The kind is read from the statement's last keyword.

**Test.** `tests/sql/postgres/rare_spellings.slt`.
