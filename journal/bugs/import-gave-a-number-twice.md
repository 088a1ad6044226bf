# A sequence gave one number on both sides of an import

Status: mended

**Found by** a tester of imports, as moving-5.

**How it showed.** An application took a number from the closed source, and then the same number from the cluster.

**Cause.** Both guards were triggers, and none fires for `nextval`.

**Fix.** The source's sequences have their ranges ended where they stand, in a transaction. Opening the source restores them. The engine refuses `nextval` and `setval` in a database that has the view `ledgerline_import.closed`.

**Cost.** Two `ALTER SEQUENCE` for each sequence during the pause. Each `nextval` on a cluster looks up one schema by its name.

**Test.** `import_guards::a_closed_side_refuses_replicas_ddl_and_sequences`, in `tests/known-bugs/cases`.
