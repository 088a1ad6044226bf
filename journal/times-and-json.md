# Dates, times and JSON

## What comes from a library

`jiff` supplies the rules of time zones, from a database that is compiled in: with each machine's own
files, a shard and its coordinator could disagree about a day. Its calendar ends at the year 9999 and
PostgreSQL's dates go to 5874897, so the calendar is ours. A later moment is moved back by whole
400-year cycles before `jiff` is asked for its offset.

`serde_json` is not used for values. The operators of `json` return a part's original text, duplicate
keys and all, and `json` accepts escapes (`\u0000`, a lone surrogate) that `jsonb` refuses. One
scanner of our own serves both types.

## The zone is an operand

A filter such as `at::date = $1` should run on the shards, which have no session. We could have sent
the session's settings with every request, but every transfer would have paid for that. So a function
that depends on the zone takes it as a last operand, and the coordinator fills it in once for the
statement. The same goes for `now()`. An expression with no such operand is then known to be
immutable, which is what an index needs.

A literal is read when its statement is bound, so plans are cached for each zone. Only `'now'`,
`'today'` and their like are left as casts, since a cached plan outlives its transaction. Defaults, views
and named statements settle them instead: see `wrong-answers-in-expressions.md`.

## `now()` is the coordinator's wall clock

The oracle's timestamps are ordered, but a blind transaction has none until it commits, and
`DEFAULT now()` is on most tables of payments. So `now()` is read from the coordinator's clock when
the block opens. The price: two coordinators' `now()` differ by their clocks' skew. Even in PostgreSQL
it is not the order of commits.

## A `jsonb` is a tree in memory and text on disk

Parts are shared, so `->` copies nothing and `jsonb_set` copies one path. Sharing would let a short
query double a value's text with each step, so every node knows its depth and its unshared size, and
making one that is too deep or too large fails. On disk it is its own normalised text: one format
fewer, at the price of parsing the column each time it is read. We have not measured a binary form.

## How it was checked

Random expressions were put to both Ledgerline and PostgreSQL 15, and values, types and SQLSTATEs
compared. In the last run 24 of 20,000 differed. The kinds of difference are in `docs/reference/sql.md`. A sample is kept in
`tests/sql/postgres/times.slt` and `json.slt`.
