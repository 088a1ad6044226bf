# `CREATEROLE` or `CREATEDB` can use up every database's room for definitions

Status: mended

**Who found it.** A tester of access rules, on real processes (K47, a known issue).

**How it showed.** It was known from reading: a role that kept making roles would leave other databases no room for a table.

**Cause.** Databases, roles and settings count in every database, but their share was judged by the room left in the one where they were made.

**Fix.** They may take at most a quarter of a database's room, unless a superuser adds to them. A database that is over three quarters full can still be filled by them.

**Test.** `what_counts_in_every_database_takes_at_most_a_quarter_of_its_room`, in `catalog_store/src/weight.rs`.

**Cost.** A lower limit on what an ordinary role can add: 76 MiB by default.
