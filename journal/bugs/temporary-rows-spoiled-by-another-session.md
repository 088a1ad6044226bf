# Another session's definition spoiled or dropped temporary rows

Status: mended

**Found by** a tester of the known issues (untraced-11).

**How it showed.** A temporary table kept a value that its domain's new, valid check forbade. `DROP TYPE ... CASCADE` took a whole temporary table, if its key was of that type.

**Cause.** No session can read another's temporary tables, and both changes were let through.

**Fix.** A session publishes which types its tables store, and which objects their keys rest on. Both changes get `55006`.

**Cost.** PostgreSQL allows the drop. During a rolling upgrade, only sessions at upgraded coordinators are protected.

**Test.** `tests/sql/ledgerline/temporary_tables.slt`, in which a record that expected the unchecked constraint now expects the refusal.
