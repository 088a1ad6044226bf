# F12. pg_has_role answered by the snapshot

Status: mended

**How it showed.** A view that picks rows by membership went on showing them to an open transaction after a revocation.

**Cause.** It was answered from the statement's own catalog, like any other inquiry.

**Fix.** It and the `has_..._privilege` functions are answered from the catalog by which the statement's privileges were
judged.

**Test.** `an_open_transaction_is_told_of_todays_privileges`, in `crates/sim/tests/rules/privileges.rs`.
