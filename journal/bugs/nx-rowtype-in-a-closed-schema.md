# `%ROWTYPE` and `%TYPE` needed no `USAGE` on the table's schema

Status: mended

**Found by.** A tester of privileges.

**How it showed.** A role declared a variable or a parameter by a table in a closed schema, where PostgreSQL gives `42501`. That showed no rows.

**Cause.** A statement leaves a relation's schema to its permit, and a declaration has none.

**Fix.** The lookup refuses, as that of a type's name does. An index from before cluster version 7 computes as it did.

**Test.** `./dev known-bugs a_type_that_is_copied`.
