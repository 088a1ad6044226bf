# Built-in functions lost a domain, and NULLIF kept one

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** With `round(cents)` defined, `round(lag(c) OVER ())` called the built-in function, as it did for `unnest` and `array_agg`. A polymorphic function of `nullif(a, 0)` rounded its result to the domain of `a`.
0.4.0 gave the right answers, since [overloads](jx-overloads-for-domains.md) and [polymorphic calls](j1-records-forget-scales-and-domains.md) then took little notice of domains.

**Cause.** The library's polymorphic results had bare types. `NULLIF` kept its operand's domain, where PostgreSQL gives the base type.

**Fix.** The library's functions, operators, aggregates and window functions settle a domain by the rule of users' routines. `NULLIF` drops it.
`CREATE OR REPLACE VIEW` judges an old column's domain by its query, so that a view of 0.4.0 can still be replaced. That was tried once on a folder of the real 0.4.0, and has no test in the gate.

**Test.** `tests/sql/postgres/domains_of_results.slt`.

**Cost.** A column that `CREATE TABLE AS` or a new view makes of such a result now has PostgreSQL's type.
