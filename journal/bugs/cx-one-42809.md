# Cx. One of 11,000 concurrent definitions got 42809

Status: open

**How it showed.** Once, in a run whose statement and message were not kept. `42809` says that an object is of the wrong kind.

**What was tried.** Six clients on two coordinators made, renamed, altered and dropped tables, indexes, views, sequences and
foreign keys at random, at all three levels and under savepoints. Each kind had names of its own, so that any `42809` would have
been false. There was none in some 25,000 statements on the code that had shown it, nor in as many since. Every place that raises
the error was read. Each judges a name or an OID in one whole catalog.

**Cause.** Not known. The error is right, as in PostgreSQL, if another session has just given the name to an object of another
kind. `ledgerline.check_index` also gives it for the OID of an index that has been dropped. Either would explain it.

**For users.** The statement has changed nothing. See what the name now means, and run the statement again.
