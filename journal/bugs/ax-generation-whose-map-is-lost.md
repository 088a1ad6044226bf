# AX. One node that returned after `recover` could stop every timestamp

Status: mended

**How it showed.** Two evictions were logged, and a coordinator heard of them. It and two oracles then fell silent, and the map was restored from the third. When they came back, no coordinator
got a timestamp again until all nodes had been restarted together. The same followed when `recover` was run on both sides of a cut, and the cut healed. And if both sides had restored the map,
their versions were alike, so that neither gave way.

**Cause.** Word of a [generation](ax-coordinator-that-only-the-evicted-know.md) spreads to every node, and none takes a timestamp until its map has got as far. Nothing could take a map
to a generation whose own map was lost.

**Fix.** A leader of the map that has heard of a later generation overtakes it (`placement/src/keeper/overtake.rs`). Oracles that were given up must not, so it first needs an answer from every oracle that its map
has not given up, and none of them, nor any data node that answers, may have a later map. While an oracle is dead it therefore waits, until that one is back or replaced.

A restored map's version skips to the operator's clock, in microseconds. Of two rivals the later is then the higher, and every node goes over to it. The clock only chooses between them.
What the other side committed meanwhile is lost, as are the commits of any copy that `recover` gives up.

A restored map now also [leaps some generations](ax-stale-read-from-a-lost-generation.md), so that there is seldom one to overtake.

**Test.** The last five stories of `crates/node/tests/stories/generations.rs`, with the planted bugs `await-a-lost-generation`, `restore-below-a-generation` and `restore-to-a-rivals-version`; and the first, with `overtake-unasked`.

**Cost.** Transactions that are open when such a node returns fail with `40001`, and there are no timestamps for about a second. The map's log has two more commands.
