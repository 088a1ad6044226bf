# A copy's own unique index stops it when a rewrite shifts keys

Status: mended: a feed [sends nothing for a rewrite](../no-rewrites-in-feeds.md)

**Found by** a tester of connectors. The copy followed 0.4.0, which deleted and inserted such rows.

**How it shows.** The source runs `ALTER id TYPE bigint USING id + 1`. A copy that has a further unique index, or a key of fewer columns, stops at a duplicate. Nothing is changed there.

**Cause.** A key that passes to another row is [updated in place](../rewrites-in-feeds.md), so the other columns move between rows. Their order suits the source's unique indexes, and the source knows of no others.

No fix was tried. To delete and insert again would bring back [the harm to converted copies](ix-rewrites-harm-converted-copies.md), which was silent.

**Test.** `a_copy_with_a_unique_index_of_its_own_follows_a_shift_of_keys` in `tests/known-bugs/cases/feed_new_keys.py` is expected to fail.
