# A domain took the call of a function that has its name

Status: mended

**Found by.** The search of dumps, whose seed 450 showed that such a call is a cast here where PostgreSQL has none.

**How it showed.** `amount` is a domain over `int`, and a function of a `numeric`. `amount(2::bigint)` was a cast. PostgreSQL calls the function.

**Cause.** Only a function of just the argument's type was preferred. PostgreSQL takes such a call for a cast only if that needs no conversion, or goes by way of text.

**Fix.** That rule. At first it held only where some routine had the name, so seed 450 still differed: a body with such a call was accepted here, and got `42883` in PostgreSQL.

**Cost.** A query or a quoted body that relied on it now gets `42883` too. It stays a cast in a stored view or standard body, in a dump that is being loaded, and until an upgrade is finalized.

**Test.** `./dev known-bugs domains_name`; `DUMPS_FIRST_SEED=450 DUMPS_SEEDS=1 ./dev compat dumps`.
