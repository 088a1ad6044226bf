# C9. A sequence repeated after DROP and CREATE

Status: mended

**How it showed.** A number from the dropped sequence committed after its successor had been set to the highest stored
number.

**Cause.** A drawer's commit minded only a restart.

**Fix.** Dropping or renaming a sequence closes its gate, and fails the commits of those who have drawn from it, as a restart
does.

**Test.** `a_number_does_not_commit_once_another_sequence_can_take_the_name`, in `crates/sim/tests/waits/sequences.rs`.

**Cost.** Dropping a sequence, or a table that owns one, takes one more commit.
