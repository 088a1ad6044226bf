# A11. With one oracle dead and another emptied, `recover` refused for ever

Status: mended

**How it showed.** The command waited 30 s, and said to bring back the dead one.

**Cause.** An empty oracle copies a charter only if two others agree on it, or all have answered. So this one never started, and the diagnosis
waited for it to.

**Fix.** A node's report says whether it knows its cluster. An oracle that does not counts as down, and `recover` evicts it. The rule for
copying a charter is as it was.

**Test.** `last_map::an_oracle_on_an_empty_folder_counts_as_lost_if_no_two_others_can_refill_it`.

**Cost.** The emptied oracle is replaced under a new name, like the dead one.
