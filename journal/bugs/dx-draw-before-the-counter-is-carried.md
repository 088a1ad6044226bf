# DX. One `ALTER TABLE` that altered an identity and drew from its sequence gave the same numbers again

Status: mended

**How it showed.** `ALTER id TYPE bigint, ADD j bigint DEFAULT nextval('t_id_seq')` filled `j` with 1, 2 and 3, which `id` had already been given.

**Found by.** A tester of [a neighbouring fix](ax-serial-added-after-recover.md), who had not written it.

**Cause.** An altered sequence gets a new counter, which was started from the old one only after the table had been rewritten.

**Fix.** That comes first (`bind/src/definition/work.rs`).

**Test.** `tests/sql/postgres/altered_identity_drawn_from.slt`.
