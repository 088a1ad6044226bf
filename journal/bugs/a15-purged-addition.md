# A15. Every new leader died of a prepared addition whose table had been purged

Status: mended

**How it showed.** An addition waited for a home that was down, while its table was dropped and purged. Each node that
then led the shard panicked, at every start.

**Cause.** The new leader reopened the tally on an empty row. The padding of a column that had been added refused that
row, and the tally asserts that a granted increment fits.

**Fix.** A tally on no row has no bounds and no sum. It grants nothing new, and an addition that commits is folded into
a tombstone.

**Test.** `splits::dropped`, for a successor and for an heir.
