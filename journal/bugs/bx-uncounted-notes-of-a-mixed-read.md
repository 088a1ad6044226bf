# Bx. What a READ COMMITTED statement noted of its reads was not counted as memory

Status: mended

**How it showed.** By reading the code. Each statement or open cursor that both reads and locks could keep several megabytes of keys, and a timestamp for each commit that it met, outside every bound.

**Cause.** The notes for the [check for a torn read](bx-key-share-in-a-join.md) had no share of the coordinator's memory.

**Fix.** They have one, as part of their statement's (`sql/src/execute/judged.rs`). The copies that are made while the shards are being asked are bounded, and still not counted.

**Test.** `torn_reads::the_notes_of_what_it_has_read_count_as_its_memory`.
