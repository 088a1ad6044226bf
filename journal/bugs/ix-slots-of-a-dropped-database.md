# DROP DATABASE left its slots

Status: mended

**Found by** reading what the manual admitted.

**How it showed.** They kept old versions of every table until they lapsed, and took up some of the 64.

**Cause.** Slots belong to the cluster, and nothing tied them to the drop.

**Fix.** The statement drops them once the database has gone. If its coordinator dies in between, they can still be dropped by name.

**Cost.** One more commit.

**Test.** `a_database_takes_its_slots_with_it` in `tests/known-bugs/cases/feeds.py`.
