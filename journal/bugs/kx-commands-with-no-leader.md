# KX. A command denied that a node or the cluster exists, while the map had no leader

Status: mended

**Who found it.** A check of the promises, which cut the power during `node remove` and ran it again at once.

**How it showed.** The command said `no node named`, which the check took for success. The node kept its shards. Others said that the cluster was not founded, and advised `init`.

**Cause.** With no leader, a command went by the map that a restarted oracle had last flushed. One that has only just started shows none. `may-stop` could thus find a node that held nothing, and agree.

**Fix.** A survey is conclusive only if the map has a leader, or an oracle says that all three have no cluster. Otherwise `remove`, `drain`, `undrain`, `may-stop`, `split`, `upgrade` and `backup`
say that the map has no leader, and `vouch` that it has yet to hear of the node. Those that change the map first wait 5 s for one. An earlier attempt looked only at surveys that had some map, and so missed the oracle that has just started.

**Cost.** None.

**Test.** `reinstatements::no_command_denies_what_exists_while_the_map_has_no_leader`.
