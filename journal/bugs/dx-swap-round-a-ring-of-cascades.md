# Dx. A swap of keys went round a ring of cascades for ever

Status: mended

**How it showed.** Two tables' keys referred to each other `ON UPDATE CASCADE`. `UPDATE u SET id = 3 - id` ran, holding its locks, until it was cancelled.
PostgreSQL gives `23505` at once. A key that refers to itself did the same.

**Found by.** A tester of the fixes to SQL, who had not written the code.

**Cause.** An update is held to its unique keys only once all its rows have changed, so the swap is allowed. Each cascade then swapped the other table's keys again.

**Fix.** A statement whose actions keep moving the very same keys in the very same way gets `23505`. A long chain moves other keys at each turn, and is not affected.

**Test.** `unique_keys::a_swap_of_keys_does_not_go_round_a_ring_of_cascades_for_ever` in `crates/sim/tests/waits`.
