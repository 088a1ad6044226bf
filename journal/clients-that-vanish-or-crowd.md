# Clients that vanish, or come all at once

## Vanishing

**The problem.** Linux sends no keepalive while data is unacknowledged. So a client that vanished before a reply kept its locks for 941 s, and an idle one for 76 s.

`TCP_USER_TIMEOUT` is PostgreSQL's cure. But it also ends a connection whose peer answers every probe and is only slow to read, such as `psql` behind a pager.
So each connection has a task that reads `TCP_INFO` when its silence could have reached 25 s. That is one system call in 15 s or more.

| the client | its lock was free after |
|---|---|
| vanished while idle | 26.5 s |
| vanished before a reply, which was due in 1 s or in 24 | 25.8 and 26.3 s |
| stopped reading for 40 s, and then vanished | 22.2 s |
| stopped reading for 70 s | it kept its connection, and committed |

Packets were dropped with nftables. The third case needs Linux 6.15, before which window probes slow to one in two minutes.

## Storms

**The problem.** Of 10,000 libpq clients in four busy processes, about 4,500 got in within 15 s, and up to 22,000 attempts were cut off. A full lobby displaced any handshake slower than 0.5 s, and each came back.

A longer grace or a larger lobby would give as much to a flood. What tells a storm from a flood is that its callers get on. So each step of a handshake puts off all displacing by 2 ms, and each login by 100 ms, up to a second.

With that alone, by `bench/login-storm` on a quiet machine of 32 cores:

| the clients' processes | all in after | cut off | each process was busy for |
|---|---|---|---|
| 4 | 23.6 s | 0 | 22.3 s |
| 16 | 13.7 s | 0 | 6.8 s |

Four processes are held back by their own processors. Sixteen were held back by our one answering thread, at 1.15 ms for each handshake.
The guess had been 0.3 ms, but this machine's OpenSSL offers P-384 first, which is slow in ring. So a large machine now shares its clients' handshakes among up to four threads.
With that, the sixteen were all in after 8.1 s.
