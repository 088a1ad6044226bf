# A polymorphic function refuses a bare NULL beside a value of a NOT NULL domain

Status: open

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** `nvl(n, NULL)`, a SQL function of two `anyelement`s, gets `23502` if `n` is of a `NOT NULL` domain. PostgreSQL and 0.4.0 give `n`.

**Cause.** The null is given the domain, and is checked before the call. PostgreSQL probably inlines the function, and so never comes to the check.

**What was tried.** No fix. [Nulls that have the domain already](jx-null-of-a-domain-checked-again.md) pass as results.

**Test.** `./dev known-bugs a_polymorphic_function_takes`.

**For users.** Cast the other argument to its base type.
