# The short ways, for every driver

A transaction runs blind only if each of its statements has a cached plan, and at first only named
prepared statements did. Counting a coordinator's requests (`crates/sim/tests/rules/drivers.rs`) now
shows the same short ways for simple queries, unnamed and named statements, binary parameters and
autocommit; with integer, numeric, text and composite keys; and with integer and decimal money.

## Literals are lifted by a lexer that gives up

The parser's library can normalise a statement, but it parses it to do so, which is the cost to be
avoided. Ours (`sql/src/lift.rs`) knows words, plain numbers and plain strings. At a comment, a
backslash, a dollar or an exponent it gives up, and the text is parsed as before. It reports no error:
when a shape does not parse or bind, the original does the complaining.

A parameter is not quite a literal. These are the differences that we found, all by reading:

| | difference | answer |
|---|---|---|
| `ORDER BY 1`, `GROUP BY a + 1` | a position, or a match with the select list | lift only from WHERE, SET or VALUES up to GROUP or ORDER |
| `-2147483648` | an integer, though its digits are a bigint | signs stay in the shape, and so do these digits |
| `'5' BETWEEN 1 AND '10'` | the literal is typed twice, differently | each use of a lifted string is inferred alone; if they disagree, the original runs |
| `numeric(4, 1)` | must be constant | the shape does not parse, and that is remembered |
| `extract(1 FROM x)` | the grammar takes a parameter, but no number | a new shape's original must parse too |

The twin is the same text with a comment. The SQL scripts run both ways, and `crates/sim/tests/literals.rs`
compares answers, errors and the table afterwards on random statements. A run of 200,000 found no
difference. Its usual 6,000 did not notice when the third rule was taken out, so such cases are also listed.

## Parse bets on the schema

A Parse outside a transaction took a snapshot of its own, so a transfer of three unnamed statements made
three more trips to the oracle, one after another. Now it is answered from the plan that is cached for the
likeliest epoch, and the batch's own snapshot or blind commit confirms that before the client sees anything
(`sql/src/session/guess.rs`). If neither comes, or the epoch differs, the batch is run again the old way.
Unnamed statements now make exactly as many trips as named ones.

## What it gained

Quillpay's transfer by `pgbench`, 64 clients, 200,000 accounts, two runs of 4 s. The machine was busy with
other work (load 30 on 32 cores), so rates were noise, and CPU for each transfer is high for want of batching.

| sent as | coordinator's CPU for each transfer |
|---|---|
| one string, with a comment, so parsed and planned each time | 279, 245 µs |
| one string, lifted | 103, 96 µs |
| a pipeline of unnamed statements | 101, 98 µs |
| a pipeline of named statements | 96, 106 µs |

## What still takes the long way

- A statement with a comment, or a query over 8 KiB, shares no plan.
- A driver that waits between statements, as psycopg2 does, shares plans but cannot run blind.
- An addition takes its turn at the row's lock if it rounds, has a filter besides its key
  (`AND balance >= $1`), sets another column too, or has a CHECK that reads two columns.
  `CHECK (balance >= 0.00)` on an integer was such a case for no good reason, and no longer is.
