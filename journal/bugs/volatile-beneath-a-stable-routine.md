# A write was lost beneath a stable routine, and its index corrupted

Status: mended

**Found by** a tester of SQL.

**How it showed.** An `UPDATE` called a `STABLE` function, which called a volatile one that charged a fee to the same row. The fee was lost, and the index had both balances. PostgreSQL gives `27000`.
So it went through a stable trigger, and through an aggregate's step. A volatile reader there missed the rows so far.

**Cause.** A statement was planned by the label of each routine that it called itself. So it kept no watch, and sent its changes in batches.

**Fix.** A statement that writes or locks is planned as if a routine were volatile when that may reach one that is (`planner/src/hidden_calls.rs`).

| option | verdict |
|---|---|
| Refuse such calls | PostgreSQL allows them. |
| Treat every routine as volatile | An `UPDATE` that calls a plain immutable function would take a round trip for each row. |
| Start again once such a call is met | Not every statement can be retried. |
| **Follow every name in the body, in every schema** | Chosen. It errs only towards caution, and plans do not outlive their catalog. |

**Test.** `tests/sql/postgres/hidden_calls.slt`.

**Cost.** A write goes row by row if its stable function has the name of a volatile one anywhere in its text, or uses `EXECUTE` or a cursor. So does every write that calls a function, if any domain's check calls a volatile one. Not timed.
