# H8. A quiet moment was refused when only later changes were damaged

Status: mended

**Found by** a tester of the operator's tools.

**How it showed.** A restore to five seconds before the damaged change failed its checksum.

**Cause.** A quiet round writes no chunk, so only the next chunk of changes said that the spell had been quiet.

**Fix.** An empty chunk ends each quiet spell, and begins each later run of a follower. The error names the last moment that can be restored. It costs one small file for each spell.

**Test.** `backups::following::a_quiet_moment_needs_none_of_the_changes_that_come_after_it`.
