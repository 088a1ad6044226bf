# `recover` tore a commit, and said that nothing was lost

Status: mended

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** The oracles were recovered from a copy that was behind. Later a shard was too, and 158 of one commit's 200 rows were left.

**Cause.** The first recovery lost the oracles' record of how far each shard had got. A shard reports that only with a commit, so an idle one stayed off the record, and its stale copy seemed to have kept up.

**Fix.** Before it lifts the fence, a recovery of the oracles reports every leader's position (`Scene::put_on_record`).

**Test.** `reckoning::a_copy_is_known_to_be_behind_though_the_oracles_were_recovered_since`, with a planted bug.

**Cost.** A replica that is down during such a recovery counts as behind until it has caught up, even if it missed no commit.
