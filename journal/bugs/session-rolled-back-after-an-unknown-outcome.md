# After 40003 the rows committed, and the session's changes did not

Status: mended

**Found by** a tester of clients' records (record-6).

**How it showed.** The oracles' disks hung at `COMMIT`. The rows committed, the documented retry got `23505`, and the session went on without that transaction's `LISTEN` and `SET`.

**Cause.** An unknown outcome was undone in the session as a rollback is.

**Fix.** The connection ends, unless the session would be the same after a commit as after a rollback. `session/in_doubt.rs` takes the session apart field by field to decide that. The code that dropped all temporary tables and carried on is gone.

**Cost.** A client whose transaction changed its session connects again after `40003`.

**Test.** `decisions::an_unknown_outcome_ends_the_connection_only_if_the_transaction_changed_the_session`, with the planted bug `roll-back-a-session-in-doubt`.
