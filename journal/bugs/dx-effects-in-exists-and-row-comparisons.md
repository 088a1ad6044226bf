# Dx. EXISTS ran its select list, and `(nextval(..), 1) < (..)` drew three times

Status: mended

**How it showed.** Found by comparing how often each form draws from a sequence.

**Cause.** The planner keeps an output with effects even if nothing reads it. A comparison of rows repeats each leading value.

**Fix.** EXISTS drops such a select list. The comparison is refused with `0A000`.

**Test.** `tests/sql/postgres/order_of_effects.slt` and `tests/sql/ledgerline/definitions.slt`.
