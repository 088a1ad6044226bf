# Quillpay on separate machines

## The questions that needed them

1. **What gives out first at 150,000 transfers a second on 64 data machines: a thread, a machine or the network?** On loopback a packet costs a few microseconds, so one machine cannot say.
   A coordinator's fan-out needs all 64 peers, and a data node's load needs all 8 coordinators, so no smaller cluster answers it.
