CREATE TYPE pair AS (x int, y int);
CREATE DOMAIN small AS int CHECK (VALUE < 1000000);
CREATE DOMAIN any_pair AS pair CHECK ((VALUE).x IS DISTINCT FROM -1000000);
CREATE SEQUENCE counter;
CREATE TABLE calls (tag int);
CREATE FUNCTION tick(tag int, value anyelement) RETURNS anyelement LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO calls VALUES (tag); RETURN value; END';
CREATE FUNCTION tick_pair(tag int, x int, y int) RETURNS pair LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO calls VALUES (tag); RETURN ROW(x, y); END';
CREATE FUNCTION tick_outputs(tag int, INOUT x int, INOUT y int) LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO calls VALUES (tag); END';
CREATE FUNCTION second_of(one int, other int DEFAULT tick(0, 1)) RETURNS int LANGUAGE plpgsql
    AS 'BEGIN RETURN other; END';
CREATE FUNCTION last_of(VARIADIC list int[]) RETURNS int LANGUAGE plpgsql
    AS 'BEGIN RETURN list[cardinality(list)]; END';
CREATE FUNCTION calls_so_far() RETURNS int LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT count(*) FROM calls WHERE tag = -1); END';
CREATE FUNCTION set_turn(turn int) RETURNS int LANGUAGE plpgsql
    AS 'BEGIN RETURN set_config(''app.turn'', turn::text, true); END';
CREATE FUNCTION turn_plus(more int DEFAULT 0) RETURNS int STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN current_setting(''app.turn'')::int + more; END';
CREATE AGGREGATE latest(int) (SFUNC = second_of, STYPE = int);
CREATE TABLE t (id int PRIMARY KEY, a int, b int);
INSERT INTO t VALUES (1, 1, 2), (2, 2, 2), (3, NULL, 1), (4, 3, NULL);
CREATE TABLE target (id int PRIMARY KEY, a int, b int, p pair, list int[], doc jsonb, d small,
    twice int GENERATED ALWAYS AS (a * 2) STORED);
INSERT INTO target (id, a, b) SELECT * FROM t;
CREATE VIEW shown AS SELECT id, a, b FROM target;
CREATE TABLE parted (id int, a int, b int) PARTITION BY LIST (a);
CREATE TABLE parted_low PARTITION OF parted FOR VALUES IN (1, 2);
CREATE TABLE parted_rest PARTITION OF parted DEFAULT;
INSERT INTO parted SELECT * FROM t;
CREATE TABLE kinds (kind int PRIMARY KEY);
INSERT INTO kinds VALUES (0), (1);
CREATE TABLE marks (receipt int, mark int, PRIMARY KEY (receipt, mark))
