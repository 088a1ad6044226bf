# An expression is evaluated once

## The problem

Plain use of 0.4.1 found that `SELECT pay(1, 100) IS NOT NULL` pays once for each column of the row that `pay` returns: the balance fell from 1,000 to 600.
The binder spelled the test as one test for each field, each with its own copy of the call.

The binder had met this before, and had a different answer each time:

| construct | 0.4.1's answer |
|---|---|
| `CASE x WHEN` | an operation of its own, `Switch`, and a refusal if the arms compared at different types |
| `(a, b) < (c, d)`, `json_populate_record` | a refusal, `0A000` |
| `SET (a, b) = (SELECT ..)` | a list of answers in the evaluator, only for subqueries with effects |
| `IS NULL` of a row | none |

Nothing told the author of the next construct that a copy was dangerous.

## Options

| option | why not, or what it costs |
|---|---|
| `Let(value, body)`, with a variable in the body | It cannot span expressions, and `SET (a, b) = (SELECT ..)` is two of them. It is eager, where PostgreSQL stops comparing rows at the first pair that differs. Hoisting and folding would each have to learn about bound variables. |
| Give every volatile call an identity, and share all copies | Nothing could go wrong, but `nextval` is matched by shape in the templates of blind transactions, and `GROUP BY` matches calls by equality. It would touch the transfer's path for no gain there. |
| Take `Clone` from the binder's `Typed` | `Expr` must stay `Clone`, and `Typed.expr` is read in hundreds of places. It would have caught neither `null_tests` nor `populated`, which both cloned the `Expr`. |
| **`Once(id, value)` around an operand that is about to be copied** | Chosen. Each copy is whole, so every pass that reads columns or volatility works unchanged. It is lazy, and it spans the expressions of one operator. |

None of the first three was built.

`Once` counts as impure, so it is never sent to a shard, and the binder never makes one in a stored expression. So it needs no cluster version.
The evaluator keys a shared value by its id *and* its operand, because two copies of a `NOT MATERIALIZED` query have the same ids over other columns.
All ids compare equal in `Expr`, or else `GROUP BY (f(x), 0) < (3, 0)` would not match the same text in the select list.

The null test got operations of its own, `RowIsNull` and `RowIsNotNull`. They look at the value, so they also serve a `record` whose fields are not known yet.
A `CHECK` can store them, and that alone waits for cluster version 8. A row that calls only immutable routines keeps its tests of each field, since stored indexes have those.

## The check

`Scope::bind` counts the unrepeatable calls that each expression's operands brought and that it made itself. If its result holds more, the statement fails with an internal error.
Where PostgreSQL evaluates twice (`BETWEEN`, `(f()).*`, `f() IN (a, b)`), the binder binds the syntax twice, so the count agrees.
A statement with no such call pays one comparison for each node.

A count over the whole statement, or over the plan, was considered and dropped. Defaults, a lock's copy of its conditions and a join's two alternative plans all repeat calls that run once,
so it would need a list of exceptions, and a missed one would refuse a right statement. Instead the planner's one function that inlines a definition, `substitute`, refuses a call with effects.

## What the search found

`./dev twin --once` puts a counting function in each position of each construct. On 0.4.1, 112 of its first 400 statements differed from PostgreSQL.
After the changes above, 17 of 700 still did:

| difference | outcome |
|---|---|
| `SELECT (SELECT pay(id)) AS n .. ORDER BY n FOR UPDATE` paid twice: once to sort, and once above the lock | fixed |
| A subquery that reads only a *further* query's row ran for each row of the query around it. PostgreSQL runs it once for each run of that query | fixed, by forgetting its answer when those slots are filled again |
| The subscript of a null array was evaluated | fixed |
| With `GROUPING SETS`, PostgreSQL evaluates an aggregate's argument once for each set, and we do once for each row | kept: the sets then agree on the value |
| PostgreSQL stops a top-level `AND` at a null, and folds calls away around a routine's null variable | the search now avoids both, since they depend on its plan |

About a hundred statements written by hand then found what the grammar lacked. A window's `ROWS f() PRECEDING` was evaluated for each row, so frames had different widths. It is now bound as a subquery.


For the second row of the table, keeping answers by their arguments' values looked simpler, but two outer rows with equal values would then have shared one payment.

## The places that do not evaluate once for each row

| place | PostgreSQL's count | how it is met |
|---|---|---|
| a window function's argument | once for each value that is needed; a moving frame starts again | The window operator evaluates a volatile argument itself. A rewrite into `CASE` over `lag(true)` would have served `lag`, but no aggregate |
| a percentile's fraction | once for each group | The group's values are collected, and a subquery over them takes the percentile. That needed no new function at the shards |
| `f() < ANY (subquery)` | for each row of the subquery, until one settles it | The comparison moves into the subquery. Leaving it in the subquery's `test` would have hidden a volatile call from the planner |
| `pg_typeof(f()::domain)` | once | A record of the value and the answer. `CASE` was tried first, and refused `unnest` |
| a domain's check of `'{1,2}'` | once, as it is read | The check that is made before the statement is the only one. The first try lost it altogether in PL/pgSQL's shortcut for plain expressions |
| grouping sets | once for each sort that its plan makes | Unchanged. When PostgreSQL hashes the sets, as it does by default where it can, the counts agree |

`count(*)` over `jsonb_populate_recordset` skipped a domain's check because unread columns are pruned. So it also skipped every field's input function, as did `jsonb_to_recordset`. The record is now made by an operator that no plan prunes.
