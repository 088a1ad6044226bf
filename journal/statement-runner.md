# One runner for every statement

## The problem

Of the 300 bugs found before 0.4.1 was released, 60 named a routine or a trigger. Many had one cause: a rule had been added to the road of a client's statement, and not to that of a routine's.

A statement could be retried by four pieces of code: `with_restarts` and `execute_keeping_locks` for clients, `run_early` for a statement that runs beside its snapshot, and `run_with_restarts` for routines.
The loop that plans and admits was written three times: for clients, for routines and for `COPY FROM`. Three callers committed, each with its own list of what follows.

## Where they disagreed

I read the loops side by side, and ran each difference on PostgreSQL 15 and on 0.4.1. The cases are in `tests/known-bugs/cases/statement_rules.py`. All five pass on PostgreSQL, and all five fail on 0.4.1.

| statement | PostgreSQL, and now | 0.4.1 |
|---|---|---|
| `CREATE TABLE AS ... FOR UPDATE` in a routine, at READ COMMITTED, behind a rival's write | gets the new row | `40001`; a client's was retried |
| `MERGE` of a newer row in a procedure or `DO`, at the default level | updates it | `40001`; a client's kept its locks and ran again |
| a literal that breaks a domain's check by a function, in a routine, where no row reaches it | `23514` | accepted; a client's was refused |
| `COPY FROM` into a table that the last holder of a lock has made | copies | `42P01`; any other statement was bound again |
| `FETCH` that waits for a row, after `SET lock_timeout` | `55P03` | waited with the timeout of the statement before |

Three more differences went with them, and have no test of their own. A portal with a row limit now keeps its locks and runs again, as the same query without a limit does.
It gives back its session locks if it gets `40001` while opening. A procedure's deferred checks heed a `lock_timeout` set just before its `COMMIT`.

## Options

| option | verdict |
|---|---|
| Keep the loops, and share their helpers | That was 0.4.1. The helpers were shared already, and the five differences above lay between them |
| Make a routine's statement a client's: one `Statement` type, one plan cache | Not built. A routine's parameters are variables whose types can change, and its plans are keyed by trigger and collation. The caches really differ |
| One loop over a `dyn` statement | Not built. Each of its async methods would box a future: two more allocations for each statement |
| **One generic loop. A trait says how to plan, a closure executes, and a table holds the rules that differ** | Chosen: `execute/runner` |

The early run became the loop's first turn, with a judge of its own. The three ways back are one enum, chosen from the plan and the isolation level alone.

The runner borrows only the `SessionState` and the transaction, so a running statement cannot reach the rest of the session. A cursor is therefore built inside a run, and joins the session's list only once that run stands.
That also ended the `Attempt` that a run shared with its sink, since the sink can now read the session's effects itself.

## What is still different, and why

- **Only a client's statement gives back session locks on `40001`.** I meant to do that for all. But it lists the session's locks before each statement, so a routine that takes many in a loop would be quadratic.
- **A statement in a function is still not retried at the default level.** The runner asks, and the transaction declines while the calling statement is part way through: a retry forgets reads, and might forget some of the caller's.
  `a_merge_in_a_function_takes_a_newer_row` stays open.
- **The query of `CREATE TABLE AS` is admitted by `Executor::fill`**, inside its statement's run. It is retried with that statement, but is not fitted to statistics, and its inputs are not checked beforehand.

## Cost

Bytes of each boxed future, by `size_of_val` in the simulator's debug build:

| future | before | first try | one await | and the savings below |
|---|---|---|---|---|
| a client's statement, default level | 5,304 | 6,816 | 5,224 | 5,072 |
| the same at READ COMMITTED; early | 6,664; 6,360 | the same future | | |
| speculative | 5,224 | 6,984 | 5,392 | 5,176 |
| a routine's | 5,768 | 8,000 | 6,000 | 5,720 |
| `Session::execute`, around a client's | 1,944 | 1,960 | 1,960 | 1,960 |

My first guess at the extra 1,500 bytes was a temporary in a `match`, and moving it gained nothing. The cause was awaiting the pinned run in two places, with and without a tracker.
The compiler lets locals share space only if each is alive at just one await. Awaiting it once, in a helper, saved 1,430.

The other savings, each by itself: boxing what few statements keep in `Run`, 160 (that is in the third column already); giving a query's stream a function of its own, 150; not storing arguments twice, 64 for a speculative statement and 128 for a routine's.

The way back is one box, made only if the statement can be retried. It replaces the `Attempt` and an inner boxed future, so a client's statement makes no more allocations than it did.
One that is recursive, reads a system relation or calls `ledgerline.now()` makes one more, for what left `Run`.
So did any with `WITH`, until I put the map of its tables back after the last measurement, which adds about 40 bytes to the first four rows. A procedure's statement that can now be retried pays for that as a client's does.

`costs.rs` could not confirm this. Its count for a transfer sent a statement at a time was 312 before, and 351, 335 and 318 after, on three different bases. It follows the frames for each transfer (2.99, 3.32, 3.39, 2.92), which any change of timing moves.

## The 11 to 15% that 0.4.1 lost

I did not find it by measuring. Reading the difference from 0.4.0, each statement at the default level gained these, none of them large:

- two more layers of futures around the executor, each polled at every wake-up;
- a list of the session's advisory locks, which is empty for most, and costs in proportion otherwise;
- in admission, a test of the fence, a sum of the written tables' weights, and a note of the permit;
- in each `Run`, four more fields, and a count of the plans in use.

Older waste that this change removes: each statement of an open transaction looked its plan up once just to learn that it could not run early, which only READ COMMITTED allows.
And the executor was compiled twice for each kind of sink, with and without holding rows back.

## Commit effects

`session/commit_effects.rs` has `before_commit`, `after_commit` and `before_rollback`. I considered a list of registered callbacks, as PostgreSQL has. Every effect is known when the code is compiled, and order matters, so plain functions say more.
A templated pipeline used to run two of the steps after a commit. It now runs all, once for the whole pipeline, and finds nothing to do in the others.

## One lexer

Lifting literals had a lexer of its own, and now uses the parser's. Time to go through one statement of a transfer, compiled alone with optimization, best of 30, on a busy machine:

| | ns |
|---|---|
| its own | 185 to 230 |
| the parser's, as it was | 247 to 259 |
| with spaces tested first, and a table of the bytes in words | 189 to 225 |

## Import cycles

The engine had seven cycles between files. In six, two files shared a type that lived in one of them, and it got a file of its own. In the seventh, a file matched on another's enum, and now asks it.
Folders still depend on each other where the work is recursive: a statement calls a routine, which runs a statement, and both are undone by `session/restore.rs`.
