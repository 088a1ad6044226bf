# Fx. A definition committed after its right to a schema or a database was revoked

Status: mended

**How it showed.** A database's owner began `GRANT CREATE ON SCHEMA public` to itself, lost the database, and then committed, and so
kept the right for good. A schema's former owner dropped another's table in it in the same way, and so did a role that had lost `USAGE`.

**Cause.** A definition's commit checked only its author's roles, and left all else to its locks. But a drop or a grant does not lock its
object's schema, and to own the database is to be in `pg_database_owner`, which no role's row records.

**Fix.** The commit also compares the database, and the schemas of all that the definition locked, with what they were. It fails with
`40001` if its author has lost a privilege on one, or its ownership (`sql/src/catalog/warrant.rs`).

**Test.** `privileges::a_definition_does_not_commit_once_a_right_to_its_schema_or_database_is_gone` in the simulator.
