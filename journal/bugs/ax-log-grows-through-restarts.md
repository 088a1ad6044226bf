# AX. The log of a node that keeps restarting can fill a small disk

Status: open

**Found by** a test of power cuts, on a build with features that were never released. It was not seen on 0.4.0, whose log is the same.

**How it showed.** In the 14th round of `./dev power-cut` a data node filled its disk of 1.5 GB, and halted. It had 1.3 GB of log beside a store of 140 MB,
and had freed no file for two minutes, in which it was restarted every few seconds. No write had been lost in the rounds before.

**Likely cause.** One group's old entries keep all later files. raft-engine copies them forward only at the tenth purge that finds them, and counts those in memory.
A purge follows each 32 MiB that is written, so a node that restarts before it has written about 300 MiB never gets there. Which group held the oldest file was not found out.

**A mend, untried.** Have the engine copy entries forward at once, when the log is far above its bound.

**Test.** None shows it reliably.
