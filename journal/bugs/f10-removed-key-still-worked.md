# F10. A removed node's key still joined, renewed, and made a superuser

Status: mended

**How it showed.** With the certificates of a removed coordinator and no token, a process joined under another name. With a
`superuser.scram` of its own choosing it then read any table.

**Cause.** A certificate was tied to no node, and nothing ever took one back.

**Fix.** The map records the key with which each data node and coordinator joins, and bars it when the node is removed. A node
checks every frame's sender against that list, at both ends of a connection, and relays for nobody until it has one. No oracle
renews a barred key, and no renewal changes a key (F11). [An oracle's key](fx-removed-oracles-key.md) is now barred too. But only replacing the authority shuts out whoever
has a copy of that.

**Test.** `security::nodes::a_removed_nodes_key_opens_no_port_and_is_not_renewed`.

**Cost.** The map, its log and a node's report each gain a key, and calls a refusal. A node's first join logs one more change. A
machine that was removed needs a token and new certificates to join again.
