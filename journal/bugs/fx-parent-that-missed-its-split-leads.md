# FX. A parent that had missed its split elected a leader, and stayed out of reach after `recover`

Status: mended

**How it showed.** A shard split while one of its nodes and one oracle were down. A moment later its other two disks and the other two oracles' were wiped, and the power failed.
`recover` brought back the map and reported no loss. From then on the parent answered nobody, and a second `recover` had nothing to do.

**Found by.** The simulator: `--seed 891 --fault disaster`.

**Cause.** The oracle's record of the split was lost, and the power cut took the data nodes' evidence of that. So the parent refilled from its old copy and elected a leader, with no forced recovery,
which alone has a copy relinquish slots. The map knew of the split, and the child held its slots. The parent held them too, and took every caller's shorter route for a sign that it was deposed.

**Fix.** `recover` takes a leader that holds slots of another shard's leader for a last copy that is behind (`crates/node/src/admin/recover/overlap.rs`). Behind the fence, that leader stops,
logs the order to relinquish, and serves what is left. Every shard then goes back to one moment. No node is evicted.
A survey is not of one moment, so a healthy split can look the same for an instant. The child must therefore have been seen with its slots in the survey before.

**Not chosen.** The parent could relinquish by itself, on seeing the map. But it lacks commits that its child has, so that would tear transactions with no word to the operator.

**Test.** `last_of_a_split::a_parent_that_leads_though_it_missed_its_split_is_behind`, in `node`, with the planted bug `trust-a-parent-that-leads`.

**In the status.** That has only one survey. But a parent gives up slots before the map takes them, so a leader that had seen the map and still holds more is named (`last_of_a_split::the_status_names_such_a_parent`).
