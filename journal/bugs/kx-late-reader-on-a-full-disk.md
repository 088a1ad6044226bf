# On a nearly full disk, a late reader has its shard walked again and again

Status: open

**Found by** reading, as the cost of mending [K5](k5-feed-consumers-fill-the-disks.md).

**How it shows.** With under 1.5 reserves free, a feed or a following backup that is behind the tail costs a walk of the shard for each 8 MiB of changes. It misses nothing, unless its hold lapses meanwhile.

**Cause.** The store has changes by row, and a reader wants them by commit. With no room on disk, each walk can keep only what fits in memory.

**Fix.** None was built. No sort that may write nothing avoids repeated passes. Keeping only keys would take about 60,000 changes to a walk, which gains little for narrow rows.
A cure must sort on another machine's disk, as TiCDC does. That takes a new request, and temporary files in each coordinator and following backup.

A second reading built nothing either. To skip the pages that have no change in a window gains nothing for scattered writes, since each page has some in every window.
Packed keys would take about 180,000 changes to a walk, but a hot row's versions would then be followed from the newest for every page that is given.

**Test.** `changes::a_late_reader_has_the_shard_walked_once_though_the_disks_have_no_room_to_spare` is expected to fail.
