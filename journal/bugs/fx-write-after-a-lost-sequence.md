# Fx. An insert committed after its right to a sequence was revoked

Status: mended

**How it showed.** `BEGIN` and an insert with a serial key, then another's `REVOKE USAGE` on the sequence, and then `COMMIT` succeeded.

**Cause.** A commit judges again what its plans need. A sequence is named by a value, so its privilege is checked as the statement runs,
and that left no record.

**Fix.** Each draw adds its need to those that the commit judges (`sql/src/execute/services/sequence.rs`).

**Test.** `privileges::a_write_does_not_commit_once_its_right_to_a_sequence_is_gone` in the simulator.
