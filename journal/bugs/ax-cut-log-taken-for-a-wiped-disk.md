# AX. Three oracles that restarted with empty logs each waited for the others

Status: mended

**How it showed.** After all the oracles had crashed together, none opened its replicas again, and `status` said that the cluster was not founded. No answer was wrong.

**Found by.** A fresh seed, whose settings had the store flushed after every entry.

**Cause.** An oracle took itself for wiped if its log had no entries, and then waited to hear how far the others had got. But a log that every member has, and whose store is flushed, is cut to nothing.

**Fix.** It also looks for state in its store.

**Test.** `oracles::oracles_whose_logs_are_cut_to_nothing_restart_together`, and `oracles_whose_logs_are_cut_to_nothing_open_their_replicas_unaided` with the planted bug `take-a-cut-log-for-a-wiped-disk`.
