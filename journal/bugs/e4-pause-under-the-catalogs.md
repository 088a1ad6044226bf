# E4. Concurrent reads of the catalogs got `XX000` once a view was over 8 KB

Status: mended

**How it showed.** Of twelve sessions that read `pg_views` at once, most got "RefCell already borrowed".

**Cause.** A long view is parsed on another thread, and the statement waited for that while the thread's cache of catalog rows was
borrowed.

**Fix.** The rows are made first, and the cache is borrowed only to store them. The same goes for the lookups on those rows. The
cache is a `SharedCell` too (E1).

**Test.** `heavy::the_catalogs_can_be_read_while_another_session_waits_for_a_long_view`.
