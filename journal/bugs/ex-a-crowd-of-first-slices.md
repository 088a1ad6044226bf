# EX. Hundreds of costly statements that arrived together held up their coordinator

Status: mended

**How it showed.** With 500 statements that were nested 490 deep, a coordinator's thread took 1.2 s of processor time before it answered `SELECT 1`, in a debug build. With 500 short sums over a series, it took 446 ms.

**Found by.** The developer who measured [wide rows](ex-wide-rows-in-the-log.md).

**Cause.** Later slices wait in a queue, one for each turn, but first slices do not, so one turn took the sum of them all. A text of under 8 KiB is also parsed in that first slice.

**Fix.** Once 16 statements have used a quarter of a slice or more in one turn, that turn is crowded. For the rest of it a statement gets an eighth of a slice, and a text of over 512 bytes joins the queue before it is parsed.

Two tries failed. A pause in the parser did nothing, because the cache of statements is borrowed there. And a sixteenth of a slice was too little: `SELECT 1` is charged 86,000 units when it is not cached, so it went to the back of the whole crowd.
In a debug build, the two waits now take 92 ms and 243 ms of the thread's time. The second was 63 ms with a sixteenth, so there is little to spare.

**Test.** `stalls::a_crowd_of_costly_statements_holds_up_nobody`, which counts effort. It replaces a case that went by the clock.

**Cost.** A bystander's own long or costly statement, if it comes in that same turn, cannot be told from the crowd and waits with it. The wait still grows with the crowd, by an eighth of a slice for each.
