# A polymorphic function refuses a bare NULL beside a value of a NOT NULL domain

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** `nvl(n, NULL)`, a SQL function of two `anyelement`s, gets `23502` if `n` is of a `NOT NULL` domain. PostgreSQL and 0.4.0 give `n`.

**Cause.** The null is given the domain, and is checked before the call. PostgreSQL probably inlines the function, and so never comes to the check.

**Fix.** A bare null is not checked as it enters a quoted body in SQL, which PostgreSQL would put in place of its call. If the body does use the null, PostgreSQL gives `23502` and Ledgerline the null. No row takes it.

**Test.** `tests/sql/postgres/routine_calls.slt`.
