# The audit log names no table for a nested definition that fails

Status: mended

**Who found it.** A tester of the fixes to certificates, the audit log and lost rights, on real processes (access-6).

**How it showed.** A refused `DROP TABLE` in a routine was logged with no objects, and one that an event trigger vetoed had no line. 0.5.0 names the table in both.

**Cause.** The line had been moved to after the definition is bound, and only one way of failing before that was logged.

**Fix.** A guard writes the line with the names as they were written, unless the definition is bound or will be retried. So a cancelled definition has its line too.

**Test.** `audit_log::the_audit_log_names_the_table_of_a_nested_definition_that_fails` and `the_audit_log_names_the_table_of_a_nested_definition_that_times_out`.

**Cost.** None for a session that is not audited.
