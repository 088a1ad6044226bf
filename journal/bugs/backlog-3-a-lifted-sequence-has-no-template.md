# A simple query that named its sequence joined no wave

Status: mended

**Found by** a tester of additions, as a lead.

**How it showed.** Numbered transfers among 18 rows fell to about 100 a second once a tenth of them named a row twice, or their rows out of order.

**Cause.** The name in `nextval('numbers')` was lifted into a parameter with the other literals, and a template must know its sequence. So every one of them took the plain route, where those that were out of order deadlocked.

**Fix.** That literal stays in the shape. The same load then made 546 a second, and 651 with its rows in order, in a debug build at a load of 60.

**Cost.** A statement has a plan for each sequence that it names.

**Test.** `new_epochs::unrelated_ddl_takes_no_transaction_off_the_fast_path` has such a transfer.
