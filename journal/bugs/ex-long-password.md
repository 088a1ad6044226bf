# EX. A password of megabytes held its coordinator's thread for seconds

Status: mended

**How it showed.** `CREATE ROLE` with a password of 8 MB outlasted its timeout, and other clients waited 2 s. Any role may set its own.

**Cause.** SASLprep cannot pause.

**Fix.** A password of over 16 KiB is refused with `54000`.

**Test.** `heavy::a_password_that_would_take_seconds_to_prepare_is_refused`.
