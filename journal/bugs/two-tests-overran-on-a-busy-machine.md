# Two tests overran their time on a busy machine

Status: mended

**Found by** a run of the gate on df7aed98, at a load of up to 215 on 32 cores. That commit had passed on a quiet machine.

| test | cause | fix |
|---|---|---|
| `a_killed_process_leaves_whole_batches_and_all_that_was_flushed`, over 300 s | It killed at random until five kills had fallen in a narrow window, and each round replays all those before it. Eight runs took 19 to 57 rounds, and 7 to 25 s. None hung, but the slow run left no output, so a hang is not ruled out. | Twenty kills are blind, and the rest are aimed at that window. |
| `without_any_one_rule_a_swap_of_voters_is_unsafe`, over 600 s | It searched four models in turn, at the lowest priority. | Each is a test. |

No limit was raised.
