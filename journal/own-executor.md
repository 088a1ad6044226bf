# Our own executor, not DataFusion

**The problem.** Filters and aggregates must run on the shards with PostgreSQL's answers. DataFusion
would have given us a whole executor. From reading it, we believed that it wraps on integer overflow,
ignores `FOR UPDATE` and plans in milliseconds. We ran it to find out.

**What we saw.** DataFusion 55.0.0 through its Python package, with default settings, on an in-memory
`accounts (id bigint, balance bigint)` holding the balances 9223372036854775807 and 1.

| query | DataFusion | PostgreSQL's rule |
|---|---|---|
| `balance + 1` | -9223372036854775808 | error 22003 |
| `balance * 2` | -2 | error 22003 |
| `sum(balance)` | -9223372036854775808 | 9223372036854775808, a numeric |
| `SELECT ... FOR UPDATE` | accepted, with the same plan as without it | locks the row |
| `1.0 / 3` | a float | a numeric |
| `'0.123456789012345'::numeric` | 0.1234567890 | every digit kept |

For `SELECT balance FROM accounts WHERE id = N`, as medians of 2,000 runs, Python's overhead included:
45 µs to a logical plan, 276 µs to a physical one, 361 µs to the answer, and 212 µs for `EXECUTE` of a
prepared statement.

So two of the three beliefs held. The third was too harsh: planning a point query takes about a quarter
of a millisecond. But at 150,000 transfers a second, 212 µs is still 32 cores for each statement of a
transfer. And the wrong answers are silent, which settles it for money.

**What we chose.** A plain tree-walking evaluator over encoded rows, in `crates/value`. In a release
build, on one core of a busy machine, with three-column rows in memory:

| | time | allocations |
|---|---|---|
| `sum(balance)`, over 40 million rows | 50 ns a row | none |
| `balance = balance + $1`, with `NOT NULL` and a `CHECK` | 250 to 350 ns | one, the new row |
| decoding that mutation's 67 bytes | 500 to 640 ns | several |

A test pins the first two allocation counts. Decoding a mutation costs twice what running it does, so a
shard that remembers the ones it has seen is the first thing to try if this shows in a profile.

**How we know that it is right.** `crates/value/tests/postgres/record.py` asks PostgreSQL 15.18 random
questions: arithmetic, casts, overload resolution, text functions, aggregates and binary formats. A test
compares each result's type and text, or its SQLSTATE, message and detail. Of the first 99,808, 68 differed:

| cases | difference | outcome |
|---|---|---|
| 1 | of equal numerics such as 0 and 0.00, `max` keeps the later | fixed |
| 11 | `'1' << smallint` is ambiguous | fixed |
| 41 | the call resolves to a type that we lack (`bytea`, `jsonb`) | we give an error |
| 10 | `right(text, -2147483648)` overflows in PostgreSQL and returns everything | we return nothing |
| 5 | `'32768x'::smallint` is both malformed and out of range | we name the other error |

A second run of 199,371 found no new kind of difference. About 2,000 are kept as a test. Both runs leave
out questions that PostgreSQL answers in double precision, such as `floor(integer)`: we refuse those
with 0A000 rather than answer in another type.
