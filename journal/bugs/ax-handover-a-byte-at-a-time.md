# AX. A seed's clients waited 20 s for a handover that was logged a byte at a time

Status: no bug

**How it showed.** `./dev sim --seed 1799214913692231 --fault harry-split` fails at `aed15c83`, as at `c406c3e0`, with "the healed cluster does not answer its clients".

**Found by.** The simulator, in one of 1,930 fresh seeds with that fault.

**Cause.** A leader that hands over logs its locks in pieces of `spill_bytes` (`shard/src/bequest.rs`). That is 1 MiB in production, where no option sets it, and this seed draws 1 byte.
Beside the `sizes` sideshow, two shards handed over 98,450 and 60,510 bytes, in as many log entries, which took 20.5 s and 12.6 s. In a trial with a longer wait, the seed passed every check.

**Fix.** None. A search of fresh seeds may now and then raise this false alarm. Its sign is a group with tens of thousands of entries, in a seed whose `spill_bytes` is 1.
