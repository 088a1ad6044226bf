# AX. A long seeded search failed for a branch that seeds almost never reach

Status: mended

**How it showed.** `./dev sim` with 10,000 seeds or more usually ended in failure, because no seed had reached "sql: a gate is taken away from its keeper".

**Cause.** It takes two transactions that change one table. The first must lose its locks unawares, and write its gate just after the second has closed its own and before that one has locked it.

**Fix.** A story stages that, and the branch is listed with the others that stories stage (`sim/src/search.rs`). The database was right: both changes fail with `40001`, and no gate is left.

**Test.** `definitions::a_change_fails_if_one_that_lost_its_locks_has_written_over_its_gate`.
