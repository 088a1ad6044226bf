# In a select list, a slot's function gave only its first column

Status: mended

**Found by** a tester of 0.4.0, as a lead.

**How it showed.** `SELECT (pg_logical_slot_get_changes(..)).data` got `XX000`. Without `.data` it gave only LSNs, and the slot moved past their changes.

**Cause.** Other functions' columns are made into one record there. Those of slots and of `pg_get_publication_tables` were cut off after the first.

**Fix.** They share that step.

**Test.** `tests/sql/postgres/change_feeds.slt`.
