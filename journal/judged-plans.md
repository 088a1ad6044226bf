# No plan runs unjudged

A comment said that no plan runs without `admit`. One did: that of a function in an index or a generated column
([L1](bugs/l1-generated-column-reads-verifiers.md)). The options below were weighed by reading. Only those chosen were built, and none was timed.

## A type in place of the comment

`Run::new` takes a `Permitted`, whose field is private to the module that judges. The work of constraints and rewrites has no plan. It uses
`Run::for_upkeep`, which takes a `PlanContext` by value. A plan's is shared and cannot be cloned, so it cannot get in that way.

`tests/known-bugs/cases/ways_to_run.py` tries 39 ways to run code against 10 privileges, with each granted and revoked. PostgreSQL 15 passes it, and 0.4.0 does not.

## Whose rights an indexed function has

| option | verdict |
|---|---|
| The writer's, as in PostgreSQL | An entry would depend on who writes, since a path skips closed schemas. A superuser's write would run a plain role's code as a superuser |
| The owner of the expression's first function | That of 0.4.0. It lends one owner's rights to another's code |
| The owner of each call in the expression | The same, one level down: a body finds a plain role's function by name |
| **Each function's own owner, at any depth** | Chosen. No code has more rights than its owner |

So in these places a function that anybody may execute acts as if it were `SECURITY DEFINER`, though it can read no relation.
A handler could turn a refusal into a value, and a grant would then change an entry. So no handler catches one there.

The writer's `EXECUTE` is part of its statement's permit, and is not judged for each row. So a commit judges it again, and an update that the shard works out is covered too.
That is stricter than PostgreSQL for a statement that writes no row, and for an index of a partition to which no row goes.

## Waiting where nothing can await

| option | verdict |
|---|---|
| `try_lock` before the transaction's lock | Other locks and cells on the way spend tokio's budget too |
| Poll once, under `unconstrained` | The first guess. But a call may give way on its own stack, and it resumes with a new, finite budget |
| **Suspend the stack until the call is woken** | Chosen. `unconstrained` serves only where no stack can be suspended |

## A way out for a catalog that is too deep

| option | verdict |
|---|---|
| Skip a row that cannot be read | A missing check or table gives wrong answers |
| A command that removes the row | It would not know what depends on that |
| **Read it** | Chosen. A definition has at most 1 MiB, which bounds its depth below 25,000. Nothing deeper than 2,500 is written, so 0.4.0 still reads all that is stored |

## `pg_stats`

It showed no value that was not committed: not beside an open load of 400 or 200,000 rows, after its rollback, or after a rollback to a savepoint.
`reltuples` does count the rows of a large open load, as the manual says.
