# record-5. A later transaction id was smaller than an earlier one

Status: mended

**Found by.** A tester of clients under faults.

**How it showed.** In 18 of 1,000 pairs on two coordinators, an id that was taken as a barrier was below that of an older, open writer. No fault was needed.

**Cause.** An id is a timestamp plus a lead that each thread chooses. It was given out before the oracle had reached it, and only the commit waited.

**Fix.** The wait runs beside the registration, and the id is given out after both. The commit has nothing left to wait for. The lead had been stretched to the registration's whole length, which was free while nobody waited for it, and is now only twice the time until the stamp.

**Cost.** The wait comes earlier, where the client's next statement cannot hide it. With slow disks the oracle's sync hides it.
On a debug build and a busy machine, a one-row insert with an id took 11.6, 14.4 and 23.5 ms, against 14.8, 12.4 and 19.5 ms before, which is within the noise.

**Test.** `an_id_is_above_every_id_that_was_given_out_before_it_was_asked_for` in `testing/sim/tests/waits/transaction_ids.rs`, with the planted bug `give-out-an-id-before-its-time`.
