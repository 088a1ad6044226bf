# A routine's error was dropped, and its role and its writes stayed

Status: fixed

**Found by** a tester of privileges. 0.4.0 has it too.

**How it showed.** A clerk made a superuser's `SECURITY DEFINER` function fail in `WHERE payer = f(..)`, beside a partial index. The query succeeded, and the clerk was that superuser until the transaction ended.
Likewise a debit stayed, and committed, after its routine had raised.

**Cause.** The choice between an index and another way passed over any error of its proviso, which held the query's calls and subqueries. And a routine that failed left its role and settings for a rollback to undo.

The search for others of the kind found one. An inverted index's lists were read side by side, and each made the query's calls. So one tested `current_user` while another was inside a definer, and rows were missed.

**Fix.**

- A proviso is pure, and only a pure expression's error is passed over. Its calls are made first, behind the scan's guards, and their errors are the statement's.
- An inverted index's lists call nothing. The guards are tested once, before them.
- A routine's role and settings are held by a value that ends them when it is dropped (`variables/routine.rs`): on an error, a refused `SET` clause, or a call that is abandoned.

The other places that go on after an error were read, and left alone:

| place | why it is safe |
|---|---|
| folding, pruning of partitions, the planner's estimates | They cannot call a routine or a subquery. |
| `EXCEPTION`, and the retries of a statement | They roll back the transaction and the session first. |
| entries of an index that is being built | Their routines run in a session of their own, and cannot write. |
| lookups side by side | They run one at a time if the statement calls a routine. |

**Test.** `tests/known-bugs/cases/failed_routines.py`.

**Cost.** An index is not used if proving that it suits would take a call from its own predicate, as in `WHERE payer > least_payer()`, or one in a branch of the query's `CASE`. A guard may be tested once more.
