# Functions and triggers

**The parser.** The plan was to use PostgreSQL's own parser for PL/pgSQL, which `pg_query` wraps. Without a catalog it drops what a body means. It gives the same tree for `x numeric(5,2)` as for `x numeric`,
for `r accounts` as for `r record`, and whichever of two nested blocks on a line declares a variable. It refuses `r.x := 1` where `r` is a `%ROWTYPE`. So PostgreSQL's lexer cuts a body into tokens, and its SQL grammar reads
every statement and expression, but the frame of blocks and loops is read by our own code. PostgreSQL's regression scripts for PL/pgSQL were run on both servers to check that.

**Where a routine runs.** At the coordinator, with the caller's transaction borrowed whole. At a shard it would save trips only while all its rows were in one shard, and keys are hashed.

**Triggers** have a path of their own, a row at a time. The planner says whether a write fires any, so no other write looks.

**Functions in indexes.** PostgreSQL leaves a dead row's entries for a vacuum, which finds them by address. Here an entry is removed by working it out again, so a function that is wrongly marked `IMMUTABLE` would strand it.

| option | verdict |
|---|---|
| Trust the mark | Wrapping `to_char(timestamptz)` is a common trick, and two time zones would damage the index |
| Inline the body into the index | Suits only one-line functions in SQL |
| Run it in a session of its own that can see nothing else, and rebuild the index when it changes | Chosen |

**Blind calls.** Whether a function can be committed blind could be decided from its text. Running it is simpler, and follows `EXECUTE`, nested calls and branches for free. It costs a wasted start for a function that reads,
so such a statement is tried ever more seldom. A `FOR UPDATE` is sent as a lock of its own, though the update after it would lock the row anyway: it keeps out `KEY SHARE`, and gives the order in which to wait.
