# A new cluster was told to finalize an upgrade

Status: mended

**How it showed.** `init` and `status` sometimes told a new cluster to run `upgrade finalize`, or that its upgrade was "finalized in part".

**Cause.** A cluster was founded at the oldest version of its build, and `init` then finalized an upgrade. That left four ways to see the upgrade:
`init` printed the status from before that step; `status` could look during it; an `init` that was interrupted or failed there never took it again;
and oracles that have just restarted show the map as it was last flushed, beside data directories that are marked already. These were found by reading.

**Fix.** The map's leader ends the founding and raises the version in one log entry, to the newest that its nodes support. `init` has no such step any more.
No data directory needs marking first, since no release is promised a way back, and each node marks its own when it sees the map. `status` speaks of an upgrade only while the map has a leader.

Not chosen: to have `init` retry the step and print a fresh status. That ends only the first of the four.

**Test.** `a_new_cluster_has_no_upgrade_to_finalize_at_any_moment_of_its_founding`, and `an_init_cut_short_by_a_power_cut_and_a_lost_disk_can_be_repeated`.
