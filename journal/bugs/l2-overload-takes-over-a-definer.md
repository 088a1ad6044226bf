# L2. A plain role's overload ran as a superuser

Status: mended

**How it showed.** A role made `public.upper(varchar)`, and a superuser's `SECURITY DEFINER` function with the body `RETURN upper(given)` then called it.

**Found by.** A tester of 0.4.0, who had not written the code.

**Cause.** That of [G5](g5-standard-body-bound-anew.md). Reading showed a second way in, which views had too: a later domain with a function's name turned the call into a cast, and so ran the domain's check.

**Fix.** A body calls only the routines that its bindings list, and a call is a cast only if it was one at first. A body with no bindings is held to the overloads that 0.4.0 noted, so this does not wait for version 7.

**Cost.** None.

**Test.** `tests/sql/postgres/bound_definitions.slt`; `tests/known-bugs/cases/definitions.py`.
