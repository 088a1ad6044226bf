# AX. A sequence repeats numbers after `recover`, if the last copy had missed more than it leaps

Status: open

**How it showed.** While one node was down, a sequence was drawn from or set past the point to which it would leap. The other two copies were lost, and after `recover` it gave those numbers again.

**Cause.** The last copy is the same whether it missed one draw, a `setval`, or every number that was left.

**What was tried.** [The sequence leaps](ax-sequences-repeat-after-recover.md) by 2^24 numbers, or an eighth of those that are left. Only to exhaust it would be safe in every case, and that would stop
every insert that takes a default from it, after each recovery, though nearly all miss nothing. A much longer leap for `bigint` would do the same to the many `integer` columns that draw from one.

**Test.** `./dev known-bugs a_sequence_repeats`.

**For users.** After `recover`, and before applications return, `setval` any sequence that is short, or was set or altered while the last copy was away, past all that it may have given.
