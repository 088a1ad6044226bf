# Fuzzing, and checking the dependencies

## The problem

Property tests threw short noise at a few decoders, and hardly any of it got past the first tag. Nothing did so for SQL or for the
messages between nodes. A panic in a statement is contained, but one in a decoder of frames ends the node.

## The design

- **libFuzzer, without cargo-fuzz.** That tool only passes five flags to the compiler, and wants a workspace of its own, which the
  ordinary build would not keep compiling. `crates/fuzz/run` passes the flags, on the stable toolchain. `crates/fuzz` is a plain member
  whose one binary needs a feature, so no other build compiles libFuzzer. It does not link RocksDB.
- **Entry points sit beside the decoders**, which stay private. `node/src/fuzz.rs` maps each `Method` to its types in a `match` with no
  wildcard. The first rebase brought a new method, and it did not compile until that was named.
- **A target fails** on a panic, even a contained one; on ten seconds of work that is not counted as effort; or on holding more than a
  fixed amount and 1 KiB for each byte of input. SQL, parameters and COPY also fail on XX000. Where it is cheap there is a twin: a stream
  must decode alike however it is cut, and an accepted value must survive its row and its message.
- **PostgreSQL's grammar is C, and reports no coverage.** So half of all mutations splice words of one input into another, and the
  first SQL inputs were the statements of `tests/sql`, each with the definitions that it needs.
- **The corpus is one text file for each target**, an input to a line, cut down to a set that reaches the same edges.

## What was run

| target | what it reads | inputs, millions | edges reached |
|---|---|---|---|
| `sql` | a script: lifted, parsed, and bound and planned or applied to a catalog | 20.0 | 45,611 |
| `startup` | the opening packets, before TLS and after | 10.0 | 570 |
| `scram` | both of a client's messages | 10.0 | 519 |
| `requests` | frames, batches and requests | 10.0 | 407 |
| `copy` | options, and then text, CSV or binary | 10.0 | 1,048 |
| `text_parameter` | every type and its array | 10.2 | 6,630 |
| `binary_parameter` | likewise | 10.5 | 4,684 |
| `row` | rows and keys | 10.1 | 3,878 |
| `program` | a shipped expression, mutation or selection, run on a row | 10.3 | 8,444 |
| `node_frame` | a frame and its parcels | 10.0 | 10,170 |
| `node_body` | the message and the reply of every method, Raft's included | 11.1 | 14,209 |
| `log_entry` | the commands inside Raft's entries | 10.0 | 2,082 |
| `enrolment` | an application, which is then granted, and a verdict | 10.0 | 1,599 |
| `token` | a join token, and a peer's certificate | 10.0 | 2,279 |

## What it found

All that found **one** bug: a shipped expression that read an absurdly high column overflowed its charge of effort.

We had expected SQL to yield panics. Its faults were of another kind, which inputs of 500 bytes cannot show. So we took inputs from the
corpus, repeated two short stretches of each up to 20,000 times, and watched the time and the memory. A few minutes found three:

| text | cost | why | now |
|---|---|---|---|
| `SET (a, b, ...) = source` | 249 MB for 1.7 KB | the grammar copies the source for each column, and again at each level of nesting | the copies are counted from the tokens, and refused above 256 MiB |
| `SELECT ++++...` | 2.6 s for 64 KB | the lexer reads the rest of the run for each operator in it | such a run is refused, unless it is quoted |
| 8,000 times `REFERENCES t` | unfinished after 10 s | choosing the constraints' names was cubic, and not counted | it is quadratic, and can be cancelled |

A small sample of such repetition is among the tests, for stack overflows and memory. The tests do not look at the clock.

## What went wrong, and what is left

- The numeric targets spent their time on numbers like `1e131071`, at about 4,000 inputs a second. Favouring fast inputs, and shorter
  ones, brought that to 14,000.
- Merging a folder that a fuzzer is still writing to restarts for every file that has gone, and seems never to end.
- Memory that the grammar allocates in C is not measured, and no sanitizer runs, since those need a nightly compiler.
- Messages between nodes are decoded, but not handed to a running node. A peer with a certificate can still lie.
- Statements are planned, but not run.

## Statements that are run

At `47e81b5a`, generated statements were also sent to real clusters, of release and debug builds, by throwaway scripts.

| what | how many |
|---|---|
| functions, operators and casts at the edges of each type; the statements of `tests/sql`, mutated; binary parameters and `COPY`, mutated | 2.9 million |
| random protocol messages, cursors, savepoints, cancels and definitions, by up to eight sessions on the same rows, some while data nodes restarted | 380,000 |
| functions with arguments of megabytes, watching the processor time after a timeout | about 6,000 |
| deep or doubling chains of views, `WITH` queries, expressions, values and cascades | about 100 shapes |

None brought a panic, an `XX000`, a dead node or a hang. Repeating one small statement in an open transaction, in some twenty shapes, found two that
took memory unseen: [deferred checks](bugs/ex-small-deferred-checks.md) and [replaced definitions](bugs/ex-replaced-definitions-kept.md).

## Licences and advisories

`cargo-deny` checks both. Unoptimised it compiled in 50 s on four cores, so `./dev` installs it that way, under `.cargo/tools`. To see the
check fail, we gave `base` a dependency under GPL-3.0: `./dev audit` named it, and exited with 4.

The advisories come from RustSec's repository, which the machines that built this could not reach. `./dev audit` gives the fetch 30 s, and
then warns and carries on. **So that half has never been run against the real list**, and the one exception in `deny.toml` is from memory.
