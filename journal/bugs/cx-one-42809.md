# Cx. One of 11,000 concurrent definitions got 42809

Status: mended

**How it showed.** Once, in a run whose statement and message were not kept. `42809` says that an object is of the wrong kind.

**Cause.** Of the 19 places that raise it, all but one have an object in hand, found in one whole catalog, and are right about its
kind. `ledgerline.check_index` also gave it when it found nothing. That is what it finds if another session drops the index after
its OID has been read: by an earlier statement, or from `pg_index` in a transaction that has gone on to a later catalog than its
snapshot's. Both were staged. That one of them was the case that was seen cannot be proved.

**Fix.** An OID that names nothing gives `42P01`, as it does for `nextval`. An index that has been dropped since the snapshot, or whose
table has been rewritten, gives `40001`, like any other object that [has changed since](c1-old-rows-under-new-definitions.md).

**Test.** `migrations::an_index_that_has_gone_is_not_said_to_be_of_the_wrong_kind`.
