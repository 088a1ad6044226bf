# GX. What was sent for a domain was read without the domain's modifier

Status: mended

**Found by** a tester of clients.

**How it showed.** `COPY` and parameters stored 30 as no time at all in a domain over `interval day`. `$1::code` stored `USD` for `USDT`, where PostgreSQL gives `22001`. A binary `xid8` of 2^64-1 was stored as -1.

**Cause.** Casts, assignments and declared parameters each read a domain in a way of their own. A cast cut the value, and none gave the base type's fields to the input function.

**Fix.** All three go through `read_as_domain`, which fits and never cuts. A statement's description has the fields of each such parameter, for Bind and for `EXECUTE`. `COPY` reads by the base type's modifier. An `xid8` of 2^63 or more is refused in binary, as it is in text; PostgreSQL takes it.

**Test.** Four cases in `tests/known-bugs/cases/queries.py`.
