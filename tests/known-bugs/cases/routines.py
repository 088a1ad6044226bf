"""Routines, and the definitions that call them, behave as PostgreSQL's do."""

from rig import case, expect


@case("wrong", coordinators=1)
def a_routine_takes_its_arguments_collation(db):
    """`ValueType` in crates/sql/binder/src/routine/types.rs has no collation, so a parameter gets the database's."""
    db.session()("CREATE DATABASE utf TEMPLATE template0 LOCALE 'C.UTF-8'")
    rows = db.session(dbname="utf")(
        'CREATE TABLE users (name text COLLATE "C")',
        "INSERT INTO users VALUES ('é')",
        "CREATE FUNCTION norm(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)'",
        "SELECT upper(name) = norm(name) FROM users",
    )
    expect(rows == [(True,)], "upper gives another result inside the function")


@case("wrong", coordinators=1)
def a_limit_stops_a_set_returning_sql_function(db):
    """`run_sql_body` in crates/sql/engine/src/execute/routine/sql.rs reads the last query whole. For a select list, PostgreSQL reads it lazily."""
    [(payments,)] = db.session()(
        "CREATE TABLE payments (id int)",
        "CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO payments VALUES ($1) RETURNING id'",
        "CREATE FUNCTION pay_due() RETURNS SETOF int LANGUAGE sql AS 'SELECT pay(n) FROM generate_series(1, 3) n'",
        "SELECT pay_due() LIMIT 1",
        "SELECT count(*) FROM payments",
    )
    expect(payments == 1, f"{payments} payments were made for one row")


@case("promise", coordinators=1)
def a_label_can_be_renamed_though_a_body_also_spells_it_as_text(db):
    """Only the literal that is read as the label is written anew."""
    session = db.session()
    session("CREATE TYPE state AS ENUM ('open')", "CREATE FUNCTION both_ways() RETURNS text RETURN concat('open'::state, ' ', 'open'::text)")
    error = session.error("ALTER TYPE state RENAME VALUE 'open' TO 'due'")
    expect(not error, f"the rename got {error}")
    expect(session("SELECT both_ways()") == [("due open",)], "the body has changed its meaning")


@case("wrong", coordinators=1)
def the_functions_of_citext_are_not_found_off_the_search_path(db):
    """Only those of text are then found, which heed case."""
    rows = db.session()(
        "CREATE SCHEMA aside; CREATE EXTENSION citext SCHEMA aside",
        "SELECT strpos('Ann'::aside.citext, 'a'::aside.citext), replace('Ann'::aside.citext, 'a'::aside.citext, 'I'::aside.citext)",
    )
    expect(rows == [(0, "Ann")], f"case was ignored: {rows}")


@case("wrong")
def a_variable_of_days_reads_a_bare_number_as_days(db):
    """An assignment's literal is read as a plain interval, and so as seconds, before the variable's fields are applied."""
    days = "CREATE FUNCTION days() RETURNS text LANGUAGE plpgsql AS $$DECLARE i interval day; BEGIN i := '3'; RETURN i; END$$"
    rows = db.session()(days, "SELECT days()")
    expect(rows == [("3 days",)], rows)


@case("promise", coordinators=1)
def a_column_under_a_joins_whole_row_can_be_dropped(db):
    """Such a row depends on none of its tables' columns, and loses one that is dropped."""
    rows = db.session()(
        "CREATE TABLE t AS SELECT 1 AS id, 2 AS a, 3 AS b",
        "CREATE TABLE u AS SELECT 1 AS id, 4 AS x",
        "CREATE FUNCTION f() RETURNS text RETURN (SELECT j::text FROM (t JOIN u USING (id)) j)",
        "CREATE VIEW v AS SELECT j::text FROM (t JOIN u USING (id)) j",
        "ALTER TABLE t DROP b",
        "SELECT f(), j FROM v",
    )
    expect(rows == [("(1,2,4)", "(1,2,4)")], rows)


@case("promise", coordinators=1)
def a_field_under_an_alias_that_a_body_does_not_read_can_be_dropped(db):
    """The later aliases keep to their fields."""
    rows = db.session()(
        "CREATE TABLE t AS SELECT 1 AS a, 2 AS b, 3 AS c, 4 AS d",
        "CREATE FUNCTION g() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'",
        "CREATE FUNCTION f() RETURNS int RETURN (SELECT 10 * z + d FROM g() it (x, y, z))",
        "ALTER TABLE t DROP b",
        "SELECT f()",
    )
    expect(rows == [(34,)], rows)


@case("wrong", coordinators=1)
def gathered_rows_follow_a_renamed_label(db):
    """Only a routine's variables are relabelled, and not the rows that it has gathered."""
    rows = db.session()(
        "CREATE TYPE st AS ENUM ('old')",
        """CREATE FUNCTION f() RETURNS SETOF st LANGUAGE plpgsql
           AS $$ BEGIN RETURN NEXT 'old'; ALTER TYPE st RENAME VALUE 'old' TO 'new'; END $$""",
        "SELECT f()::text",
    )
    expect(rows == [("new",)], rows)


@case("promise", coordinators=1)
def an_aggregates_caller_needs_no_right_to_its_step(db):
    """The transition function is called as the aggregate's caller. PostgreSQL asks EXECUTE of the aggregate's owner."""
    db.session()(
        "CREATE ROLE app",
        "CREATE FUNCTION step(int, int) RETURNS int STRICT RETURN $1 + $2",
        "CREATE AGGREGATE total(int) (sfunc = step, stype = int)",
        "REVOKE ALL ON FUNCTION step FROM PUBLIC",
        "SET ROLE app",
        "SELECT total(i) FROM generate_series(1, 3) i",
    )


@case("promise", coordinators=1)
def a_polymorphic_function_takes_a_bare_null_beside_a_domain_that_has_none(db):
    """`fit_argument` in crates/sql/binder/src/routine/call.rs checks the null against the other argument's domain."""
    rows = db.session()(
        "CREATE DOMAIN required AS int NOT NULL; CREATE TABLE t (n required); INSERT INTO t VALUES (1)",
        "CREATE FUNCTION nvl(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce($1, $2)'",
        "SELECT nvl(n, NULL) FROM t",
    )
    expect(rows == [(1,)], rows)
