# I7. A publication without deletes doubled rows, or stopped its subscriber

Status: mended

**Found by** a tester of connectors, and one of everyday use.

**How it showed.** A row whose key changed arrived a second time. So did a whole table when it got a key. A unique value was taken before the update that freed it.

**Cause.** A new key is stored as a delete and an insert, and each half was judged alone. Changes came in the order of their keys.

**Fix.** The [change log](../change-log.md) has an update as an update, in the order of statements. Within a statement, each key is freed before it is taken. If rows exchange primary keys, which no updates can express, the feed ends with `55000`. So it does for such a commit that has no log.

**Cost.** A statement that changes keys keeps up to 16 MiB of its rows until it ends, and more only of rows that move to keys which others have yet to leave.

**Test.** Both `change_feeds.slt`; `feeds::without_a_log_a_new_key_ends_a_feed_that_has_no_deletes`; three cases in `tests/known-bugs/cases/feeds.py`.
