# Rolling upgrades, with a way back

## The problem

Builds already had ranges of cluster versions, but two things left no way back. The map's leader raised the version within five seconds of the last node's restart. And a build marked any
folder that it opened with its own format, so the old release refused that folder from the first minute, even though it held nothing new.

## The options

| option | what is wrong with it |
|---|---|
| a command raises the version, and each node marks its folder when it hears | A follower can be sent a new log command before it hears of the map. If it is then started with the old release, that halts on the command. And a node that goes back between the leader's question and its log entry runs an old release in a new cluster |
| the log marks the folder before it writes any new command | The log would have to understand commands. It does nothing about a node that is running the old release |
| frames advertise a range that narrows once the version rises | It keeps out every old node, even a paused one, but needs state on each link's hot path, and still needs the marks |
| **mark every folder first, and then raise the version** | It needs every node to be up. An interrupted run leaves some folders marked, and so must be finished |

The last was chosen. A mark is durable and the old release obeys it, so a node's answer stays true whatever it does next. The folder format and the cluster version became one number.

A coordinator has no folder. The earlier rule passed over one that was silent, but a paused one could then wake and serve by the old rules until it heard of the map. So now it must answer or be removed.
It could still answer, restart with the old release and join, all before the version is logged. So the leader refuses an old node as soon as its own folder is marked, and looks again as the join ends.

## What went wrong on the way

- At first a node reported a range that began at its folder's mark. To let marked nodes join before the version rose, the join then had to ignore a range's lower end. That would have let a build for
  versions 7 to 8 into a cluster at 6. The mark is now a field of its own.
- The planted bug `admit-an-old-node-while-finalizing` escaped 64 seeds in which the oracles' disks were slow. The window is not the commit, but the wait for the slowest node's answer. With one slow node it is caught.

## What is tested

The simulator takes a cluster forward, back and forward under load, and races finalizing against a node that goes back. There a wider range stands for a release. `./dev upgrade` uses two real builds,
of which the second sends a message and logs a command that the first cannot read. With its check of the version turned off, the old nodes do complain, so the test could fail.

## What is not

- The model, `testing/model/src/upgrade.rs`, was written after the code. It has one leader, and no lost disks.
- No fixture pins the bytes of messages. Whoever changes one without a new version will find out only by running the last release against the new.
- An oracle that is started with the old release on an *empty* folder, after finalizing, asks nobody's leave. It halts when it sees the map, or a command that it cannot read.
