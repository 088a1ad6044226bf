# Dx. A foreign key from `text` to `name` accepted an orphan

Status: mended

**How it showed.** A child of more than 63 bytes matched the parent that had its first 63.

**Cause.** The child's value was cast to the parent's type, which cuts it short.

**Fix.** The two are compared as they are.

**Test.** `tests/sql/postgres/rare_definitions.slt`.
