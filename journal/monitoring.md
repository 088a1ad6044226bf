# Health checks, metrics and a console

## The problem

A load balancer could not tell a frozen coordinator from a well one, `status` exited with 0 in an outage, and the logs spoke of Raft groups by number.
There were no metrics. None of the cure could cost the hot path anything.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| Which port? | None, unless `--http-listen` names one. `local` and the packaged configuration do | A fixed default, or one at an offset from `--listen`: on a machine with many nodes it may be the port that the next one is about to take. A port chosen by the kernel: the same, and it changes at each restart |
| Which thread? | One of its own, which asks the node's thread brief questions | The node's: TLS handshakes, password hashes and large JSON would delay Raft, and a stuck node could not say so |
| Which crates? | hyper, and prometheus-client for its encoder alone | axum, for nine routes and state that is not `Send`. A registry of atomic counters, which every thread would share: see [statistics](statistics.md) |
| When is a coordinator ready? | When the oracle, the roles and half of the shards answer it | When every shard does: one dead shard would take every coordinator out of the balancer. When its port is open: a frozen process's is |
| How does the console log in? | It opens a SQL session over a pipe in memory, and keeps that | Checking passwords and privileges itself, which would be a second implementation to keep in step |
| How is a login remembered? | A token that the page sends in a header | A cookie, which browsers share among all the ports of a host and send unasked |
| What is the page made of? | Five small modules, which make only text nodes, under a policy that forbids markup from strings | A framework, whose build would need npm |
| Who logs what has happened? | Every oracle, by comparing each status with the last | The primary alone, whose log ends just when it matters |

## What it costs

- A login needs the catalog, so none can be made while the oracle is down. An open page goes on working.
- Metrics and health checks need no credentials. They show the cluster's shape and load, and nothing of its data.
- The oracles' log misses what is over between two looks.
