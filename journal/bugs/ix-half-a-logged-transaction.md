# A feed gave a debit without its credit

Status: mended

**Found by** a tester of change feeds. Change logs brought it in, so no release has it.

**How it showed.** A publication or a `test_decoding` slot was dropped and made again under an open transfer. A row was also lost if its table's parent moved to a published schema meanwhile.

**Cause.** The debit was logged and the credit was not, and the decoder takes one record of a table for all. For a transaction with definitions, the commit's check only compared the publications at its start and at its end. Reading found one more loss: a row could be logged before its table's definition, if the first publication came between them.

**Fix.** Every record of a row notes its table, and a published table that is both logged and unlogged fails the commit with `40001`. For a transaction with definitions, the check goes through the catalogs that the decoder will, and asks of each unlogged write whether it is published there (`catalog_store/src/logging.rs`). Going on logging a table once begun would spare the retry, but plans are shared and fix whether a table is logged.

**Cost.** Those transactions must be retried.

**Test.** `a_transfer_…` and `a_row_is_sent_though…` in `tests/known-bugs/cases/feeds.py`.
