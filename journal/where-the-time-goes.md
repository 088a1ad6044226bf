# Where the time goes, at full size

## The questions that needed many machines

1. **At 150,000 transfers a second on 64 data machines and 8 coordinators, which step and which machines make the p99, and what are the machines doing meanwhile?**
   On one machine a packet costs a few microseconds and no node is starved by its host, so only the target's own shape can say.
2. **What gives out first when that cluster is pushed past its target?** The same machines, in a closed loop, with each style of transfer.
