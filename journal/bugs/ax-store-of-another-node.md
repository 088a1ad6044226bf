# Ax. Another cluster's `store/` was accepted beside a node's own log

Status: mended

**How it showed.** A folder was put together from two sources, and the node served from it.

**Cause.** Only the log said whose the folder was.

**Fix.** A store's first write names its cluster and its node, and a node refuses to start on any other's (`node/src/identity.rs`).

**Test.** `disks::another_nodes_store_beside_a_nodes_own_log_is_refused`, in `node`.

**Cost.** One more key in the store.
