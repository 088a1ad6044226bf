# B6. The holders of one row became visible out of order

Status: mended

**How it showed.** Writers numbered their events while they held a counter's row. A reader saw a later event without an earlier one, so a
consumer that polled for `id > last` skipped it for good.

**Cause.** At READ COMMITTED an addition passed its row on when it prepared. The next holder could then commit first.

**Fix.** An addition is an ordinary write, and holds its row until its outcome. Additions run side by side only on a reservable column, or
in a whole transaction that can observe nothing ([B7](b7-number-before-the-lock.md)).

**Test.** `lock_order::an_addition_keeps_its_row_until_it_has_committed`;
`lock_order::an_addition_has_its_row_only_once_the_last_holder_has_ended`; the model `hot_row`.

**Cost.** A hot row that is paid last, a statement at a time, is held for 14 hops, where it was held for 4. Declaring its column reservable
avoids that. `Change::Own`, `Written::AddedInTurn` and `Adder::InTurn` are gone from the wire and from bequests.
