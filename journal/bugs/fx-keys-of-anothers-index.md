# Fx. `CREATE INDEX IF NOT EXISTS` showed a role values from a table that it may not read

Status: mended

**How it showed.** While an owner built a unique index, another role sent `CREATE INDEX IF NOT EXISTS` with that index's name, on a table of its own in the same schema.
The build failed, and both were told which key was duplicated. An index's expression could likewise fail with a value in its message.

**Cause.** A statement that [finds its index unfinished](c7-if-not-exists-on-an-unfinished-index.md) takes part in the build, and gets its errors.

**Fix.** It does so only if its role acts as the owner of that index's table. Any other is told that the name exists (`bind/src/definition/index.rs`).

**Test.** `privileges::a_role_that_names_an_index_which_another_is_building_is_told_none_of_its_keys`, in the simulator.
