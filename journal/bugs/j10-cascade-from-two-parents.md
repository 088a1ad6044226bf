# J10. A cascade from two parents got a needless `27000`

Status: mended

**Who found it.** A tester of queries.

**How it showed.** Two accounts were deleted at once. The BEFORE trigger of one's entry updated the other's, and the statement failed.

**Cause.** The children of all parents were deleted by one statement, which saw the trigger's change as one to its own rows. PostgreSQL runs one for each parent.

**Fix.** An action takes its parents one by one if a volatile routine runs between its rows. A chain of changed keys still goes at once, or a child would follow two parents.

**Cost.** Such an action is planned and run for each parent. Without an index on the child's key that is one scan for each, as in PostgreSQL.

**Test.** `tests/sql/postgres/writes_beside_routines.slt`, and `tests/known-bugs/cases/queries.py`.
