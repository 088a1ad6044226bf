-- Huge rows, keys, lock sets, savepoints, cursors and catalogs.

== huge rows; weight 4; up to 17000000; patient
CREATE TABLE t (id int PRIMARY KEY, a text, b text)
INSERT INTO t SELECT g, repeat('x', ${n}) FROM generate_series(1, 4) g
INSERT INTO t VALUES (5, '$<y>$')
BEGIN; UPDATE t SET b = a WHERE id = 1; UPDATE t SET a = a || 'z' WHERE id = 2; COMMIT
UPDATE t SET id = id + 10 RETURNING *
SELECT * FROM t ORDER BY a FOR UPDATE
CREATE INDEX ON t (a)
DELETE FROM t RETURNING a

== huge values in rows; weight 10; one type; patient
CREATE TABLE t (LIKE samples INCLUDING ALL); INSERT INTO t SELECT * FROM samples WHERE id = 1
UPDATE t SET ${column} = ${huge}
SET statement_timeout = ${timeout}
10 * SELECT ${@call} IS NULL FROM t
3 * UPDATE t SET c_bool = ${@call} IS NULL WHERE id = 1

== huge keys; weight 2; up to 20000; patient
CREATE TABLE t (k text PRIMARY KEY, u text UNIQUE, p text REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE)
INSERT INTO t SELECT repeat('k', ${n}) || g, repeat('u', ${n}) || g, repeat('k', ${n}) || 1 FROM generate_series(1, 1000) g
SELECT count(*) FROM t WHERE k = repeat('k', ${n} * 800) OR k > repeat('k', ${n} * 800)
BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM (SELECT FROM t FOR SHARE) s; UPDATE t SET k = k || 'x' WHERE k = p; COMMIT
DELETE FROM t WHERE k = p

== huge lock sets; weight 2; up to 1500000; patient; any line
BEGIN; SELECT count(*) FROM (SELECT FROM many WHERE id <= ${n} FOR KEY SHARE) s; SELECT nextval('counter'); COMMIT
BEGIN; SELECT count(*) FROM (SELECT FROM many WHERE id <= ${n} FOR UPDATE SKIP LOCKED) s; UPDATE many SET v = v WHERE id = 1; COMMIT
BEGIN; SELECT count(pg_advisory_xact_lock_shared(g)) FROM generate_series(1, ${n}) g; COMMIT
SELECT count(pg_try_advisory_lock(g)) FROM generate_series(1, ${n}) g
BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM generate_series(1, ${n}) g JOIN many ON id = g; UPDATE many SET v = v WHERE id = 2; COMMIT

== huge transactions; weight 2; up to 500000; patient
CREATE TABLE t (k int, id int, v int, PRIMARY KEY (k, id))
INSERT INTO t SELECT g % ${id}, g, g FROM generate_series(1, ${n}) g
BEGIN ISOLATION LEVEL ${isolation}; SELECT count(*) FROM (SELECT FROM t FOR UPDATE) s; SAVEPOINT s
UPDATE t SET v = v + 1
ROLLBACK TO s
DELETE FROM t WHERE id % 2 = 0
COMMIT
CREATE INDEX ON t (v)
TRUNCATE t

== long pipelines; weight 3; up to 100000; patient
CREATE TABLE t (id int PRIMARY KEY, v int8 CHECK (v >= 0))
INSERT INTO t VALUES $<(${i}, 0), >$(0, 0)
BEGIN; $<UPDATE t SET v = v + 1 WHERE id = 0; >$COMMIT
BEGIN; $<UPDATE t SET v = v + 1 WHERE id = ${i}; >$COMMIT

== many savepoints; weight 3; up to 300000; patient
CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (0, repeat('x', 2000))
BEGIN; $<SAVEPOINT s${i}; >$UPDATE t SET v = v WHERE id = 0
RELEASE s1; SAVEPOINT s; $<SAVEPOINT s; UPDATE t SET v = reverse(v) WHERE id = 0; >$SELECT 1
ROLLBACK TO s; COMMIT

== many cursors; weight 3; up to 2000; patient
BEGIN; $<DECLARE c${i} CURSOR FOR SELECT repeat('x', 1000), * FROM many; FETCH 1 c${i}; >$SELECT 1
UPDATE many SET v = v WHERE id = 3
ROLLBACK
$<DECLARE h${i} CURSOR WITH HOLD FOR SELECT repeat('x', 100000) FROM samples; >$SELECT 1

== huge copies; weight 5; up to 4000000; patient
CREATE TABLE t (id int PRIMARY KEY, v text)
COPY t FROM STDIN \ 0	$<abcde>$
COPY t FROM STDIN (FORMAT csv) \ -1,"$<"",>$
COPY t FROM STDIN \ $<		>$
COPY t FROM STDIN (FORMAT binary) \ PGCOPY$<ÿ>$
COPY t TO STDOUT (FORMAT csv)

== long copies; weight 2; up to 500000; patient
CREATE TABLE t (id int PRIMARY KEY, v text UNIQUE, s serial)
COPY t (id, v) FROM STDIN \ $<${i}	v${i}${newline}>$0	v
COPY t TO STDOUT

== many objects; weight 4; up to 3000; patient; any line
$<CREATE TABLE t${i} (id serial PRIMARY KEY, v text UNIQUE); >$SELECT count(*) FROM information_schema.columns
CREATE TABLE t0 (id int PRIMARY KEY); $<CREATE TABLE t${i} (id int PRIMARY KEY REFERENCES t${previous} ON DELETE CASCADE); >$DELETE FROM t0
CREATE VIEW v0 AS SELECT 1 a; $<CREATE VIEW v${i} AS SELECT x.a FROM v${previous} x, v${previous} y; >$SELECT * FROM v${n}
CREATE TABLE t (id int$<, c${i} int DEFAULT ${i} CHECK (c${i} > 0)>$); INSERT INTO t (id) SELECT id FROM samples; UPDATE t SET id = 1
CREATE TABLE t (id int PRIMARY KEY, v int); $<CREATE INDEX ON t ((v + ${i})); >$INSERT INTO t SELECT id, id FROM samples
CREATE TABLE t (id int); $<ALTER TABLE t ADD c int; ALTER TABLE t DROP c; >$INSERT INTO t VALUES (1)
BEGIN; $<SAVEPOINT s; CREATE SEQUENCE s${i}; >$COMMIT

== huge definitions; weight 4; up to 1000000; patient; any line
CREATE TYPE e AS ENUM ($<'l${i}', >$'l'); SELECT cardinality(enum_range(NULL::e)); SELECT count(*) FROM pg_enum
CREATE TABLE t (id int CHECK (id NOT IN ($<${i}, >$0))); INSERT INTO t VALUES (-1); UPDATE t SET id = id - 1
CREATE TABLE t (id int, v text DEFAULT '$<sixteen letters.>$'); INSERT INTO t VALUES (1)
CREATE TABLE t (id int); COMMENT ON TABLE t IS '$<sixteen letters.>$'
CREATE VIEW v AS VALUES $<(${i}), >$(0); SELECT count(*) FROM v a, v b WHERE false; SELECT length(pg_get_viewdef('v'))
