# An attempt to break in

Someone who had written none of the security code read it, listed what [security.md](../docs/operating/security.md) and
[privileges.md](../docs/reference/privileges.md) promise, and attacked a local cluster of three oracles, three data nodes and two
coordinators. No attack got in without credentials, or read a row that had never been granted. The holes were in taking rights away.

## What did not hold

| Promise | Attack | Now |
|---|---|---|
| A revocation holds | Hold a lock, so that it never commits | It evicts the holder after five seconds |
| A write does not commit after its revocation | Follow the write with any definition | It is judged again before the commit |
| The same, of a definition | Leave `TRUNCATE`, `GRANT` or `CREATE USER` uncommitted until after the revocation | The commit fails with 40001 |
| A reader can do nothing else | `DROP OWNED BY` its own group, which took the group's privileges from every member | As in PostgreSQL, only the grantor or the owner revokes |
| Nobody gets in without a password | An empty `password` file, as an unset shell variable leaves, was accepted by `init` | It is refused |
| `gen_random_uuid()` is as PostgreSQL's | By reading only: see below | A stream cipher makes it |
| Keys are on P-256 | A hand-written client's channel binding failed: they were on P-384, the library's default | The curve is named |

### A role that could not be revoked

Any role may change its own password. `BEGIN; ALTER ROLE me PASSWORD 'x'` locks the role's row in the catalog, and that row holds its
memberships too. So `ALTER ROLE me NOLOGIN`, `REVOKE staff FROM me` and a reset of its password all waited, while it went on reading.
`REVOKE` on a table or a view was held up in the same way by `LOCK TABLE`, by a write from an imported snapshot, and by a write followed by
any definition. Eight such attacks worked. The only remedy was to restart the attacker's coordinator. The options were not raced:

1. **Take away the ways to lock.** There are too many, and each is something that PostgreSQL allows.
2. **Keep privileges in rows of their own**, as PostgreSQL does for memberships. That frees `REVOKE`, but not `NOLOGIN`.
3. **`pg_terminate_backend`**, which is PostgreSQL's answer. It is wanted anyway, but someone must find the session, and an attacker with
   several connections has the next one waiting in the lock's queue.
4. **Let the revocation evict.** Chosen. A shard already takes the locks of a transaction whose coordinator has gone silent, so every
   transaction is ready to lose them. The sweeper now does the same for a waiter that asks, until that waiter has the row.

The price is that a revocation can fail an innocent migration of the same table. So it first waits five seconds, it evicts only from
what it changes, and only whoever is in charge of that may do so: otherwise a grantee could end the owner's transactions.

Eviction opened a second hole, which the loss of a leader could already have opened. A transaction lays its own changes over the latest
catalog, so the evicted attacker would still have seen its own copy of its role, memberships and all. It now confirms its locks whenever it
renews its lease in a later epoch.

### A definition that laundered a write

A transaction may fill a table and then give it away, so each definition made it forget what its earlier writes had needed. The
documentation said so, as a corner. But every role can make one definition, `ALTER ROLE me SET work_mem = ..`, and so every role could
opt out of the check at its commit. Each definition now leaves a *warrant*: those needs, the transaction's own changes until then, and
its author's roles. Locking the roles instead would have been exact, but any migration would then hold up every `GRANT` to its role.

One window is left, and documented: a revocation that commits between that check and the commit itself.

### UUIDs

`random()` and `gen_random_uuid()` drew from one generator for each thread, with 64 bits of state and no claim to be unpredictable. Any role could
see as much of its output as it liked, and applications use such UUIDs as secrets. No prediction was attempted. The host's generator is now
ChaCha, seeded by the system, and the separate call for secrets is gone, so there is no weak one left to choose by mistake.

## What held

- **Statements.** 331 statements, each run by four roles (none, an auditor, a teller with privileges on some columns, and `CREATEROLE`)
  against this and PostgreSQL 15: whole-row references, `USING` and natural joins, `RETURNING`, `ON CONFLICT`, `MERGE`, locking clauses,
  views on views, sequences, the catalogs of passwords, `EXPLAIN`, definitions and settings. None showed a planted secret, in a row or in an
  error, that PostgreSQL hid. Beside `DROP OWNED`, three were allowed that PostgreSQL refuses, and are harmless: `tableoid` without
  `SELECT` on the whole table, the empty `pg_user_mapping`, and a schema in an identity's `SEQUENCE NAME`, which is ignored.
- **Fast paths.** Five prepared statements were each run alone, in a pipeline, and in open transactions at two levels, just after their
  coordinator had been stopped with SIGSTOP for the whole of a revocation. All twenty were refused. So were buffered updates, cursors,
  retries from a savepoint, `CREATE TABLE AS`, and reads and `set_config('role', ..)` in an imported snapshot.
- **Logins**, by a hand-written client: a startup packet sent in the clear behind the request for TLS, a query in place of a proof, a stripped or
  wrong channel binding, a wrong nonce, a proof of zeros, empty and expired passwords, `NOLOGIN`, TLS 1.0 and 1.1, a role's name with a
  line break for the log, `role` and `session_authorization` among the startup options, and a cancellation with only the process id.
- **Secrets.** No password from a failed statement reached a log. Only the internal and SQL ports listen.
- **Nodes.** A node's certificate made no token and drained no node. By reading: a relay sends on under its own certificate, so it cannot
  turn a node's request into an operator's. The cluster's own tests already try each port with each kind of wrong credentials.

A coordinator that is cut off, rather than stopped, was tried in the simulator, and also refused what had been revoked meanwhile.

## What is left

- `init` gives the authority's key to any holder of a plain token who answers at an oracle's address, even once the cluster is founded.
  So do not leave `init` running in a loop while tokens are live.
- A node may ask for a certificate for any host, and so pose as a coordinator. It could already read every row.
- A role whose rights are revoked keeps the row locks that it holds until its session ends, and nothing ends a session yet.
- A verifier of the empty password is recognised only at 4,096 iterations. To try others would let any role choose how long the server hashes.
