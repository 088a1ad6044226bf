# Splitting the engine, and one decoder and one builder

## The problem

`engine` had 39,000 lines, and everything in it could import everything else: the catalog's storage reached back into the session, and the session into it. All coming work on statements and commits meets there.
Lower down, the planner imported `coordinator` for its lock types, and the binder reached the cluster map through `pg_catalog` and `stats`. So an edit to the balancer rebuilt the binder.

## The crates

| new crate | holds | what had to change to free it |
|---|---|---|
| `catalog_store` | the catalog's rows, cache, gates and premises | The cache of a statement's plans moved in, since catalogs evict it. The check of definitions behind a lock moved out to the session, whose snapshot it moves |
| `failure` | `Failure` and `Cause` | nothing |
| `resources` | `Memory`, and the check of the disks' room | nothing |

The change log became a crate too. `stats` now asks its peers through a trait that `node` implements, and `pg_catalog` has its own plain rows for `ledgerline.nodes` and `ledgerline.shards`.
That repeats the names of 26 fields. The other way was a crate for `placement`'s status types, but those have methods that diagnose a cluster, and would have taken a third of `placement` with them.

Lines of the program's source that an edit makes Cargo look at again, counted from the crates' dependencies just after the split:

| an edit in | 0.4.1 | after |
|---|---|---|
| `engine` | 69,000 | 60,500 |
| `coordinator` | 97,100 | 80,700 |
| `placement` | 165,500 | 128,300 |

**Not freed:** the planner still reaches `placement` through `protocol`, whose router needs the map. Parting the messages from the router would take another 13,000 lines off the last row.

## The cycle inside `coordinator`

27 of its modules imported each other, since each feature's file held both the state that `Transaction`, `Snapshot` or `Shared` keeps for it and the methods that work on a whole transaction.

| option | verdict |
|---|---|
| move every `impl Transaction` under `transaction/` | It parts each protocol from the comment that explains it, and moves the lines that change most. |
| make each feature a folder, with its methods as a child of its state | Fields stay private, but the folders still form the cycle. |
| **move the state down, and leave the methods** | Chosen. The layers are listed in the crate's root. Some fields that were private are now visible in the crate. |

Two modules still import each other, `transaction` and `session_locks`. That cycle is in the data: an advisory lock is held by a transaction of its own, and a transaction's commit checks its session's locks. A trait object would only hide it.
Calls of methods need no import, so `Transaction::write` still calls up into `marks` and `fence`. What the layers give is that no snapshot, reader or write set can name a transaction.

## One decoder

The plain path and the template path each read a `Bind`'s parameters, checked its formats and built their own calls. Both now use `crates/sql/pgwire/src/connection/decode.rs`.

One interpreter for both, behind a trait, was considered and not built. The plain path must wait in the middle of a `Bind`, for memory, and the template path must never wait or touch the session. What they share is all synchronous, and what is left in each is a `match` on the message.

## One builder

`ChangeBuilder` routes a row, checks it, claims its unique keys and adds its changes to a batch, for templates, the executor and `COPY`. The template path had left routing out, which was safe only because a write to a partitioned table is never a template.

## Two seams

- **`TableKind`** has today's three kinds: permanent, unlogged and partitioned. Templates, feeds and backups match it with no wildcard. It has no variant for temporary tables or materialized views until those exist.
- **`UnsolicitedQueue`** lies outside both the session's undo and the output that a retry takes back. Its one message so far is the warning that `pg_dump` gets as it logs in. So only a unit test wakes an idle connection with one, and such a wake-up restarts `idle_session_timeout`, which notifications must not.
