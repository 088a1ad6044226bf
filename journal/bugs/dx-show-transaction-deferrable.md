# Dx. `SHOW transaction_deferrable` got `0A000`

Status: mended

**How it showed.** The mode was accepted in `BEGIN`, but could not be asked for. `SET SESSION CHARACTERISTICS` left `default_transaction_deferrable`
off.

**Cause.** The mode changes nothing here, so it was not kept.

**Fix.** It is kept with the other modes of a block. Unlike in PostgreSQL, it may still be set after a query.

**Test.** `tests/sql/postgres/deferrable_blocks.slt`.
