# G5. A `BEGIN ATOMIC` or `RETURN` body was bound anew at each call

Status: mended

**How it showed.** After `ADD COLUMN source`, a stored transfer credited without debiting. After a rename, a body read whichever table had taken the name. Its columns could be dropped, and a literal with no zone was read in each caller's.

**Found by.** A tester of 0.4.0, who had not written the code.

**Cause.** The body was stored as text with a search path, and nothing else.

**Fix.** A body is stored with bindings: relations, types, routines, extensions and constraints by OID, and columns and fields by position. Each definition first works those out for the bodies that 0.4.0 stored. See [the decision](../definitions-keep-their-meaning.md).

**Cost.** A new field in the catalog, from cluster version 7. Until an old body has its bindings, each definition binds it a few times. A label cannot be renamed while a body spells it both as a label and as something else (`0A000`).

**Test.** `tests/sql/postgres/bound_definitions.slt`; `tests/known-bugs/cases/definitions.py`; `formats::`, on folders and a backup of 0.4.0; `./dev compat dumps`.
