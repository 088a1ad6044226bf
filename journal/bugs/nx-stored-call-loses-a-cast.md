# A stored call lost a cast from a domain to its base type

Status: mended

**Found by.** A tester of the operator's tools.

**How it showed.** A column was generated as `times(amount::numeric, 0.004)`, with a polymorphic `times` and an `amount` of a domain over `numeric(10, 2)`. It stored 0.00 for 0.004. `REINDEX` and a dump lost the cast too.

**Cause.** That cast takes no operation, so the printed text lacked it. Generated columns and `REINDEX` bind that text again, and took the domain that it gained for one that 0.4.0 had left out.

**Fix.** A stored call marks each polymorphic argument that has no domain. It is printed with a cast wherever its text might have one.

**Cost.** Some calls are printed with a cast that changes nothing. 0.4.0 stored a call as the same bytes with that cast and without, so one of its calls is taken to have none. [Create those again](jx-old-call-does-not-say-what-it-left-out.md).

**Test.** `./dev known-bugs renewed_calls`.
