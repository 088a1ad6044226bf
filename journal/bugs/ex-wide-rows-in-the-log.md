# EX. Writing a row of more than 4 MB can hold up other writers for more than 250 ms

Status: open

**How it showed.** `ledgerline drill hostile` reports waits of up to 586 ms, nearly all while scripts update rows of 16 MB ([the
measurements](../stalls.md#where-it-stands)). It does not pass.

**Cause.** A row goes through its shard's log as one entry, which every replica copies, syncs and applies before the entries
behind it.

**Fix.** None has been tried. The readers of wide rows no longer hold up others (E13). For writers, a row must be logged in pieces
that a last entry joins, which changes the log, snapshots, splits and the undoing of large transactions.

**Test.** `./dev known-bugs writers_of_wide_rows`; `ledgerline drill hostile --scripts "huge rows" --connections 4`.

**For users.** If other writers must never wait 250 ms, keep rows under 4 MB: store a larger value in several rows.
