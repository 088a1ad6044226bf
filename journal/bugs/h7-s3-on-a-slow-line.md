# H7. A backup to S3 failed on a slow line, and five seconds of `503` ended a follower

Status: mended

**Found by** a tester of the libraries' defaults.

**How it showed.** At 234 kB/s, 18 puts sent 40 MiB and none ended. Eleven refusals in 2.4 s ended a follower.

**Cause.** `object_store` allows 30 s for a whole request, and ten quick retries.

**Fix.** Refusals are repeated for three minutes. A download times out only between pieces. An upload shows no progress, since the kernel's buffers hide megabytes of it, so its 200 s double whenever they run out. A dead connection is still found in 30 s, by TCP's own timeout. An endpoint to which the first request cannot connect fails at once, as does `403`. That costs one more request for each command.

**Test.** The cases `a_backup_to_a_bucket_succeeds_on_a_line_that_is_slow_but_steady` and `a_following_backup_outlasts_a_minute_in_which_its_bucket_asks_it_to_slow_down`.
