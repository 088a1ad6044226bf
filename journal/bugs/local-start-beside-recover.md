# Nodes stay down if `local start` is waiting as `recover` ends

Status: open

**Found by** a tester of the operator's tools.

It showed in 2 of 12 runs, and not in a reduced script. `local start` probably takes a node that restarts itself for a dead one, and ends the others.

**Test.** None yet.
