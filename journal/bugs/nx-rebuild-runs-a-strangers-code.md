# A rebuild runs a stranger's code over rows that it may not read

Status: mended

**Found by.** A tester of privileges.

**How it showed.** A role with `CREATE` on `public` overloaded a name that another's indexed function uses. That rebuilt the index, and the SQLSTATE that the overload raised spelled out a row.
And a role's open change in its own schema `low` held up a table's writers, since the index's function had the word `lower`.

**Cause.** Only the error's text was withheld. A schema counted as mentioned if its name was any part of the body.

**Fix.** Such a role gets `23505`, `0A000` or else `55000`. A mention must be a whole word.

**Still open.** Whether the rebuild fails, and how long it takes, tell that role a bit at each try. Only a rebuild that runs none of its code would close that. Two ways were weighed, and neither built.
To leave the index unbuilt would stop the table's writers whenever the owner of a shared function mends it. To refuse the change would refuse what PostgreSQL accepts.
In PostgreSQL the same overload runs at the next insert, with the writer's rights.

**Test.** `./dev known-bugs a_rebuilds a_strangers_schema_whose_name_is`.

## Ended in 0.5.0

The change is refused with `42501`, before any row is read, unless its role owns the table or may read it. That refuses what PostgreSQL accepts, but there the same overload can copy the table at the next insert.
The check looks at the alteration's work, not at the reason for it, so it also covers a new default argument, which took another path. Errors are no longer disguised.
