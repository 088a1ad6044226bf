-- Short statements that ask for much memory or time, in places where it is easily left uncounted.

== memory: arrays of documents; weight 3; up to 5000; patient
CREATE TABLE t (id int PRIMARY KEY, docs jsonb[]); INSERT INTO t SELECT id, ARRAY[to_jsonb(1e131071 - 1)] FROM samples
SELECT cardinality(array_fill(docs[1], ARRAY[${n} % 200 + 1])) FROM t
5 * BEGIN; UPDATE t SET docs = ARRAY['{$<"key${i}": ${i}, >$"last": 0}']::jsonb[] WHERE id = 1; COMMIT
5 * BEGIN; UPDATE t SET docs = ${jsonb[]} WHERE id = 2; COMMIT

== memory: copies of a constant; weight 3; up to 60; patient; any line
SELECT count(*) FROM (SELECT id, to_jsonb(array_fill(NULL::int, ARRAY[2000000])) j FROM samples) s WHERE $<j -> id IS NULL OR >$false
UPDATE many SET v = v WHERE id = 4 AND to_jsonb(array_fill(NULL::int, ARRAY[2000000])) IN ($<to_jsonb(v), >$NULL)
SELECT count(*) FROM samples WHERE num_nulls($<repeat('x', 16000000 - id), >$id) > 0
SELECT count(*) FROM generate_series(16000000, 16000000) n WHERE $<repeat('x', n) > CASE WHEN >$true$< THEN 'a' END>$

== memory: batches of wide rows; weight 2; up to 3000; patient
CREATE TABLE t (id int PRIMARY KEY, n int, body text)
INSERT INTO t SELECT g, 1, repeat('x', 100000) FROM generate_series(1, ${n}) g
CREATE INDEX ON t (n)
SELECT sum(length(body)) FROM t WHERE n = 1
SELECT count(*) FROM (SELECT DISTINCT body FROM t, generate_series(1, 10000) g) s
ALTER TABLE t ADD more text DEFAULT repeat('y', 100000) || random()

== memory: readers of a wide row; weight 2; up to 16000000; patient
CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, repeat('x', ${n}))
5 * SELECT id FROM t WHERE id = 1
BEGIN; SELECT id FROM t WHERE id = 1 FOR SHARE; COMMIT
SELECT count(*) FROM generate_series(1, 100) g, LATERAL (SELECT body FROM t WHERE id = sign(g) OFFSET 0) s

== memory: huge texts of rows; weight 3; up to 100; patient; any line
SELECT $<a, >$1 FROM (SELECT array_fill(1e-16383, ARRAY[4000]) a OFFSET 0) s
CREATE TABLE t (id int PRIMARY KEY, a numeric[]); INSERT INTO t VALUES (1, array_fill(1e-16383, ARRAY[60000])); UPDATE t SET id = id WHERE id = 1 RETURNING $<a, >$id
CREATE TABLE t (id int CHECK (id > 0), a numeric[]); INSERT INTO t VALUES (0, array_fill(1e-16383, ARRAY[2000 * ${n}]))
SELECT count(*) FROM ROWS FROM ($<generate_series(1e131000, 1e131000 + 5000), >$generate_series(1, 1))

== memory: uncounted lists; weight 3; up to 1000; patient; any line
CREATE TABLE t (a text, b int, PRIMARY KEY (a, b)); SELECT * FROM t WHERE a = repeat('x', 4000000) AND b IN ($<${i}, >$0)
SELECT count(*) FROM many WHERE (WITH w AS (SELECT id + i x FROM generate_series(1, ${n}) i) SELECT min(x) + (SELECT max(x) FROM w) FROM w) > 0
SET client_min_messages = error; SELECT count(pg_advisory_unlock(g)) FROM generate_series(1, 40000 * ${n}) g
SELECT count(*) FROM many WHERE v <> ALL (ARRAY(SELECT generate_series(1, 700 * ${n})))
SELECT cardinality(string_to_array(repeat('x', 16000 * ${n} - id), NULL)) FROM samples

== memory: large plans of short statements; weight 3; up to 17; patient
10 * SELECT $<(>$(id > ${id})$< BETWEEN false AND true)>$ FROM samples

== memory: large views; weight 3; up to 80000; patient
CREATE VIEW v AS SELECT id, ARRAY[$<id, >$0] a FROM samples
3 * SELECT id FROM v WHERE id = ${id}
3 * SELECT count(*) FROM pg_views

== memory: long grants; weight 2; up to 300; patient
CREATE TABLE t (id int$<, c${i} int>$)
GRANT SELECT (id$<, c${i}>$) ON t$<, t>$ TO public$<, public>$
