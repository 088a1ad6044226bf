# EX. A crowd of very large writes cost other transactions their locks

Status: mended

**How it showed.** 88 sessions each sent 60 MB of values to one row that another had locked. Transactions that wanted none of its rows
waited for up to 8 s, and up to a third of them failed with `40001`, having lost their locks. So did the row's holder. Some of the
writers were told that two data nodes had been lost, though none had.

**Cause.** All that a coordinator's thread sent to a data node shared one connection, so its keep-alives and its pings waited behind the large
requests. After 1.2 s without a keep-alive, a shard takes a transaction for abandoned. After 0.3 s without an answer, the link was taken to be cut, and
every waiting request was sent again by way of a relay, where it also held up the relay's own heartbeats. A follower that was slow to
read the next copy counted as a second node lost. [The bound on frames](e6-uncounted-memory-at-data-nodes.md) made all of this likelier, since a
connection now waits its turn to be read.

**Fix.** A write or a scan of over 4 MiB goes by a connection of its own. That takes a detour only while the ordinary one is down, and
its silence counts against a node only if the ordinary one is silent too (`shard/src/router/mod.rs`).

| at load averages of over 125 | bystanders that failed | their longest wait | the holder |
|---|---|---|---|
| before, in two runs | 15 of 72 | 8.07 s | lost its lock |
| after, in three | 0 of 303 | 0.51 s | committed |

**Test.** `heavy::a_wide_write_that_is_slow_to_arrive_costs_nobody_a_lock_and_is_not_blamed_for_a_death`,
`heavy::a_wide_request_goes_round_a_link_that_is_cut` and `heavy::a_wide_write_that_its_rollback_overtakes_changes_nothing`.

**Cost.** A second connection from a coordinator's thread to each data node that it has sent such a request, and a measuring of every
write's expressions before it is sent. A rollback may now overtake such a write, whose rows are then free only once the shard has given it up, after 1.2 s.
