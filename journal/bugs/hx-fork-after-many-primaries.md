# `recover` refused two histories if over seven primaries had led since they parted

Status: mended, from cluster version 7

**Found by** the author of recovery from two histories, by reading.

**Cause.** A shard recalled only its last eight primaries, and none of those was in the oracles' log.

**Fix.** Each meeting also goes into one of 1,024 places in the shard's store, which is as many as the oracles recall. A child inherits only the last eight.

**What cannot be done.** `recover` still refuses if a shard has reclaimed the versions of the moment at which the histories parted. One shard then has only earlier states and the other only later ones, so no moment is whole on any disk.
To keep versions for every copy that might be put back would be to keep them for ever.

**Test.** `four_disks::recover_finds_where_two_histories_parted_though_many_primaries_have_led_since`, with a planted bug, and `RecallOnlyTheLastMeeting` in the model `histories`.

**Cost.** Some 30 kB in each shard, at most.
