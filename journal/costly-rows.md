# Costly rows

Loops paused, and pages ended, after so many rows. We sent 87 hostile statements to a local cluster, each with a
timeout of 700 ms, and watched every node's memory and processor. Rows turned out to be the wrong measure.

- `WHERE md5(repeat('x', 10000000) || id) = ''` did not heed its timeout on a coordinator, and kept every data node
  busy after it had been cancelled. So, on a coordinator, did the more likely `(a, b) IN (...)` with 20,000 pairs.
- An index on such an expression was worse. Its build outlived the coordinator that we killed, and stalled each one
  that took it up.
- The values of a correlated subquery were held uncounted: a coordinator given 1 GiB passed 2.
- Generated rows had room for four values and were counted as one. A join of them reached 1,387 MiB before it failed,
  and now 486.

**The choice.** Asking the clock between rows would catch every kind of cost, but the simulator's clock stands still
while code runs, so those pauses would never be simulated. Instead the evaluator counts the bytes that it handles, in
one counter for each thread (`value/src/effort.rs`), and a loop pauses after 4 MiB. Passing a meter down to every
operation would have said the same through a great many signatures.

**What failed first.** With up to 256 lookups under way, all woke from a pause together and each did its costly step.
They now share one turn.

**What is left.** Nothing interrupts one row. Arithmetic on very long numerics, and regular expressions, count only as
much as their operands' sizes. [Containment](containment.md) later mended both, and replaced these pauses.
