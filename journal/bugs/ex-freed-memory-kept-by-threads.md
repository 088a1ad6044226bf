# EX. Memory that its threads had freed took a coordinator past `--memory`

Status: mended

**How it showed.** `contained::replies_that_nobody_reads_stay_within_memory` failed now and then: a coordinator with 384 MiB took 399. In eleven runs of
the same load its peak was anything from 300 to 390 MiB, though it never had more than 195 in use.

**Cause.** The allocator keeps what a thread frees for some seconds, for that thread alone, and the 4 MB values were made on many threads. That was given
back only after a long job, or once the process was a quarter past its memory.

**Fix.** A coordinator or an oracle now gives it back whenever it holds over half of its memory, and has grown by a sixteenth since the last time
(`host/src/allocator.rs`). The peak was then 235 to 237 MiB in fifteen runs.

**Test.** That same test, whose bound is now three quarters of the memory. Every one of the eleven runs was over that.

**Cost.** A coordinator that is over half full faults in more pages. That was not timed.
