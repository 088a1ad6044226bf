# Fx. A removed oracle's key still opened every node's port

Status: mended

**How it showed.** A removed oracle [deletes its copy of the authority](fx-removed-oracle-kept-the-authority.md), but its folder kept a node's key that all believed, and
that any oracle would renew. With it, whoever had the machine could read and write any row.

**Cause.** The map recorded the key with which a node joined, and the founding oracles never join.

**Fix.** Each time that an oracle starts with a certificate it asks to join as the member that it is, and the map's leader records the key of that connection
(`node/src/founding.rs`). Once that key is barred the other oracles show it no charter, so it takes their refusal itself for the news of its removal.

**Test.** `security::nodes::nor_does_that_of_a_removed_oracle`.

**Cost.** An oracle's first start logs one more change of the map. A removed oracle needs new certificates to join again, as other nodes do.
