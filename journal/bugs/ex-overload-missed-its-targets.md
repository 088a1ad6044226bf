# EX. The drill's overload met slow logins and an election

Status: mended

**How it showed.** On a busy machine, `ledgerline drill --require-targets` found that 91 of the overload's 2,000 logins took over 3 s, and
it counted one election.

**Cause.** The TLS library's first choice of key exchange is P-384, though the documents say X25519. That was most of a handshake's cost
at both ends, about 0.9 ms each, and it cost most other clients one more round trip. It was so at `d6066e1` too.

The election was no fault of the cluster's. The fault before had replaced two oracles, and 3 s after the last had caught up, the map's
leader handed over to it, as it should. The logs show that 0.3 s into the overload, before its first client had logged in.

**Fix.** X25519 comes first, and then P-256. Before an overload, the drill waits until no term has changed for 5 s. Its targets are as
they were. The drill's own clients still hash 2,000 passwords within those 3 s, so it needs idle cores: at a load average of 100 on 32
cores, a run after the fix had no election, but 843 requests went unanswered.

**Test.** `config::tests::the_key_exchange_that_is_offered_first_is_the_cheapest`;
`ledgerline drill --schedule last-copy:primary,overload --require-targets`.
