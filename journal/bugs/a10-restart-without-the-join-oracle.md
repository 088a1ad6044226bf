# A10. A data node could not restart while the one oracle in its `--join` was dead

Status: mended

**How it showed.** A node added as docs/operating/scale.md says waited for ever, though two oracles were serving.

**Cause.** It saved the oracles' addresses only once they had changed, and the founders never count as a change.

**Fix.** It saves the whole map when it joins (see [A3](a3-recover-from-a-stale-map.md)), and asks the oracles which that names.

**Test.** `oracles::a_data_node_that_was_told_of_one_oracle_restarts_while_that_is_dead`, with the planted bug `start-without-the-saved-map`.
