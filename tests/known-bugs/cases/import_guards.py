"""The closed side of an import takes no write, and gives no number that the open side gives again."""

from moves import Move, importing, moving
from rig import expect

PAYMENTS = "CREATE TABLE payments (id int PRIMARY KEY)"
LOAD = "CREATE FUNCTION load(int) RETURNS void LANGUAGE sql SECURITY DEFINER SET session_replication_role = replica AS 'INSERT INTO public.payments VALUES ($1)'"
EVENTS = "CREATE TABLE events (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day)"
SEQUENCES = {
    "plain": "",
    "small": "AS smallint",
    "falling": "INCREMENT -3",
    "cyclic": "MAXVALUE 1000 CYCLE",
    "widest": "MINVALUE -9223372036854775808",
}
CREATE_SEQUENCES = [f"CREATE SEQUENCE {name} {options}; GRANT ALL ON {name} TO app" for name, options in SEQUENCES.items()]
DEFINITIONS = "SELECT s::text FROM pg_sequence s WHERE seqrelid::regclass::text !~ 'witness' ORDER BY seqrelid"


def take(side):
    return [side(f"SELECT nextval('{name}')")[0][0] for name in SEQUENCES]


def expect_refused(side, code, *statements):
    for statement in statements:
        error = side.error(statement)
        expect(error == code, f"{statement}: got {error}, and not {code}")


def expect_cluster_closed(move):
    for side in move.new(), move.new(user="app", password="app"):
        expect_refused(side, "25006", "SELECT load(9)", *["SELECT nextval('plain')"] * 8, "SELECT setval('plain', 1)")
    app = move.new(user="app", password="app")
    app("SET ledgerline_import.is_importer = 'on'")
    expect_refused(app, "25006", "SELECT load(9)", "SELECT nextval('plain')")
    replica = move.new()
    replica("SET session_replication_role = replica")
    expect_refused(replica, "25006", "INSERT INTO payments VALUES (9)", "DROP TABLE payments")


@importing("lost")
def a_closed_side_refuses_replicas_ddl_and_sequences(db):
    """Both sides are closed in turn, on the way in and back."""
    schema = PAYMENTS, "ALTER TABLE payments OWNER TO app", LOAD, EVENTS, "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)"
    with moving(db, *schema, *CREATE_SEQUENCES, "SELECT nextval('plain')") as move:
        app, superuser, definitions = move.old("app"), move.old(), move.old()(DEFINITIONS)
        move.follow()
        expect_cluster_closed(move)
        # This transaction's cache knows no event trigger.
        earlier = move.old("app")
        earlier("CREATE TEMP TABLE warm ()", "BEGIN", "SELECT 1")
        move("cutover", "--yes", "--way-back")
        expect(earlier.error("ALTER TABLE payments DISABLE TRIGGER USER", "INSERT INTO payments VALUES (9)", "COMMIT"), "an earlier transaction wrote")
        expect_refused(app, "25006", "ALTER TABLE payments DISABLE TRIGGER USER", "SELECT load(9)", "ALTER SEQUENCE plain MAXVALUE 99")
        superuser("CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)", "ALTER TABLE payments DISABLE TRIGGER USER", "CREATE SCHEMA other", "DROP SCHEMA other")
        expect_refused(superuser, "25006", "INSERT INTO events_2 VALUES (2, 1)", "INSERT INTO payments VALUES (9)")
        superuser("DROP TABLE events_2")
        for side in app, superuser:
            expect_refused(side, "2200H", *[f"SELECT nextval('{name}')" for name in SEQUENCES])
        expect(app("SELECT * FROM payments") == [], "the closed source cannot be read")
        numbers = take(move.new(user="app", password="app"))
        expect(numbers == [2, 1, -1, 1, -(2**63)], numbers)
        move("cutover", "--undo", "--yes")
        expect_cluster_closed(move)
        numbers = take(app)
        expect(numbers == [3, 2, -4, 2, 1 - 2**63] and superuser(DEFINITIONS) == definitions, f"{numbers} from {superuser(DEFINITIONS)}")
        app("SELECT load(1)", "ALTER TABLE payments DISABLE TRIGGER USER")


