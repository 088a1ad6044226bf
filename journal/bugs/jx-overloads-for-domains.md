# JX. An overload for a domain took the calls of its base type

Status: mended

**How it showed.** Once `round(cents)` existed, `round(7)` called it. PostgreSQL calls the built-in one.

**Found by.** The search of random schemas (`./dev compat dumps`).

**Cause.** Overloads were compared by base type, so a parameter of a domain counted as an exact match.

**Fix.** It is exact only for a value of that domain, and is never a preferred type. A call that has a type's name is of the routine that takes just its argument, if there is one.

**Cost.** A call that PostgreSQL finds ambiguous now gets `42725` here too.

**Test.** `tests/sql/postgres/bound_definitions.slt`.
