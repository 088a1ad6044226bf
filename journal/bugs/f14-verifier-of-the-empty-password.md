# F14. A verifier of the empty password was kept

Status: mended

**How it showed.** `CREATE USER … PASSWORD` with such a verifier, at 4,097 iterations, made a role that anyone could log in as.

**Cause.** It was compared with a verifier of 4,096 iterations, and as a whole, so a false server key hid it too.

**Fix.** Its stored key is worked out at its own count, off the serving thread if that is high. More than a million iterations are
refused with 54000.

**Test.** `tests/sql/ledgerline/verifiers.slt`.
