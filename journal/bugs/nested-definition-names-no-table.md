# The audit log does not name the table that a nested definition reads

Status: mended

**Who found it.** A tester of access rules, on real processes (rights-8).

**How it showed.** `CREATE TEMP TABLE x AS TABLE cards` in a `DO` block left no line that named `cards`. Nor did `CREATE INDEX`, `CREATE RULE`, `REFRESH` or `LOCK`.

**Cause.** The line was made from the syntax, by a list of eight kinds of command.

**Fix.** The list is deleted. The line is written once the definition is bound, from the objects that it changes and claims. A query that fills a table has its own line, from its plan.

**Test.** `audit_log::the_audit_log_names_what_a_nested_definition_reads_and_changes`. The cluster test of the audit expects `public.accounts` where it expected the name as it was typed.

**Cost.** A nested definition that cannot be bound was logged with no objects, which was [a bug of its own](failed-nested-definition-names-no-table.md).
