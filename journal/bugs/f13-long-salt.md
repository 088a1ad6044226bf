# F13. A role's long salt made each stranger hold megabytes

Status: mended

**How it showed.** A role gave itself a verifier with a salt of 500 KB. Each caller that then named it held 2.6 MB, where 100 KiB
is promised.

**Cause.** A ready-made verifier was kept whatever its size, and its salt is part of every challenge.

**Fix.** A salt of more than 256 bytes is refused with 54000.

**Test.** `tests/sql/ledgerline/verifiers.slt`.
