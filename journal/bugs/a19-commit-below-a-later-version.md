# A19. One commit with a timestamp from evicted oracles killed every leader of its shard, for good

Status: mended

**How it showed.** After `recover`, a coordinator that still heard the evicted oracles committed an addition a minute in the past, below the
row's last version. Each leader that finished it failed an assertion. An ordinary write would have gone under the later version in silence.

**Cause.** A commit timestamp was taken to be later than its prepares, and nothing checked that.

**Fix.** [A18](a18-timestamps-from-evicted-oracles.md) turns such a coordinator away from the evicted. For one that cannot be told, each shard
answers a prepare with the latest commit or snapshot that it has seen, and the coordinator aborts unless every timestamp that it proposes is above all of those.
The first fix went by commits alone. A quiet shard then took a commit below an open snapshot, which saw its rows change.
A home that replaces an overtaken timestamp checks its own against the floor too, since it may have asked the evicted itself, and otherwise sends the commit back.

**Test.** `last_map::a_timestamp_from_evicted_oracles_commits_nothing_below_a_later_version` and its neighbour, and
`decisions::a_home_whose_oracle_is_behind_a_readers_commits_nothing_below_that_reader`, with the planted bug `commit-below-a-later-version`.

**Cost.** The answers to `Prepare` and `Fused`, and a split's last parcel, carry one more timestamp.
