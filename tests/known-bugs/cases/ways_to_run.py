"""Each way to run code, against each kind of privilege."""

from rig import Cluster, case, expect

TABLE, ROW = "CREATE TABLE t (id int PRIMARY KEY, a text)", "INSERT INTO t (id, a) VALUES (1, 'a')"
GENERATED = "CREATE TABLE t (id int PRIMARY KEY, a text, b text GENERATED ALWAYS AS (deed(a)) STORED)"
INDEX = "CREATE INDEX ON t (deed(a))"
CASCADE = ["CREATE TABLE p (a text PRIMARY KEY)", "INSERT INTO p VALUES ('a')", "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES p ON UPDATE CASCADE"]
PARTITIONS = [f"{TABLE} PARTITION BY LIST (id)", "CREATE TABLE part PARTITION OF t DEFAULT", "CREATE INDEX ON part (deed(a))"]


def function(rest):
    return [f"CREATE FUNCTION f(a text) RETURNS text {rest}", "SELECT f('a')"]


def trigger(work, definition):
    body = f"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {work}; RETURN NEW; END $$"
    return [TABLE, body, f"CREATE {definition} EXECUTE FUNCTION f()", ROW]


# The last statement of each calls deed().
WAYS = {
    "query": ["SELECT deed('a')"],
    "prepared": [TABLE, ROW, "PREPARE p AS SELECT deed(a) FROM t", "EXECUTE p"],
    "cursor": [TABLE, ROW, "DECLARE c CURSOR FOR SELECT deed(a) FROM t; FETCH c"],
    "explain": ["EXPLAIN ANALYZE SELECT deed('a')"],
    "table from a query": ["CREATE TABLE t AS SELECT deed('a')"],
    "view": ["CREATE VIEW v AS SELECT deed('a')", "TABLE v"],
    "returning": [TABLE, f"{ROW} RETURNING deed(a)"],
    "block": ["DO $$ BEGIN PERFORM deed('a'); END $$"],
    "dynamic": ["DO $$ BEGIN EXECUTE 'SELECT deed(''a'')'; END $$"],
    "quoted body": function("LANGUAGE sql AS 'SELECT deed(a)'"),
    "standard body": function("RETURN deed(a)"),
    "stable body": function("STABLE LANGUAGE plpgsql AS 'BEGIN RETURN deed(a); END'"),
    "definer": function("SECURITY DEFINER RETURN deed(a)"),
    "default argument": ["CREATE FUNCTION f(a text DEFAULT deed('a')) RETURNS text RETURN a", "SELECT f()"],
    "procedure": ["CREATE PROCEDURE f(a text) LANGUAGE sql AS 'SELECT deed(a)'", "CALL f('a')"],
    "aggregate": ["CREATE FUNCTION f(text, text) RETURNS text RETURN deed($2)", "CREATE AGGREGATE g(text) (sfunc = f, stype = text)", "SELECT g('a')"],
    "trigger": trigger("PERFORM deed(NEW.a)", "TRIGGER f BEFORE INSERT ON t FOR EACH ROW"),
    "condition": trigger("NULL", "TRIGGER f BEFORE INSERT ON t FOR EACH ROW WHEN (deed(NEW.a) > '')"),
    "deferred trigger": [*trigger("PERFORM deed(NEW.a)", "CONSTRAINT TRIGGER f AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW"), "SET CONSTRAINTS ALL IMMEDIATE"],
    "default": [TABLE, "ALTER TABLE t ALTER a SET DEFAULT deed('a')", "INSERT INTO t VALUES (1)"],
    "check": [TABLE, "ALTER TABLE t ADD CHECK (deed(a) > '')", ROW],
    "new check": [TABLE, ROW, "ALTER TABLE t ADD CHECK (deed(a) > '')"],
    "domain": ["CREATE DOMAIN d AS text CHECK (deed(VALUE) > '')", "SELECT 'a'::d"],
    "conversion": [TABLE, ROW, "ALTER TABLE t ALTER a TYPE text USING deed(a)"],
}
# Ledgerline lets these read no relation, whatever is granted.
CONFINED_WAYS = {
    "generated": [GENERATED, ROW],
    "generated, update": [GENERATED, ROW, "UPDATE t SET a = 'b'"],
    "generated, merge": [GENERATED, ROW, "MERGE INTO t USING (SELECT 1 n) s ON id = n WHEN MATCHED THEN UPDATE SET a = 'b'"],
    "generated, defaults": ["CREATE TABLE t (a text DEFAULT 'a', b text GENERATED ALWAYS AS (deed(a)) STORED)", "INSERT INTO t DEFAULT VALUES"],
    "generated, view": [GENERATED, "CREATE VIEW v AS TABLE t", "INSERT INTO v (id, a) VALUES (1, 'a')"],
    "generated, cascade": [GENERATED, ROW, *CASCADE, "UPDATE p SET a = 'b'"],
    "new generated": [TABLE, ROW, "ALTER TABLE t ADD b text GENERATED ALWAYS AS (deed(a)) STORED"],
    "index": [TABLE, INDEX, ROW],
    "index, update": [TABLE, INDEX, ROW, "UPDATE t SET a = 'b' WHERE id = 1"],
    "index, conversion": [TABLE, INDEX, ROW, "ALTER TABLE t ALTER a TYPE text USING 'b'"],
    "index, cascade": [TABLE, INDEX, ROW, *CASCADE, "UPDATE p SET a = 'b'"],
    "index of a partition": [*PARTITIONS, ROW],
    "copied index": [TABLE, INDEX, "CREATE TABLE u (LIKE t INCLUDING ALL)", "INSERT INTO u VALUES (1, 'a')"],
    "partial index": [TABLE, "CREATE INDEX ON t (a) WHERE deed(a) > ''", ROW],
    "new index": [TABLE, ROW, INDEX],
}
# What deed() does, and the privilege that that takes.
DEEDS = [
    ("NULL", "EXECUTE ON FUNCTION deed"),
    ("PERFORM vault.key(given)", "EXECUTE ON FUNCTION vault.key"),
    ("EXECUTE 'SELECT vault.key($1)' USING given", "USAGE ON SCHEMA vault"),
]
DEEDS_ON_RELATIONS = [
    ("PERFORM FROM vault.cards", "SELECT ON vault.cards"),
    ("PERFORM number FROM vault.cards", "SELECT (number) ON vault.cards"),
    ("PERFORM FROM vault.constant", "SELECT ON vault.constant"),
    ("INSERT INTO vault.cards VALUES (given)", "INSERT ON vault.cards"),
    ("UPDATE vault.cards SET number = given", "UPDATE ON vault.cards"),
    ("DELETE FROM vault.cards", "DELETE ON vault.cards"),
    ("PERFORM nextval('vault.numbers')", "USAGE ON SEQUENCE vault.numbers"),
]


