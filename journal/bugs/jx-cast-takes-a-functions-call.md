# A domain took the call of a function that has its name

Status: mended

**Found by.** The search of dumps, whose seed 450 showed that such a call is a cast here where PostgreSQL has none.

**How it showed.** `amount` is a domain over `int`, and a function of a `numeric`. `amount(2::bigint)` was a cast. PostgreSQL calls the function.

**Cause.** Only a function of just the argument's type was preferred. PostgreSQL takes such a call for a cast only if that needs no conversion, or goes by way of text.

**Fix.** That rule, where some routine has the name.

**Cost.** Where none has, the call is still a cast, and PostgreSQL refuses it. It has one plain meaning, and a dump of 0.4.0 may hold it.

**Test.** `./dev known-bugs a_call_that_has_a_domains_name`.
