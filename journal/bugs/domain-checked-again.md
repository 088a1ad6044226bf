# A value that was of its domain already was checked again

Status: mended

**Found by** a tester of applications' SQL. 0.4.0 has most of it. Polymorphic results and `VARIADIC` arguments had it only [since they gained their domains](j1-records-forget-scales-and-domains.md).

**How it showed.** `SELECT * INTO r` that found no row got `23502` if a column had a `NOT NULL` domain, so a handler declined every new payment. So did an outer join's null, as an argument.
A value that was older than a `NOT VALID` check got `23514` when it was passed, copied or read into a variable.

**Cause.** A conversion knew only its source's bare type. [An earlier fix](jx-null-of-a-domain-checked-again.md) had spared some nulls, one place at a time.

**Fix.** A conversion is told its source's domain, and checks nothing if that is the one it wants. Nor does a query's argument. With no row, a row variable's nulls are not judged.
What is stored or cast is still held to `NOT NULL` and to each validated check. PostgreSQL skips those too, but then a mistake about a type would store a bad row, and an outer join's null would give a dump that does not load.

The first attempt let `array_append(amounts, '-1')` into a variable, since that claimed the domain without checking its literal. Such a call now gives the base type, as in 0.4.0.

The fix [trusted several other such claims](initial-state-passes-a-domain.md).

Four ways were mended later: an aggregate's input, a field that `jsonb_populate_record` keeps, the other elements of an array that PL/pgSQL assigns to, and a call or a cast in a stored expression.
The last also kept a `NOT VALID` check from being added, since that rebuilt the index. Such a value is now marked among its guards, so that `ALTER DOMAIN` gives it only validated checks.
Leaving out the guarded node was not tried: old and new indexes would then differ in shape, for upserts and for `ATTACH PARTITION`. Those now compare without guards.
An expression that was stored before finalizing has no mark, and keeps every check until it is made again.

**Test.** `tests/sql/postgres/values_of_a_domain_already.slt`. `values_that_claim_a_domain.slt` beside it, and `a_populated_record_keeps_…`.
