# Fx. An owner could not drop a database that it could not connect to

Status: mended

**How it showed.** `REVOKE CONNECT ON DATABASE shop FROM PUBLIC, ann` is a usual way to empty a database. `ann`, its owner, then got `42501` for `DROP DATABASE shop`.
So did a login that had reached the owner only by `SET ROLE`. PostgreSQL asks for no `CONNECT`.

**Cause.** A definition checks, after its waits and at its commit, that its session could still log in. It did so for the database whose catalog it changes, which
for `DROP DATABASE` is the doomed one. So a loss of `CONNECT` on the session's own database during that wait also went unseen.

**Fix.** Both checks are made for the database that the session is connected to (`sql/src/catalog/author.rs`, `warrant.rs`).

**Test.** `databases::an_owner_may_drop_a_database_that_it_has_closed_to_all_and_a_stranger_may_not`, in the simulator.
