# The audit log shows the arguments of an `EXECUTE` that says `password`

Status: mended

**Who found it.** A tester of the fixes to certificates, the audit log and lost rights, on real processes (access-7).

**How it showed.** With `ledgerline.log_literals`, `EXECUTE set_password('...')` logged its argument. So did a statement whose `PREPARE` had the word only in a trailing comment.

**Cause.** An `EXECUTE` is logged as the statement that it names, and only that statement's own text was searched for the word.

**Fix.** A secret `EXECUTE` is logged with no literals. A secret `PREPARE` adds a comment with the word to its statement if that lacks it, so that every view and log hides the statement's constants too.

**Test.** `audit_log::no_log_shows_the_arguments_of_an_execute_that_says_password`.

**Cost.** Such a statement's own `current_query()` may show the added comment.
