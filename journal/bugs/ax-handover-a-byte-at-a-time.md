# AX. A seed's clients waited 20 s for a handover that was logged a byte at a time

Status: no bug; the harness is mended

**How it showed.** `./dev sim --seed 1799214913692231 --fault harry-split` fails at `aed15c83`, as at `c406c3e0`, with "the healed cluster does not answer its clients".

**Found by.** The simulator, in one of 1,930 fresh seeds with that fault.

**Cause.** A leader that hands over logs its locks in pieces of `spill_bytes` (`shard/src/bequest.rs`). That is 1 MiB in production, where no option sets it, and this seed draws 1 byte.
Beside the `sizes` sideshow, two shards handed over 98,450 and 60,510 bytes, in as many log entries, which took 20.5 s and 12.6 s. In a trial with a longer wait, the seed passed every check.

**Fix.** No seed draws fewer than 16 bytes, at which every row still spills. With that, the seed passes at `aed15c83`.
