# The log of refusals loses the reason of one inside a `RAISE`

Status: mended

**Who found it.** A tester of the fixes to certificates, the audit log and lost rights, on real processes (access-5).

**How it showed.** A refused query in the arguments of a `RAISE` was logged with no table. A dynamic statement whose first line ended with `-- at RAISE` had that line logged, with its literals.

**Cause.** The [earlier fix](raised-refusal-puts-values-in-the-log.md) told a routine's own error by the text of its context.

**Fix.** `RAISE` marks its own error. The mark is a value of `schema_oid` that no schema has, since that field is neither sent nor otherwise used by a refusal. A field of its own in `Report` would be plainer.

**Test.** `audit_log::the_log_says_what_was_refused_in_the_arguments_of_a_raise`.

**Cost.** None.
