# Parts of a number reach the logs

Status: mended

**Who found it.** A tester of access rules, on real processes (rights-10).

**How it showed.** The audit log showed `number = $1_222_333`. Hexadecimal numbers and exponents leaked too, also into the slow log and `ledgerline.statements`.

**Cause.** The second lexer ended a number at its first letter or underscore.

**Fix.** Logs and views take their tokens from the scanner that the grammar reads, and each statement's bounds from the grammar. [The decision](../logs-take-the-grammars-tokens.md) has the options.

**Test.** `audit_log::the_audit_log_names_just_the_tables_that_a_random_script_wrote_and_none_of_its_constants` holds the log against the rows that 600 seeded scripts wrote. `parser/src/wording.rs` has unit tests of each form of constant.

**Cost.** As for [the hidden statements](escape-string-hides-statements-from-the-audit.md).
