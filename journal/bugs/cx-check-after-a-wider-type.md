# Cx. A change of type that rewrote nothing left rows that broke a CHECK

Status: mended

**How it showed.** With `CHECK (length(to_hex(v)) <= 8)` and a row of -1, `ALTER v TYPE bigint` succeeded. The row could then be neither
updated nor restored from a dump. PostgreSQL gives `23514`.

**Cause.** The condition is bound again for the new type, and may then mean something else. Only a rewrite held the rows to it.

**Fix.** A validated check is validated again if a column that it reads has another type (`bind/src/definition/work.rs`).

**Test.** `migrations::a_check_is_made_again_under_a_wider_type_though_no_row_is_rewritten`.

**Cost.** Widening a column that has a `CHECK` scans the table, with its writers held back.
