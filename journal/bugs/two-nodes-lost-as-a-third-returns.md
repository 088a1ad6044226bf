# Groups wait if an oracle and a data node are lost as a third node returns

Status: open

**Found by** the simulator, in 1 seed of 874.

**How it shows.** C has been away for over 5 s, and is demoted. Before it is promoted, A and a node of the other role are lost. B and C wait for either, or for `vouch`.

**Cause.** To count C's vote, B must write to every keeper of the [register](../reinstatement.md), and one is down.

**What was tried.** In the model `register`, a write does without one keeper. That keeper and one old disk then answer a read, which misses the entry, so commits can be lost.
A read could instead need every keeper, but then nothing restarts while a zone is down. With three zones, a read from two and one old disk leave no keeper to spare for the write.
For shards alone, the entry could go through the oracles' log. That is a second mechanism, would not help when a whole zone returns, and was not built.

**Test.** `a_write_cannot_do_without_even_one_keeper` in the model. `the_rest_serve_though_an_oracle_and_a_data_node_are_lost_as_a_third_node_returns` is expected to fail.
