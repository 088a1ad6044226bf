# E14. A scan with a long list waited 8 s for a costly one of another table

Status: mended

**How it showed.** A scan with a list of 100,000 numbers waited for three others' costly pages.

**Cause.** A scan of over 256 KiB kept its place in the coordinator's lane until its page was answered.

**Fix.** The data node says at once that such a request has arrived, and that frees the lane.

**Test.** `heavy::a_large_scan_makes_way_for_the_next_once_it_has_arrived`.

**Cost.** One small message for each large request.
