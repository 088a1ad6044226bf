# EX. Definitions could fill every coordinator for good

Status: mended

**How it showed.** 300 copies of a table with a long `CHECK` took a coordinator to 1.4 GiB, where it stayed, and other clients got
`53200`. Smaller definitions could go on from there without end.

**Cause.** Each definition was bounded, but not their sum, and every coordinator holds them all.

**Fix.** A statement that would take a database's definitions past 304 MiB, for the default `--memory`, fails with `54000`. Dropping and
shrinking are never refused (`sql/src/catalog/weight.rs`). What an open transaction has defined also counts as
its growth when the process is short of memory. Each database has its own bound.

That left two holes. A role that filled the catalog made `REVOKE` and `TRUNCATE` fail for everybody, since they can lengthen a definition by a
few bytes. They are now never refused, and nor is `ALTER ROLE`. And eight full databases kept a coordinator short of memory for good. While
the databases that it has loaded pass the bound together, it now forgets the heaviest idle one every 5 s (`sql/src/catalog/cache.rs`).

**Test.** `heavy::definitions_cannot_fill_the_coordinators_and_can_always_be_dropped`, `heavy::a_role_that_fills_the_catalog_puts_off_no_revocation`
and `heavy::idle_databases_are_forgotten_only_while_their_definitions_together_pass_the_bound`.

**Cost.** The bound is about 37,000 tables of 15 columns, each with a sequence and three indexes. No one role
[can use it up](fx-one-role-took-all-room-for-definitions.md). A database that was forgotten is loaded again by its next statement.
