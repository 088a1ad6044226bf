# E11. DISTINCT and GRANT held a thread for seconds, and ignored their timeout

Status: mended

**How it showed.** DISTINCT over a value of 16 MB held the thread for 6 s, and a GRANT on 1,600 columns of 300 tables for 7 s.

**Cause.** Their loops counted no effort, and so never paused.

**Fix.** Hashing a wide value is charged and may pause, which covers every set operation, hashed join and subquery. So is each
change to an object of the catalog, and each step of GRANT, REVOKE and TRUNCATE.

**Test.** `heavy::loops_over_wide_values_and_wide_tables_heed_a_timeout`.
