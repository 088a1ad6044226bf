# The real host, and local clusters

## The end of a turn

All batching rests on `Host::end_of_turn`: a link or a log waits for it, then sends whatever has gathered. There are no
batching timers. So it must resolve after the frames that have been read have also been *handled*.

Tokio's `yield_now` comes close. It returns after the sockets are polled, but ahead of any task that a socket's reader
wakes or spawns. Yielding again costs another `epoll_wait`, and brings in new readers with the same problem.

Instead one keeper task goes to the back of the run queue until a lap passes in which no other task ran, 16 laps at
most. At first it read the sockets once more before that, which doubled the time of every hop (`turns.md`).

Tokio's cooperative budget is left on, so that one fast sender cannot hold the thread.

## Crash-only

There is no shutdown path. `local stop` sends SIGKILL, and a halt or a panic calls `_exit`, so every restart runs the
recovery that a real crash needs.

## Local clusters

- **Ports.** A free port can be taken between choosing it and binding it. So the chooser holds the UDP port of the same
  number, which other choosers respect, and which needs no shared file and no clean-up. A stopped cluster holds
  nothing: another may, rarely, choose its ports, and its next start then names the port in use.
- **Pids.** A pid is believed only together with its start time, and a zombie is not running. A killed node's main thread
  can be a zombie while its other threads still hold the folder's lock, so a restart waits for them too.
- **Ready** is asked of each node itself. The oracles' view is up to a heartbeat old: the first version printed "serving",
  and `ledgerline status` then showed the coordinators as waiting. `local start` now waits for both.
- **A coordinator binds its SQL port twice**: once at the start, to fail early, and again when it can serve. In between,
  clients are refused rather than left hanging, and so move to another coordinator.

A new cluster of nine nodes serves SQL about a second after `local start`.
