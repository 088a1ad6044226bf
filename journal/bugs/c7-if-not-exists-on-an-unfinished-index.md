# C7. CREATE INDEX IF NOT EXISTS accepted an unfinished index

Status: mended

**How it showed.** It returned at once. Its client then stored a duplicate, which failed the build, so there was no index at
all.

**Cause.** Only the name was looked at.

**Fix.** Outside a block the statement takes the steps of that build too, and starts again if the index is removed. Within a
block it gets `40001`, since the build may be waiting for that block.

**Test.** `if_not_exists_waits_until_the_index_that_it_finds_is_built`, in `crates/sim/tests/rules/definitions.rs`.
