# Fx. One role could use up a database's room for definitions

Status: mended

**How it showed.** A role that might create tables made 304 MiB of them. Every other role's `CREATE` and `ALTER` then got `54000`.

**Cause.** [The bound](ex-definitions-without-bound.md) was one for the whole database.

**Fix.** What a role owns may grow only to seven times the room that is then still free (`sql/src/catalog/weight.rs`). So alone it can take seven eighths, and the next
seven eighths of the rest. That is checked again at the commit, under the lock that orders such commits, or many transactions could pass it together.
A superuser's statements are held only to the bound. Databases and roles count in every database but are judged in one, so `CREATEDB` and `CREATEROLE` remain matters of trust.

**Test.** `heavy::one_role_leaves_the_others_room_for_their_definitions`, in the simulator.

**Cost.** One role can own some 32,000 tables where it could 37,000. Past seven eighths of the bound, a definition walks the whole catalog twice.
