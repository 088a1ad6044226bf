# `ON CONFLICT DO NOTHING` does not wait for every open updater

Status: no bug

**Found by** a tester of SQL, as a lead.

**How it showed.** One transaction has updated a row. Another inserts that row's value of a unique column with `DO NOTHING`, and is answered at once. PostgreSQL waits.

**Cause.** The insert waits for whoever is writing the index's entry. An update of other columns leaves that alone.

**Why the answer is right.** The value is taken whether or not the update commits. If the updater deletes the row later, the outcome is that of an insert which came just before the update, as PostgreSQL could give too.
Thirty cases were run beside PostgreSQL 15: a collision on the primary key or on another unique column, alone and in blocks at two levels. Whenever the rival had already deleted the row or changed its key, the insert waited, and gave PostgreSQL's answer.
The other way round, a lone insert of the primary key waited for a mere `FOR UPDATE`, where PostgreSQL's does not.
