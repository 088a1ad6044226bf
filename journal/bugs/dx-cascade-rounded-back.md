# Dx. `ON UPDATE CASCADE` left an orphan if the child's column rounded the new key back to the old

Status: mended

**How it showed.** An `integer` referred to a `numeric`, whose key went from 1 to 1.4. The child was given 1.4, stored 1, and had no
parent. A dump of that did not restore. So too with a smaller scale or precision, a `date` that refers to a `timestamp`, and a `varchar(n)` or
`char(n)` that drops trailing spaces. PostgreSQL 15 leaves the same orphan.

**Cause.** A child is checked only if its key changes, and a cascade was trusted to change it.

**Fix.** Unless the child's columns hold every value of the parent's, the old keys are checked after the cascade, as under `NO ACTION`.
The update gets `23503`.

**Test.** `tests/sql/ledgerline/cascades.slt`.

**Cost.** Such a cascade looks for children once more. Integers of any widths, and columns of one type and size, are spared that.
An orphan that was left earlier stays: adding the foreign key again finds it.
