# Unrelated DDL collapsed numbered transfers

Status: mended

**Found by** a tester of bugs that had not been traced (untraced-1 and 2, K58), and again with a refresh (seams-12).

**How it showed.** With 3,000 clients, one `CREATE TABLE` took `wallet` from 8,000 transfers a second to about 500, and it had not recovered three minutes later.

**Cause.** A new epoch voided every plan and every pending blind commit. Each of those transactions took the plain route, and queued for the row that they all add to while it held its accounts. Waves then passed others over, whose escorts held more rows.

**Fix.** A statement that has had a blind plan is planned again before its route is chosen, and a write set that is refused for its epoch is gathered again. A coordinator runs two escorts at a time.

**Cost.** Commits that are under way at the change are still done twice. With one `CREATE TABLE` each second, `pipelined`, `idempotent` and `ledger` kept 99% of their rate or more. `wallet` kept 91% in one run and 84% in another, where a transfer took about 400 ms on starved machines.

**Test.** `new_epochs::unrelated_ddl_takes_no_transaction_off_the_fast_path`, and `three_thousand_clients_keep_their_rate_beside_unrelated_ddl` in `tests/known-bugs/cases/backlogs.py`.