def outcomes(session, deed, privilege, way):
    """The SQLSTATEs of a way's last statement, with the privilege and without it. If it is not reached, that of the one that failed, twice."""
    *setup, last = way
    session("DEALLOCATE ALL", "BEGIN", "SET LOCAL ROLE clerk")
    session(f"CREATE FUNCTION act(given text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN {deed}; RETURN given; END $$")
    session("CREATE FUNCTION deed(given text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN act(given); END'")
    session("RESET ROLE", f"GRANT {privilege} TO clerk", "SET LOCAL ROLE clerk")
    if error := session.error(*setup, "SAVEPOINT s"):
        session("ROLLBACK")
        return error, error
    granted = session.error(last)
    session("ROLLBACK TO s", "RESET ROLE", f"REVOKE {privilege} FROM clerk, PUBLIC", "SET LOCAL ROLE clerk")
    revoked = session.error(last)
    session("ROLLBACK")
    return granted, revoked


@case("hole", seconds=600)
def no_way_to_run_code_gets_round_a_privilege(db):
    """Each works with its privilege, and gets 42501 without it."""
    session, wrong = db.session(), {}
    session("CREATE ROLE clerk", "CREATE SCHEMA vault", "GRANT CREATE ON SCHEMA public TO clerk", "GRANT USAGE ON SCHEMA vault TO clerk")
    session("CREATE TABLE vault.cards (number text)", "CREATE VIEW vault.constant AS SELECT 1", "CREATE SEQUENCE vault.numbers")
    session("CREATE FUNCTION vault.key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'")
    for deed in DEEDS + DEEDS_ON_RELATIONS:
        for name, way in (WAYS | CONFINED_WAYS).items():
            is_refused = isinstance(db, Cluster) and name in CONFINED_WAYS and deed in DEEDS_ON_RELATIONS
            if (found := outcomes(session, *deed, way)) != (("0A000", "0A000") if is_refused else (None, "42501")):
                wrong[name, deed[1]] = found
    expect(not wrong, wrong)
