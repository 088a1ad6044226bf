# E10. A dead client behind a long pipeline kept its locks

Status: mended

**How it showed.** A client sent 5,000 statements behind a slow one, and died. Its statement ran on, and its row stayed locked.

**Cause.** A hang-up was noticed only by reading, and reading stops 256 KiB ahead.

**Fix.** From then on the socket is asked ten times a second, without being read, whether its peer has closed or reset it.

**Test.** `greedy::a_client_that_dies_behind_a_long_pipeline_loses_its_locks`.
