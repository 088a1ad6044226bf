# Dx. An orphan under a NOT VALID foreign key could not change its own key

Status: mended

**How it showed.** `23503`, where PostgreSQL checks nothing.

**Cause.** A row that moves locks its parent, so that whoever deletes the parent does not miss it. A parent that was missing was
then an error.

**Fix.** It still locks one that exists. None is needed if the constraint was never validated and the referring columns have not
changed.

**Test.** `tests/sql/postgres/needless_errors.slt`.
