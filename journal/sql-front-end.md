# The SQL front end

## No clause is ignored

`pg_query` gives PostgreSQL's whole parse tree, of which we handle a small part. Reading only the
fields we know would run `SELECT ... FOR UPDATE` without its lock. So `parse` takes each node apart
with no `..`, and our own tree has no room for what we cannot do.

## Depth and size

The library checks its own C stack, and `prost` decodes only a hundred nested messages: about 46
levels of expression. That limit can be lifted, but then a bound is needed *before* decoding, and
one guessed from tokens is hard to make sound (`UNION`, `JOIN` and `CASE` nest with no parentheses).
We kept the limit. The price is that `a + b + ...` with 50 terms gets 54001, where PostgreSQL takes
thousands. AND, OR, IN and VALUES are flat and unaffected.

Size was a separate problem. In a debug build, an IN list of a million items took 2.4 s and 780 MB,
and one of four million 7.7 s and 2.8 GB, all on the coordinator's one thread, whose peers give it
up after a much shorter silence. Now texts over 8 KiB are parsed on another thread, and one of more
than two million tokens is refused. Binding still runs on the node's thread.

## One operator

A query is a tree in which each node runs a `value::Selection` over its source. The leaf's runs on
the shards. HAVING, DISTINCT and the final sort are the same program run at the coordinator over the
node below, so there is one implementation of filtering, grouping and sorting. Rows are encoded
again between nodes, a cost paid for each group, not for each row of the table. Joins are meant to
arrive as another kind of source.

## The catalog

Definitions are rows, fetched by name when a statement is first planned. Scanning the whole catalog
would be simpler, but then one shard without a leader would stop every statement from being planned.
They are JSON so that fields can be added. A dropped table's rows become unreachable, but are not
yet deleted.

## What the tests found

Of the first 417 statements compared with PostgreSQL 15, three kinds differed in more than wording:
a numeric constant in a CHECK or DEFAULT made the definition unreadable; `nullif(int, bigint)` had
the wrong type; and `length(*)` fails with 42809, not 42883. The last remains.

Wide rows broke a bound that narrow ones hid. Shards sent back every row that they changed, so
deleting 4,000 rows of 100 KB overflowed a frame and failed after 20 s as "no leader". Rows now come
back only for RETURNING or a change of key, reads by key are paged, and a reply that still would not
fit is refused with 54000.

A throwaway generator of filters, groupings, sorts and writes over a composite key then ran about
7,800 statements on both. No rows differed. In twelve, PostgreSQL raised an error and we did not: it
folds constants while planning, so `SET n = <too large> WHERE false` fails there, and it finds
`ORDER BY a` ambiguous between `a` and `a::bigint`, which to us are the same expression.
