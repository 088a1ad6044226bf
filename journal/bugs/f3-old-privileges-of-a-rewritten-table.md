# F3. A definition brought back a rewritten table's old privileges

Status: mended

**How it showed.** A role read a table after its revocation, by first altering one of its own settings.

**Cause.** The transaction was shown the table as its snapshot had it, privileges and all, in a catalog that passed for the
latest.

**Fix.** That patching is gone: see [C1](c1-old-rows-under-new-definitions.md).

**Test.** `a_definition_brings_back_no_privilege_on_a_table_that_has_been_rewritten`, in
`crates/sim/tests/rules/privileges.rs`.
