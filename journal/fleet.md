# Quillpay on separate machines

## The questions that needed them

1. **What gives out first at 150,000 transfers a second on 64 data machines: a thread, a machine or the network?** On loopback a packet costs a few microseconds, so one machine cannot say.
   A coordinator's fan-out needs all 64 peers, and a data node's load needs all 8 coordinators, so no smaller cluster answers it.
2. **Which way of pacing, relaying and batching gives the lowest p99 there?** Each saves packets and adds waits, and only that network says what a packet is worth. The same shape, with knobs.
3. **Do relays, and proxies before the oracle, win at 256 data machines, and what do those carry?** At 64 relays lost. In the simulator direct links at 256 cost either 58 ms or four times the packets, but it cannot price a relay's own work. 256 is the smallest size at which they should clearly win.
