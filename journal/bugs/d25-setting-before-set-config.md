# D25. A view read a setting before a `set_config` to its left

Status: mended

**How it showed.** The old value was shown beside the new one.

**Cause.** Only a `current_setting` that was bound after a `set_config` was read anew, and a view is bound, and computed, before
its reader.

**Fix.** A statement that turns out to set a variable is bound again with that known. A setting that a plain view, subquery or
WITH query shows is read where its column is.

**Test.** `tests/sql/postgres/order_of_effects.slt`.
