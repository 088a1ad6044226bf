# A9. Once an oracle had been replaced, a power cut that lost one machine left the cluster down

Status: mended

**How it showed.** `vouch --all` and `recover` both refused, and said to bring back oracles that had been removed.

**Cause.** A restarted oracle applies its log only once the map has a leader, and until then showed the map as last flushed. The commands took
the list of oracles from that.

**Fix.** An oracle shows its map with the council of its charter, which is synced at each change. A survey takes the latest council that anyone
has, data nodes included, and `recover` evicts by that one and restores it.

**Test.** `last_map::oracles_that_replaced_others_are_vouched_for_after_a_power_cut`, with the planted bug `show-the-oracles-as-last-flushed`,
and the two stories after it.
