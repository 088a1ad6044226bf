# After a quiet night, `recover` stopped the cluster and refused to go back

Status: mended

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** The survivor had been down for seconds, and `recover` called its time older than the history that was kept.

**Cause.** Resolved timestamps stand still while nothing commits. At the next commit, garbage collection counted the whole quiet spell against the dead copy, and gave it up.

**Fix.** A voter's time is counted from the end of the last spell in which all had resolved everything (`SafePointService::busy_since`).

**Test.** `reckoning::a_quiet_spell_before_a_copy_fell_behind_does_not_count_against_it`, with a planted bug.

**Cost.** None. The time that `recover` names is still the start of the quiet spell, in which nothing committed.
