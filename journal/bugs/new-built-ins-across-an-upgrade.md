# New built-in functions broke definitions from 0.4.1

Status: mended, before any release had it

**Found by** a tester of the upgrade, with the real 0.4.1.

**How it showed.**

1. A table whose default, check or index called `pg_my_temp_schema()` or `pg_get_ruledef()` under 0.4.1 could not be written (`XX000`). The same default, made by 0.5.0 before finalizing, made its whole database unreadable to coordinators of 0.4.1.
2. A user's own `pg_notify` or `to_tsvector` got `0A000` until the upgrade was finalized. After that, old views and `RETURN` bodies silently called the built-in function.

**Causes.** The two functions had changed from constants to services under the same fingerprints, with no gate. And overloads were chosen among all built-in functions: the cluster version was checked only for the winner.

**Fix.** A declaration can have a `former_answer`. Below version 8 a call is bound as 0.4.1 bound it, and such a stored call gives that answer for good, so that an index on it stays whole.
Overloads are chosen among the functions of one cluster version. For a statement that is the cluster's. For a view or a standard body it is 7, unless the text called a newer function when it was made, which is stored with it.
Reading the code found three more of the kind. A user's type named `tsvector` was refused before finalizing. A cast written as `tsvector('a')`, and an aggregate's support function, had no gate.

**Options not taken.** Hiding the new functions from every text that depends on a namesake needs no stored flag, but misreads a new view that calls both `public.to_tsvector` and the built-in one.
Rewriting old texts in a renewal would leave them wrong between finalizing and that renewal.

**Test.** `crates/sql/binder/src/upgrade_tests.rs`.

**Cost.** One comparison for each candidate, where a user's routine has a built-in name. Not timed.
