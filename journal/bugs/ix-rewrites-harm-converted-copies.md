# A rewrite harmed copies that are right against PostgreSQL

Status: mended: a feed [sends nothing for a rewrite](../no-rewrites-in-feeds.md)

**Found by** a tester of change feeds. The last way was found by reading, while mending the others.

**How it showed.** A rewrite of a unique column or a key wiped the columns that only the copy has. A table with `json` and no key stopped a subscriber, at a volatile default or if truncations were not published.
`ADD id bigserial PRIMARY KEY` ended a feed that has no deletes with `55000`. `ADD number bigserial UNIQUE` stopped a copy that ran the same.

**Cause.** Each kind of rewrite had a rule of its own, and none was judged by what it does to a copy that has already run the statement.

**Fix.** [One rule](../rewrites-in-feeds.md): updates that change nothing in such a copy, and a replacement only where none are found. A publication that cannot carry that is sent nothing, and the statement warns.

**Cost.** A rewrite of a published table's keys or unique values, or of one with no key, sorts its old and new rows in temporary files. A keyless table with `json` is now truncated for a volatile default too.

**Test.** `tests/known-bugs/cases/feed_rewrites.py`, and the last four cases of `feeds.py`.
