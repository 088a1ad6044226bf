# BX. An adder to a reservable `numeric` was shown the scale of a commit that its snapshot lacked

Status: mended

**How it showed.** A column held 5, and another transaction added 0.001 after the snapshot. The first then subtracted 1.5, and read `3.500` for `3.5`. What was stored was right.

**Cause.** An addition's amount was the difference that it made to the newest version, and so had that version's scale.

**Fix.** For a `numeric` with no declared scale, the amount is what the addition makes of zero (`value/src/increment.rs`).

**Test.** `escrow::an_adder_is_not_shown_the_scale_of_an_addition_that_its_snapshot_lacks`.
