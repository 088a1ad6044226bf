# A view shows a password if only a comment has the word

Status: mended

**Who found it.** A tester of access rules, on real processes (rights-9).

**How it showed.** `pg_stat_activity` showed the constants of an `UPDATE` whose tracing comment said `reset_password`.

**Cause.** Lifting literals drops comments from a statement's shape, and secrecy was judged by the shape and its strings.

**Fix.** A statement is not lifted if its text is secret and its shape is not. A comment after the last semicolon counts as the last statement's.

**Test.** `audit_log::no_view_or_log_shows_the_constants_of_a_statement_whose_comment_says_password`.

**Cost.** Each simple query's text is searched for the word once. One that has it only in a comment is parsed each time.
