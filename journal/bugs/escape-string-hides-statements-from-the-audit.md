# An escape string and a comment hide later statements from the audit log

Status: mended

**Who found it.** A tester of access rules, on real processes (rights-5).

**How it showed.** An audited role sent `SELECT E'' -- x`, a new line, and `; DELETE FROM cards`. The table was emptied, and the log said `SELECT $1`.

**Cause.** A second, cheaper lexer gave up at that string, and the rest of the text was taken for one constant. Statements with semicolons of their own were each shown as the whole script.

**Fix.** Logs and views take their tokens from the scanner that the grammar reads, and each statement's bounds from the grammar. [The decision](../logs-take-the-grammars-tokens.md) has the options.

**Test.** `audit_log::the_audit_log_names_just_the_tables_that_a_random_script_wrote_and_none_of_its_constants` holds the log against the rows that 600 seeded scripts wrote. `parser/src/wording.rs` has unit tests of each form of constant.

**Cost.** Each text that is parsed is scanned once more. A statement that is found in the cache costs no more.
