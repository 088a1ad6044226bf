# EX. The stacks of deep calls were too small for one statement, and unbounded for many

Status: mended

**How it showed.** In three ways, all on the release build.

- A PL/pgSQL function that calls itself got `54001` at 700 deep, and a trigger at 500. The manual says that calls may be 1,000 deep.
- 200 sessions that each went 500 deep took a coordinator of 1 GiB to 1,845 MiB, and 150 of them got `53200`.
- With its address space limited, as strict overcommit limits it, a coordinator stopped as soon as a few statements were suspended at once.

**Found by.** A tester of routines saw the first two. The third was found by reading.

**Cause.** One call takes some 60 KiB of stack, in 23 frames, and a statement had 32 MiB. Every suspended statement keeps its stack, which the allocator does not see. A stack that could not be mapped was a panic outside any boundary.

**Fix.** A statement has 160 MiB (`base/src/effort/stack.rs`). Once it has used 1 MiB, it needs one of its thread's two turns to go on, and gives that back whenever it waits with no stack.
So that an endless loop shuts nobody out, a turn ends after 256 slices, and nobody waits for one for over 30 s. The watch on the process's memory now sees a deep stack, and stops such statements if there are too many.
A statement that can get no stack fails with `53200`, unless it is committing, when it waits for one.

The 200 sessions now all succeed, with a peak of 894 MiB in a debug build that held 322 beforehand.

**Test.** `./dev known-bugs deep_calls`.

**Cost.** A suspended statement takes 192 MiB of address space, where it took 64, so strict overcommit allows fewer. A thread keeps one deep stack resident, where it kept up to four smaller ones.
Each block or loop around a call takes some 10 KiB more, so a call that lies about ten of those deep in its body still runs out before 1,000. The frames were not made smaller.
