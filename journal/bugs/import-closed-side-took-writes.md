# The closed side of an import acknowledged writes

Status: mended, unless the importer is no superuser

**Found by** a tester of imports, as moving-4.

**How it showed.** On the cluster, a function that set `session_replication_role` wrote. On the source, a table's owner ran `DISABLE TRIGGER USER` and wrote.

**Cause.** The cluster's triggers let every replica pass, so that the importer could. The source refused no DDL.

**Fix.** The cluster's triggers always fire, and pass only a session of `ledgerline` that says it is the importer. The source gets an event trigger that refuses DDL to all but superusers, and transactions older than it are ended. **This stays open if the role in `--from` is no superuser**, since only a superuser can create an event trigger. `import check` warns of that. A connection limit of 0 would lock that role out of its own undo.

**Cost.** A cutover also ends applications' read-only transactions that outlast its 0.4 s of grace.

**Test.** `import_guards::a_closed_side_refuses_replicas_ddl_and_sequences`, and for what is open `a_source_that_was_closed_by_no_superuser_refuses_ddl`, in `tests/known-bugs/cases`.
