# D16. In a view, `c IS NOT NULL` ignored new columns

Status: mended

**How it showed.** The view counted rows as complete that were not.

**Cause.** The test took its fields from the columns that the view knows by name.

**Fix.** It tests all that the row holds.

**Test.** `tests/sql/postgres/view_meanings.slt`.
