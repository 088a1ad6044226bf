# AX. With many new copies at once, none was finished for over a minute

Status: mended

**How it showed.** Seed 91054063: three nodes were being drained, and no move ended between 15 s and 92 s. Seed 744 with
`--fault freeze`: one leader had twelve learners, and a dead node's copies had not been made again after 90 s. No answer was wrong.

**Cause.** Each append for a learner booked its turn at the node's throttle as soon as it was queued. A leader sends again what goes
unanswered, so once the wait was long the repeats booked it further and further ahead. Snapshots waited behind them.

**Fix.** Only a learner's next append has a place at the throttle. One that is sent again replaces the waiting ones that it repeats
(`replica/src/group/teach.rs`). The moves of those seeds now end by 25 s and 19 s.

**Test.** Both seeds, in `crates/sim/tests/failed-seeds.txt`.