@importing("lost")
def a_rehearsal_does_not_open_a_source_that_another_import_has_closed(db):
    """Only dropping the guard's schema does, and that gives back the sequences too."""
    with moving(db, PAYMENTS, *CREATE_SEQUENCES) as move:
        rehearsal, definitions = Move(db, move.server, "rehearsal"), move.old()(DEFINITIONS)
        try:
            rehearsal.follow()
            move.follow()
            move("cutover", "--yes", "--way-back")
            for words in ("cutover", "--yes"), ("cutover", "--undo", "--yes"):
                refusal = rehearsal.refusal(*words)
                expect("another import has closed" in refusal and "source takes writes" not in refusal, refusal)
        finally:
            rehearsal.stop()
        rehearsal("abandon", "--yes")
        expect_refused(move.old(), "25006", "INSERT INTO payments VALUES (2)")
        move("finish", "--yes")
        move.old()("DROP SCHEMA ledgerline_import CASCADE", "INSERT INTO payments VALUES (2)")
        numbers = take(move.old("app"))
        expect(numbers == [1, 1, -1, 1, -(2**63)] and move.old()(DEFINITIONS) == definitions, numbers)


@importing("hang", alone=True)
def a_source_that_logs_its_ddl_in_a_table_can_be_cut_over_and_gone_back_to(db):
    note = "CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ddl_log (tag) VALUES (tg_tag); END'"
    triggers = [f"CREATE EVENT TRIGGER on_{event} ON {event} EXECUTE FUNCTION note()" for event in ("sql_drop", "ddl_command_end")]
    with moving(db, "CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text)", note, *triggers, "ALTER EVENT TRIGGER on_sql_drop ENABLE ALWAYS") as move:
        checked = move.attempt("check")
        expect(checked.returncode and "importer's own DDL: on_sql_drop\n" in checked.stdout, checked.stdout)
        move.old()("ALTER EVENT TRIGGER on_sql_drop ENABLE")
        move.follow()
        move("cutover", "--yes", "--way-back")
        move("cutover", "--undo", "--yes")
        logged = move.old()("SELECT * FROM ddl_log"), move.new()("SELECT * FROM ddl_log")
        expect(logged == ([], []), logged)


def cut_over_as_an_owner(move):
    """With a role that is no superuser."""
    move.old()("CREATE ROLE mover LOGIN REPLICATION IN ROLE app", "GRANT CREATE ON DATABASE shop TO mover")
    move.words[1] = move.words[1].replace("postgres@", "mover@")
    expect("cannot refuse DDL" in move("check"), "no warning was given")
    move.follow()
    move("cutover", "--yes")


@importing("lost", alone=True)
def a_role_that_is_no_superuser_closes_the_sources_tables_and_sequences(db):
    with moving(db, "CREATE TABLE payments (id serial PRIMARY KEY)", "ALTER TABLE payments OWNER TO app") as move:
        cut_over_as_an_owner(move)
        expect_refused(move.old("app"), "25006", "INSERT INTO payments VALUES (1)")
        expect_refused(move.old("app"), "2200H", "SELECT nextval('payments_id_seq')")
        move.old("mover")("SELECT ledgerline_import.open_sequences(); DROP SCHEMA ledgerline_import CASCADE")
        expect(move.old("app")("INSERT INTO payments DEFAULT VALUES RETURNING id") == [(1,)], "the sequence has moved")


@importing("lost", alone=True)
def a_source_that_was_closed_by_no_superuser_refuses_ddl(db):
    """Only a superuser can make an event trigger."""
    with moving(db, PAYMENTS, "ALTER TABLE payments OWNER TO app") as move:
        cut_over_as_an_owner(move)
        expect(move.old("app").error("ALTER TABLE payments DISABLE TRIGGER USER", "INSERT INTO payments VALUES (1)"), "the closed source acknowledged a payment")
