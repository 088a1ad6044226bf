# EX. A transaction kept every version of the definitions that it changed, and nobody counted them

Status: mended

**How it showed.** One transaction changed a default in a table of 1,500 columns over and over, with a write between. Its coordinator grew by
310 MiB for every thousand changes, and refused none.

**Cause.** So that its commit can check the authority for each definition, a transaction keeps its own changes as they were at that
moment (`sql/src/catalog/warrant.rs`). It does so for every definition, unless the role is `ledgerline` and has not written since the last.

**Fix.** A version that is kept so counts towards its session's memory once it has been replaced (`sql/src/catalog/weight.rs`). Past the
coordinator's bound, the transaction gets `53200`.

**Test.** `greedy::the_definitions_that_a_transaction_has_replaced_but_keeps_are_counted`.
