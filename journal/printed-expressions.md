# A dump means what its source meant

## The problem

A default, a check or an index's key is stored as a bound expression, and a dump prints it back as SQL. A bound expression does not record every type:
all integers and `xid8` share one kind of value, a null has no type, and several overloads can share one operation. So the printer guesses.

Plain use of 0.4.1 found two wrong guesses. `xid8 DEFAULT pg_current_xact_id()` was printed as `txid_current()`, so the load lost that table and its rows.
`price IS DISTINCT FROM NULL` was printed as `IS NOT NULL`, which asks about each field of a composite value, and a total went from 12 to 7 with no error.
The earlier tests of dumps listed expressions one by one, and so covered only what someone had thought of.

## The test

`testing/sim/tests/rules/dumped_expressions.rs` takes its expressions from the library's tables: each scalar overload, each pair of types that has a cast, and 23 forms of syntax over each type.
Operands are literals, columns and nulls, and also a narrower type. Each expression goes into a table as a default and inside checks, whose printed text makes a second table,
under an empty search path and another time zone. A row that is inserted there must get the type and the value that a query gave.

| option | verdict |
|---|---|
| Compare bound expressions, in the binder alone | Not built. Harmless casts make them differ, and functions that ask the session cannot be evaluated there |
| `pg_dump` on real processes | One case does that. It cannot read the library's tables, and one bad expression hides the rest of its table |
| **SQL on a simulated cluster, 16 expressions to a table, halved on a failure** | Built. About 12,000 expressions take 150 s of CPU in the test profile, in six tests. The longest took 45 s on a busy machine |

An expression that a query refuses for every literal tried is covered only over nulls. Each test has a floor on how many expressions it must load, so it cannot pass by skipping.

## What it found

With the two known bugs fixed, 51 expressions still failed, for seven causes.

| expression | was printed as | harm |
|---|---|---|
| `7::int2 + 7::int2` | `(7)::smallint + 7` | an `integer`, which no longer overflows |
| `has_table_privilege(oid, oid, text)` and its like | the overload for names, with the OIDs cast to text | an error at each row |
| `NULL::int8 << NULL::int4` | `bigint << bigint` | does not load |
| a field or a null test of `NULL::composite` | `(NULL).f1` | does not load |
| a slice of an `oidvector`, compared | cast back to `oidvector` | does not load |
| `"localtime"(column)` | `LOCALTIME(column)` | does not load |
| the type of a domain's value that was cast to its base, or of `NULLIF` of null `citext`s | no cast, or compared as `text` | another type |

Reading its output showed one more, which values alone do not show: `bigint DEFAULT x::some_domain` lost the cast, and so the domain's checks.

## The fixes

| option | verdict |
|---|---|
| Record a type on every constant and call | It would end the guessing, but changes stored bytes and every match on a constant, and does nothing for definitions that are already stored |
| **Correct the printer, and add a mark only where it cannot know** | Built. Definitions of 0.4.1 print rightly too. A field of a null composite constant, whose type they lack, is printed as a null |

An integer in a place that wants an `xid8` must be an `xid8`, since no cast leads there. Among overloads that share an operation, the printer takes the one whose parameters suit the operands.
A null test of a whole row is printed as `IS [NOT] DISTINCT FROM NULL`.

**A wrong guess.** Casts and the ordinary functions were expected to hold most of the faults. They held almost none, since their operations carry their types. The faults were in constants and in shared operations.
