# TLS, tokens and passwords

Anyone who could reach any port owned the bank. [docs/operating/security.md](../docs/operating/security.md) says what stands now. This says why.

## Where TLS lives

In the real host, under `base::network`. The simulator, and everything above the host, sees frames as before, and one new
fact: whether the peer may give an operator's orders. The price is that no seed ever exercises TLS, so its tests use real processes.

## Founding

Nodes used to start first, and wait for `init`. A node that waits with no secret must believe the first `init` that calls.

| option | |
|---|---|
| The first `init` wins | A window in which a stranger takes the cluster. |
| Certificates made by hand for each node, as CockroachDB has it | Safe, and several commands for each machine. It remains possible. |
| One shared secret that nodes derive everything from | It cannot expire, and every node could make itself an operator. |
| **`init` first: it makes the authority and a token, and waits** | The same commands as before, in another order, and one file to copy. |

## A token is a certificate

kubeadm's token is a secret that the cluster stores, and a hash that pins the authority. Ours would have had to be stored in the
cluster map, which does not exist when the first oracles need it, and proving it would have been a protocol of our own.

So a token is a short-lived certificate, its key, and the authority's certificate. Joining is then ordinary mutual TLS: rustls
checks the expiry and the pin, nothing is stored, and `ledgerline token` needs no running node. Its holder can also be the
*server* of a handshake, which is how `init` recognises the founding oracles. The costs: it is about 1,750 characters long, and
it cannot be withdrawn before it expires.

Only oracles hold the authority's key, since something that is always running must renew certificates. A token that yields that
key is a separate kind, so that the one which is copied to every machine does not. Still, any node can write any row: the
protocols survive crashes, not liars. Refusing renewal to a removed node was considered and dropped, because its certificate
would let it join again under another name. Real revocation needs a list in the map. It is not built.

A coordinator had no folder. Holding its certificate in memory would have made every restart need a live token, so it now keeps that
one thing, in `--dir` or under its user's home.

## The first password

`init` may run with no coordinator, so it cannot send SQL. The verifier travels with each node's certificate instead, and
stands until the role `ledgerline` has a password in the catalog. It also keys the made-up salts of unknown roles, which must be the same
at every coordinator.

## The cost of a record

rustls's buffered connection, which tokio-rustls wraps, keeps a 4 KiB buffer for life and reads at most 4 KiB in one call. An idle
connection cost 3.4 KiB in all, and a link reads up to 64 KiB at once. So `tls::Stream` uses the unbuffered interface, with buffers
that belong to the thread. This was decided from rustls's source; the two were not raced. A frame and its header are gathered into one record, which
is one copy more than plain TCP makes, and rustls makes two of its own in each direction.

On a busy machine, with the debug build, 3 data nodes and 256 clients, two runs each:

| | with security | `--insecure` |
|---|---|---|
| the nodes' CPU for a pipelined transfer, µs | 201, 200 | 183, 178 |
| for one sent a statement at a time | 500, 483 | 512, 494 |
| an idle connection, KiB | 11.2 | 7.1 |

In a profile of the first row, rustls, ring and `tls` had 3.2% of the samples, copies aside. The rest of the difference is not
explained, and throughput was too noisy to compare. `bench/compare --security on,off` is the measure to trust, on a quiet machine.

## Floods

- **A fixed number of places, with newcomers refused,** lets a few thousand idle sockets shut everyone out.
- **Displacing the oldest at once** shuts out whoever is slowest, and a fast flood makes every honest client too slow.
- **Displacing the oldest, but only after a grace,** makes newcomers wait in the kernel's queue, in order. That is what stands.
  The victim comes from the address with the most callers, so a flood from elsewhere never displaces an honest client.

Bounding the callers was not enough. A startup packet of 10 KB, full of one-letter variables, held 239 KiB while its password
was awaited, because the variables had been decoded. They are now decoded again after the proof.

Wrong passwords lock nothing, since that would let a guesser keep the owner out. They queue only behind those of their own
address ([F17](bugs/f17-many-connections-bought-guesses.md)). The delay falls on right
answers too, or a guesser would simply hang up on any answer that was slow. The queue does not, since a place in it is not given back.
