# EX. Short texts that expand into huge expressions held others up

Status: mended

**How it showed.** Seventeen nested `BETWEEN`s kept a coordinator's thread for 497 ms of processor time. A domain's check that casts to that domain 3,000 times kept it for 3.3 s, took it to 1.7 GB, and then failed.

**Found by.** Testers of SQL, as leads.

**Cause.** `BETWEEN` names its subject twice, as in PostgreSQL, so the tree had half a million parts. The binder was first suspected, but it pauses. A profile showed the planner making a dozen passes with no pause between them.

Each stored cast to a domain has a copy of its checks, so the check grew to the square of its length. It was then walked and encoded, with no pause, before it was found too large to store.

**Fix.** The planner pauses as it copies an expression or lists its columns, and so does whoever copies a domain's checks. A change of a domain is refused with `54000` as soon as the copies in one expression could no longer be stored.
In a debug build the two now keep the thread for at most 120 ms and 5 ms. Cloning and dropping a tree still cannot pause, so the largest statement that is allowed, with eighteen, should take twice that.

**Test.** `stalls::checks_that_would_be_copied_past_what_can_be_stored_are_refused_before_that`, and `expr::tests::a_pass_over_a_large_expression_is_paid_for` in the planner.

**Cost.** Planning counts a little more effort.
