# A newcomer on call

**The problem.** The console and the manual had been tried only by their authors. So a model that had read the manual, and none of the database's source, tried both.

## Five hidden faults

`tests/console/trial.py` draws five of nine kinds of fault, and their victims, under 100 transfers a second on a debug build. Each answer was typed before any was shown.
The evidence was both coordinators' consoles in Chromium, 12 s after the fault, and the logs. The same model wrote the script, so it knew the nine kinds, and knew their statements by sight. A real operator would not.

| fault | the answer | what showed it |
|---|---|---|
| twelve sessions on coordinator-1 lock account 3806 | the cause and the account, but not the coordinator | "84%, 8.4 waiting", and the first of the statements |
| coordinator-1's `sql.crt` has two days left | right | the banner names the node, the file and the time |
| data-1 is killed | right, though "killed" was inferred from a longest commit of 107 ms | "data-1 is down: stopped, frozen or out of reach" |
| an idle transaction on coordinator-2 holds 21 accounts | right, with its pid | "idle in transaction", "blocks 5 others" |
| an endless report on coordinator-2 | right | it is the only long transaction |

That is five causes of five. The blocker was ended with the button on coordinator-1's console, which said "Nothing is blocked" 1.8 s later.

The kinds that were not drawn were then inflicted openly: a frozen data node, a killed primary, a killed coordinator, and two oracles or two data nodes. A console named every victim.

**What misled.** The manual now warns of the first four. The console is unchanged.

- The banner stays green, and says "healthy", while a blocker holds transfers up. The blocker is at the foot of the page.
- A blocker's rows fill the hot keys, which stand above it, and suggest the wrong cure.
- A killed node and a frozen one look alike. The manual said that the last line of its log gives the reason, and there was none.
- As data-1 started again, the oracles logged "coordinator-2 cannot reach data-1; check the network between them". The network was sound.
- Transfers that wait on the fast path are listed as active in `COMMIT`, with no lock.
- Nothing says which sessions make a key hot, if each is brief. Statements are ranked by their time since the start, so the first fault's led through all five.
- With two data nodes down, the banner repeats one paragraph for each shard. With two oracles down, it says both "unavailable" and "9 of 9 shards are serving".

## The commit and the lease, from the documents alone

*The commit* is Percolator's with the primary key's record moved into PD. Rows are locked in their leaders' memory, and prepared through Raft under a ticket. Only after every shard has answered does the oracle
take a timestamp and log it, in one step, and a ticket's first record stands. So a reader that meets a prepared row asks the oracle, and "no record" means "after my snapshot" for good. Nothing like `min_commit_ts` or a lock's TTL is needed.

*The lease* is a bound on snapshots in the Raft log, and no span of time. A leader answers only up to it. Its successor acknowledges no prepare until the oracle has passed it, so all that a deposed leader misses commits above all that it may answer.

`crates/txn/coordinator/src/commit.rs` and `crates/txn/shard/src/leader/lease.rs` were read afterwards, and agree, down to the 200 ms and the renewal at half.

| task | where the documents led | where it is |
|---|---|---|
| shorten the lease | `Settings` in `crates/txn/shard/src/lib.rs` | there |
| add `timeofday()` | `crates/sql/types/src/library` | there, in `times.rs` |
| demote a silent replica after 10 s | `promote.rs`, the only file that the section on demotion named for it | **missed:** `Settings` in `crates/cluster/multiraft/src/context.rs`. The map now says so |

## The manual against the binary

The tutorial, the pages on backups, change feeds and dumps, founding and scaling by hand, and the SQL examples of ten pages all worked. About a hundred statements tried what the reference calls missing. What was false had all been true once:

- It called missing `ctid` and `xmin`, `extract` from infinity, the information schema's privileges on tables, `SQL_ASCII`, and column definition lists for a user's function. It called `pg_statistic` empty, which is refused.
- Sorts "must fit in memory", and a shard had "always three" replicas.
- `--copy-rate` stood among the oracles' options, though each node has its own. `--temp-limit` and `upgrade finalize` were not among the commands.
