# asyncpg's pool raised `57P01` from a connection's first call, which had committed

Status: mended

**Found by** the developer who [mended this for other calls](bx-stop-after-a-commit.md).

**How it showed.** `pool.execute` paid, stalled for over a second as its coordinator stopped, and met `57P01` as it reset the session.

**Cause.** A driver that tidies up was known only by its statements' names, or by having tidied before.

**Fix.** asyncpg is now known from its login, where it alone puts `'utf-8'` in quotes. psycopg tidies up only once it has named a statement, so it needs no such mark.

To close every connection in silence after a commit would need no mark at all. But other drivers are promised `57P01`, which tells them that their next request left no trace.
A proxy that logs in by itself hides the mark, until the connection's first reset.

**Test.** `tests/known-bugs/cases/last_words.py`.
