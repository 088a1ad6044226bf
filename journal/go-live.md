# What a go-live review asks for

A review of 0.4.1 as a payments company would make it found no encryption of backups, no log of statements, only passwords for logging in, and nothing that told of a backup that had stopped.
This entry has the choices behind each. None was timed: they add a test of one byte to a statement that is not audited, and nothing else to the path of a transfer.

## Encrypted backups

| option | verdict |
|---|---|
| encrypt every file with the operator's key | A change of key would rewrite the whole backup, and race with its follower. |
| keep the wrapped data key in the manifest | The follower replaces the manifest twice a second by compare-and-swap, so `--rekey` would end it as a rival. |
| **a file of its own for the data key** | `--rekey` is one compare-and-swap of 115 bytes, and the follower never notices. |

Each file has a key of its own, derived by HKDF from a random salt. One key with random 96-bit nonces is good for 2³² files, which four files a second would take 34 years to reach, so that would have done too. The salt costs 20 more bytes, and needs no such argument.
The cipher is ring's AES-GCM, which TLS already uses.

The checksum stays outside the encryption. Without it, a flipped bit in `key` would read as a wrong key, and send the operator looking for another. It also lets 0.4.1 say "made by a later release" of an encrypted backup.

A key with a plain backup is refused. Reading it all the same would be convenient, and would let whoever can write to the bucket have their own rows restored.

## The audit log

The first plan was to log where the slow log does, when calls are counted. That is after the commit, so a coordinator that died would leave a committed `DELETE` with no line. A line is now written first, as in PostgreSQL.

That brings two problems that PostgreSQL does not have:

- **Templates.** A transaction is gathered before it is known to have arrived whole, and is often given up. Logging as it is gathered would repeat most `BEGIN`s. Keeping audited sessions off templates is simplest, but a bank that audits writes would lose the fast path for exactly its main job. So the lines are kept with the transaction, and written just before its commit is sent.
  Only calls of functions leave the templates, since their inner statements are logged as they run.
- **Unseen retries.** Numbering a session's statements, and logging only numbers above the highest so far, has a hole: an error skips the messages up to the next Sync, so later statements would take numbers that count as logged.
  A line is instead left out only if one with the same digest was written for a run that was taken back, and any error or mismatch forgets those.

Two ways around the log were closed while designing it. The statistics keep 4,096 bytes of a statement, so padding could have pushed the `DELETE` out of its line: a longer statement now keeps its place in the source.
And `log_statement = 'mod'` misses `DO $$ DELETE ... $$` in PostgreSQL, so statements in routines are logged, as pgaudit does.

A superuser's `SET log_statement = none` could have been refused. Scripts and `SECURITY DEFINER` functions do that before they set a password, and would have failed. It is accepted, and the stored settings go on holding.

## Rules for logins

The rules could have been in the catalog, as CockroachDB's are in a cluster setting. Then every coordinator would agree, but a mistake would lock the operator out of the only means of mending it. They are a file, as in PostgreSQL.

Clients' certificates have an authority of their own. Under the cluster's, a node named `ledgerline` could have logged in as the superuser, with a certificate that any join token gets.

## The age of a backup

A continuous backup's hold says how far it has got, but a snapshot leaves no hold, and one that did would keep history. So every backup writes its last moment to a row beside the holds, after its manifest.
If that write fails the backup still succeeds, and the alert errs on the safe side.
