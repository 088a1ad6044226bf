# Containment

`SELECT count(*) FROM t WHERE ln(n * 1e70000) > 0` killed every data node. The bug was small: Rust's format strings refuse a
width above 65,535. But any panic ended the process, and the router then took the same scan to the next leader. An `UPDATE`
with a slow regular expression held its data node's only thread, and cancelled scans went on filling the four offload threads.
[Counting effort](costly-rows.md) between rows could mend none of that, since the harm lay inside one value.

## Stopping work in the middle

Functions charge a thread-local meter before they work. When a budget runs out, the meter unwinds to the nearest boundary,
as rust-analyzer cancels its queries. Returning an error instead would have changed the signatures of `Ord`, `Display` and all of
numeric arithmetic. The same boundary catches panics, so the release no longer builds with `panic = "abort"`. The panic hook
still ends the process unless a boundary is in force, and no boundary encloses Raft, the log, locks or a commit.

A backtrace is named on another thread, because reading the binary's symbols is itself costly.

## At the coordinator

The binder, the planner and the evaluator are synchronous, are called from dozens of places, and hold `Rc`s. We weighed three
designs, and built only the last.

| | |
|---|---|
| Abandon and redo each caller on another thread | Every caller needs an owned, `Send` copy of its inputs, and the catalog is not `Send`. The next caller that someone writes is unprotected. |
| Abandon, compute the costly call elsewhere, and replay with its answer | Every caller must be safe to repeat, and n costly calls take n replays. |
| Poll the statement on a stack of its own, and set that stack aside when it must wait | No caller changes. It costs two `unsafe` blocks over `corosensei`, and the rule that nothing shared stays borrowed across an evaluation. |

One contained poll took about 100 ns in the debug build, on a busy machine. What unwinding costs the release has not been measured.

Binding, planning and the loops over rows therefore still run on the serving thread, but a slice at a time, and only one waiting
statement resumes in each turn. Calls of functions move to another thread once they pass a slice.

Two things nearly went wrong. Lifting a literal could pause while the statement cache was borrowed. And PostgreSQL's grammar measures
its headroom against the thread's own stack, so it is called on that one.

## At a shard

A leader's rules rely on nothing happening between two awaits, so nothing is suspended there. A mutation is abandoned after one slice,
and worked out off the thread while its row stays locked: a state that a waiter which has just been granted its lock is in too.
Letting go of the row meanwhile would let cheap writers starve a costly one. Handing the row back to the coordinator would add a round
trip and a verb. A blind transaction cannot be cancelled, so a costly one is run again in the ordinary way.

There are three pools, for pages, for jobs of up to a tenth of a second, and for the rest. A job starts in the cheapest that may suit it
and is begun again in the next, which wastes a few percent of its budget. We began with two, but then sixteen hostile jobs
kept an innocent `LIKE` or a 9 KB statement waiting for seconds; that was found by reasoning, not by measurement.

## Regular expressions

No library's search can be stopped, and charging the worst case in advance would refuse ordinary work. So the lazy DFA of `regex-automata` is
stepped by hand, which gives up its vectorised search for literals. Lookaround and back references left `fancy-regex`, whose limit counts
only its backtracking, for a simulation of the NFA. Of 10,586 random questions, 4 were answered otherwise than by PostgreSQL 15.
All four have back references.

A pattern's compiled form is cached for each thread, and a cached one costs less effort. So a simulated workload that used regular
expressions would not repeat exactly. None does.

## What the measurements found

Every function was called with giant arguments under a budget of one slice, and its processor time compared with its charge. Formatting
times was far underpriced (21 ms for a charge of 0.6), as were number pictures and `array_to_string`. The next worst took 1.8 ms.

Some seventy hostile statements were then sent to real processes, while a bystander made transfers through the same coordinator. This was
the debug build on a heavily loaded machine, so the figures are rough. Most made the bystander wait under 60 ms. These did not:

| statement | longest wait | cause | afterwards |
|---|---|---|---|
| a `jsonb` of 100 numbers of 131,072 digits, as a parameter | 5.6 s in a scan; 28 s in an update | it travelled as text, and was printed and parsed on serving threads | 19 ms, 5 ms: it travels in parts |
| an update of 1,500 columns | 716 ms | finding a column was free | 63 ms |
| an insert of a `jsonb` of a million elements | 158 ms | | left |
| 32 clients at once, each with a costly query or update | 24 to 213 ms | | left |
| 200,000 statements in one query | 129 ms | | left |

A [hostile client](hostile-client.md) later found work that was charged far too little, so the real host now also ends a slice by its clock.

## What harmed one node

With panics contained, what is left to kill a node is chiefly memory. One death under a request cannot be told from a failover, which must
stay unseen. So a scan or a write is given up when a second node is lost with it. An index build counts each adoption in a row before it does
any work, so the count survives whatever the work does.
