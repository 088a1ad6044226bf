# AX. `recover` at the end of a split dropped rows that a running node still had, or served an empty shard

Status: mended

**How it showed.** In four ways, each staged in the simulator.
- The source's last copy had missed its cession, of which the map had heard and the heir had not. It gave the slots up, and nobody served them again.
- The heir's last copy had every row, and had missed only the word to serve. Nobody repeated that.
- The heir's last copy had received nothing. After a restart it took the map's slots for its own, and its rows were silently missing.
- `vouch --all` failed while an heir was being founded on a node that was down.

**Cause.** Once the map listed an heir as a shard, everyone took the split to be over in both logs.

**Fix.** A source gives up slots only to an heir that has inherited, so an heir whose reports do not say is recovered first. A source that still holds
slots which the map gives to the next shard cedes them again, and one whose heir has no slots tells it again. Only a shard that the cluster was
laid out with takes its slots from the map. An heir that is being founded holds nothing, and no command waits for it.

**Test.** `crates/node/tests/stories/last_of_a_split.rs`, with a planted bug for each.

**Cost.** The map has one more field. An heir whose last copy lacks its rows is [sent them again](ax-heir-with-no-rows.md).
