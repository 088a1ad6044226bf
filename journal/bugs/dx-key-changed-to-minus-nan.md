# Dx. A key that changed from NaN to minus NaN set off no `ON UPDATE` action

Status: mended

**How it showed.** Under `ON UPDATE SET NULL` the child kept its value. PostgreSQL compares the bytes of the two keys, and sets it to null.

**Cause.** Two floats were taken to be identical if they printed alike, and a NaN prints no sign.

**Fix.** They are identical if their bits are.

**Test.** `tests/sql/postgres/signed_nan.slt`.
