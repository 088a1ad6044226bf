# Fx. A role could keep a grant option for ever, by granting it to itself on each column

Status: mended

**How it showed.** By comparing random grants and revocations with PostgreSQL. A role with `SELECT ... WITH GRANT OPTION` on a table granted
itself the same on a column. After `REVOKE ALL ... CASCADE` it could still give that column to anyone. PostgreSQL refuses the first grant.

**Cause.** A revocation cascades within one list of privileges, and a column has its own. The check for circular options passed any
option that the grantor did not hold in that same list.

**Fix.** It passes none, as in PostgreSQL (`bind/src/definition/grant.rs`).

**Test.** `tests/sql/postgres/privileges.slt`.

**Cost.** A mere grantor that passes on a column's option needs that option on the column itself, or gets `0LP01`.
