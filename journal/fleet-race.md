# What shortens a transfer on many machines

## The questions that needed them

[The last runs](where-the-time-goes.md) showed machines that mostly wait, and a p99 that is made of hops through a coordinator. These remedies trade packets against waits, and only that network says what a packet costs.

1. **Does the carried commit lower the p99 at 150,000 a second**, or does the primary oracle then set it?
2. **With no Raft round on a transfer's path, do shorter rounds pay?** And a longer wait before a shard logs what was carried?
3. **Does polling help or harm a coordinator** whose host takes part of its time? Does the hosts' congestion control matter?
4. **What would votes cost and gain?** Each data node sends the primary a dummy message in every round.
5. **How much slower than its standbys does a sound primary look?** That says whether a starved one can be told to give up its lead.
