"""Definitions that disturb more than PostgreSQL's do: journal/outside-schemas.md and journal/temporary-tables.md."""

from rig import Database, case, expect, waiting


@case("promise")
def a_new_trigger_waits_for_no_reader_of_its_table(db: Database) -> None:
    """The writer has only read `b`, and waits to write `a`, which has its trigger already."""
    migration, writer = db.session(0), db.session(1)
    migration(*(f"CREATE TABLE {table} (n int)" for table in "abc"))
    migration("CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'")
    first, second = (f"CREATE TRIGGER t BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION f()" for table in "ab")
    writer("BEGIN ISOLATION LEVEL READ COMMITTED", "INSERT INTO c VALUES (1)", "SELECT * FROM b")
    migration("BEGIN", first)
    write = waiting(writer.error, "INSERT INTO a VALUES (1)", "COMMIT")
    errors = migration.error(second, "COMMIT"), write.result()
    expect(errors == (None, None), f"the migration got {errors[0]}, and the writer {errors[1]}")


@case("lost")
def a_temporary_table_outlives_a_new_field_of_its_row_type(db: Database) -> None:
    owner, other = db.session(0), db.session(1)
    owner("CREATE TYPE amount AS (cents int)", "CREATE TEMP TABLE t (n amount)", "INSERT INTO t VALUES (ROW(1))")
    other("ALTER TYPE amount ADD ATTRIBUTE currency text")
    error = owner.error("SELECT * FROM t")
    expect(error is None, f"reading it got {error}")
