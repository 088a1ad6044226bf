# A function in an index or a generated column ran in UTC

Status: mended (untraced-7)

**Found by** a tester of the known issues. The manual had admitted it as a difference.

**How it showed.** With every session in Tokyo, a unique index on `day_of(at)` held one day twice, and a generated column differed from a call of its own function.

**Cause.** Such a function runs in a session of its own, with the default settings, because an entry is found for removal by working it out again.

**Fix.** From cluster version 9, an index or a generated column that calls a routine records the time zone of the session that defines it, and its routines run in that zone. A query reads the index only in the same zone, unless the function cannot heed one.

PostgreSQL uses each writer's zone. That was rejected, since it strands entries when writers differ. A refusal was not needed. `REINDEX` keeps the zone, so that maintenance from another zone cannot change what is unique. Existing definitions keep UTC until they are created again, since their entries were made in it. `DateStyle` and `IntervalStyle` are still the defaults.

**Cost.** Two optional fields in stored definitions, and a lookup of the zone for each call outside UTC, which was not measured.

**Test.** `tests/known-bugs/cases/stored_zones.py`.
