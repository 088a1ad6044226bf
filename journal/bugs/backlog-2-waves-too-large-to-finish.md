# Waves that were too large committed nothing

Status: mended

**Found by** the sweep, `bench/hiccups`.

**How it showed.** With 9,000 clients on a starved machine, `wallet` under Zipf's law and a mix of styles at one merchant committed nothing for as long as they ran.

**Cause.** The members of a wave go through each step together. With 1,024 of them, none had prepared after 250 ms. They all joined the next wave, which was as large.

**Fix.** A wave that runs out of time halves the next one. Waves grow by an eighth as they finish with time to spare.

**Cost.** Waves are smaller for a while after a stall.

**Test.** `doors::waves_that_are_too_large_to_finish_in_time_become_smaller`.
