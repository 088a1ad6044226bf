# Fx. A revocation wins a deadlock though it is the youngest

Status: open

**How it showed.** One transaction locks a table. A younger one locks a second, and revokes a privilege on the first. When the older asks for the second
table, it is the older that fails, with `40001`. The promise is that the youngest fails, with `40P01`.

**Cause.** A revocation that would be a deadlock's victim [evicts the holder at once](fx-revocation-fended-off.md) (`shard/src/waits.rs`, `txn/src/outwait.rs`).

**What was tried.** To fail the youngest is what the code did before. A role then kept its rights for as long as it liked: it held one table, waited for the
revocation to take another, and asked for that. The revocation is the younger each time that it is sent, so it failed each time.
That is the worse bug, and breaks the promise that no lock puts a revocation off. No rule keeps both promises:

- Where the revocation's transaction took its lock in an earlier statement, that lock cannot be given up unseen. One of the two must fail within 200 ms.
- To spare only a holder that loses nothing would let the role have an accomplice, or a second login, hold the table.
- To spare the holder only the first time needs a record that outlives the transaction and its coordinator, and still breaks the promise the second time.

The holder loses only what it would have lost by keeping the revocation waiting for five seconds. It leaves no trace, and `40001` calls for the same rerun as `40P01`.

**Test.** `./dev known-bugs a_revocation_that`.

**For users.** Run a transaction again on `40001` as on `40P01`. Revoke on one object at a time, outside any block, while a migration is running.
