# AX. A command can deny that a node exists while the map has no leader

Status: open

**How it showed.** A check of the promises cut the power during `node remove`, and ran it again at once. It returned before the map had a leader, with an answer that the check took for success.
The only such refusal is `no node named`. The node kept its shards.

**Cause.** With no leader, a command goes by the map that a restarted oracle had last flushed, which may lack later nodes (`crates/node/src/admin`).
In a young cluster `may-stop` then says that there is no such node, and `remove` and `drain` say that the cluster is not founded. They change nothing. Release 0.4.0 does the same.

**What was tried.** `remove`, `drain` and `may-stop` now say that the map has no leader, whenever a name is not found in a map that has none. A story shows that, but the case on real processes still fails.
Most likely an oracle that has only just started shows no map at all, which is taken for a cluster that was never founded. `vouch` is unchanged.

**Test.** `./dev known-bugs a_command_calls_no_node`.
