# Dx. A `LATERAL` item that read a whole row of no columns got `XX000`

Status: mended

**How it showed.** `SELECT x FROM (SELECT) z, LATERAL to_json(z) x` failed with an internal error.

**Cause.** The row was given a slot, but a join fills only the slots that read its columns.

**Fix.** What reads no column enters an item of `FROM` as it is.

**Test.** The end of `tests/sql/postgres/constant_keys.slt`.
