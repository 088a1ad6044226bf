-- Boundary values for every function, operator and cast, at each place that evaluates them.

== constants and parameters; weight 3000
40 * SELECT ${call}

== in another time zone; weight 200
SELECT set_config('TimeZone', ${units}, false), set_config('IntervalStyle', 'iso_8601', false)
30 * SELECT ${call}

== at the shards; weight 1500
10 * SELECT ${@call} FROM samples WHERE id = ${id}
10 * SELECT ${@call} FROM samples
10 * SELECT count(*) FROM samples WHERE ${@call} IS NOT NULL
3 * SELECT count(${@call}) FROM samples GROUP BY ${@T}
3 * SELECT id FROM samples ORDER BY ${@call} DESC LIMIT 3
2 * SELECT DISTINCT ${@call} FROM samples

== aggregates; weight 400
10 * SELECT ${@aggregate} FROM samples
5 * SELECT ${@aggregate} FILTER (WHERE ${@bool}) FROM samples GROUP BY ROLLUP (${@T})
5 * SELECT ${aggregate} FROM generate_series(1, 3)
5 * SELECT ${@aggregate} OVER (ORDER BY id ROWS BETWEEN ${int8} PRECEDING AND ${int8} FOLLOWING) FROM samples

== sets; weight 200
10 * SELECT * FROM ${set} WITH ORDINALITY LIMIT 1000
10 * SELECT ${@set} FROM samples LIMIT 1000

== clauses; weight 200
3 * SELECT id FROM samples ORDER BY id LIMIT ${int8} OFFSET ${int8}
3 * SELECT id FROM samples ORDER BY ${@T} OFFSET ${int8} FETCH FIRST (${int8}) ROWS WITH TIES
3 * SELECT lag(${@T}, ${@int4}) OVER w, lead(id, ${@int4}, 0) OVER w FROM samples WINDOW w AS (ORDER BY id)
3 * SELECT ntile(${int4}) OVER w, nth_value(${@T}, ${@int4}) OVER w FROM samples WINDOW w AS (ORDER BY id)
2 * SELECT count(*) OVER (ORDER BY ${@int8} RANGE BETWEEN ${int8} PRECEDING AND ${int8} FOLLOWING) FROM samples
2 * SELECT count(*) OVER (ORDER BY ${@timestamptz} DESC RANGE ${interval} PRECEDING) FROM samples
2 * SELECT count(*) OVER (ORDER BY ${@float8} RANGE BETWEEN CURRENT ROW AND ${float8} FOLLOWING) FROM samples
2 * SELECT count(*) OVER (ORDER BY ${@T} GROUPS BETWEEN ${int8} FOLLOWING AND ${int8} FOLLOWING EXCLUDE TIES) FROM samples
3 * SELECT count(*) FROM samples a FULL JOIN samples b USING (${column})
3 * SELECT ${@T} FROM samples INTERSECT ALL SELECT ${@call} FROM samples
3 * SELECT id FROM samples WHERE id > ${numeric} AND id <= ${float8} OR id = ANY (${int8[]})
3 * EXPLAIN (ANALYZE, FORMAT JSON) SELECT ${@call} FROM samples WHERE ${@bool}

== garbled text; weight 200
20 * misspell SELECT ${@call}, (SELECT max(b.id) FROM samples b WHERE b.id < a.id) FROM samples a WHERE ${@bool} ORDER BY 1 LIMIT 2
5 * misspell WITH w (a) AS (VALUES (${T})) SELECT a, rank() OVER (ORDER BY a) FROM w GROUP BY CUBE (a) UNION SELECT NULL, 1

== garbled messages; weight 20
garble SELECT ${call}; SELECT ${call}

== updates; weight 250
CREATE TABLE t (LIKE samples INCLUDING ALL); INSERT INTO t SELECT * FROM samples
15 * UPDATE t SET ${column} = ${@call} WHERE id = ${id}
15 * BEGIN; UPDATE t SET ${column} = ${@call} WHERE id = ${id}; UPDATE t SET c_int8 = c_int8 + ${int8} WHERE id = ${id}; COMMIT
5 * UPDATE t SET c_numeric = c_numeric - ${numeric}, c_int4 = c_int4 + ${int4} WHERE id = ${id}
5 * UPDATE t SET c_bool = NOT c_bool WHERE ${@call} IS NULL RETURNING ${@T}
5 * INSERT INTO t (id, ${column}) VALUES (${id}, ${call}) ON CONFLICT (id) DO UPDATE SET ${column} = excluded.${column}
3 * UPDATE t SET c__int4[${int4}] = 1, c__text[${int4}:${int4}] = ${text[]} WHERE id = ${id}
3 * UPDATE t SET c_jsonb[${int4}][${text}] = ${jsonb} WHERE id = ${id}
2 * DELETE FROM t WHERE id = ${id} AND ${@call} IS NULL

== updates in a block; weight 150
CREATE TABLE t (LIKE samples INCLUDING ALL); INSERT INTO t SELECT * FROM samples
BEGIN ISOLATION LEVEL ${isolation}; SAVEPOINT s
25 * ROLLBACK TO s; UPDATE t SET ${column} = ${@call} WHERE id = ${id}
10 * ROLLBACK TO s; DELETE FROM t WHERE ${@call} IS NOT NULL
10 * ROLLBACK TO s; SELECT id FROM t WHERE ${@call} IS NOT NULL FOR UPDATE
COMMIT

== checks, defaults and generated columns; weight 150
CREATE TABLE t (LIKE samples INCLUDING ALL); INSERT INTO t SELECT * FROM samples WHERE id = 1
2 * ALTER TABLE t ADD CHECK (${@call} IS NOT NULL OR id > 0) NOT VALID
ALTER TABLE t ALTER ${column} SET DEFAULT ${call}
ALTER TABLE t ADD g ${type} GENERATED ALWAYS AS (${@call}) STORED
ALTER TABLE t ADD d ${type} DEFAULT ${call}
8 * INSERT INTO t SELECT * FROM samples WHERE id = ${id}
4 * INSERT INTO t (id) VALUES (${int4})
10 * UPDATE t SET ${column} = ${T} WHERE id = 1
ALTER TABLE t ALTER ${column} TYPE text USING CAST(${@call} AS text)
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass

== indexes; weight 100
CREATE TABLE t (LIKE samples INCLUDING ALL); INSERT INTO t SELECT * FROM samples WHERE id < ${id}
2 * CREATE INDEX ON t ((${@call}))
CREATE UNIQUE INDEX ON t (${column}, id) WHERE ${@call} IS NOT NULL
8 * INSERT INTO t SELECT * FROM samples WHERE id = ${id} ON CONFLICT DO NOTHING
10 * UPDATE t SET ${column} = ${@call} WHERE id = ${id}
SELECT pg_get_indexdef(indexrelid), ledgerline.check_index(indexrelid::regclass::text) FROM pg_index WHERE indrelid = 't'::regclass

== keys of each type; weight 100; one type
CREATE TABLE t (k ${type} PRIMARY KEY, v ${type}, UNIQUE (v, k))
15 * INSERT INTO t VALUES (${T}, ${T})
5 * SELECT * FROM t WHERE k > ${T} AND k <= ${T} ORDER BY k DESC
5 * SELECT k FROM t WHERE v IN (${T}, ${T}) AND k >= ${T}
3 * UPDATE t SET k = ${T} WHERE k = ${T}
3 * COPY t FROM STDIN \ ${field}	${field}

== sequences and settings; weight 30
3 * CREATE SEQUENCE s INCREMENT ${integer} MINVALUE -9223372036854775808 MAXVALUE 9223372036854775807 START ${integer} CACHE ${integer} CYCLE
5 * SELECT setval('s', ${int8}, ${bool}), nextval('s'), nextval('s')
3 * ALTER SEQUENCE s RESTART ${integer} INCREMENT ${integer}; SELECT nextval('s') FROM samples
3 * SET lock_timeout = ${integer}; SET extra_float_digits = ${integer}
BEGIN; DECLARE c CURSOR FOR SELECT * FROM samples
3 * MOVE ${integer} c; FETCH RELATIVE ${integer} c

== views and prepared statements; weight 50
CREATE VIEW v AS SELECT ${@call} AS a FROM samples
SELECT pg_get_viewdef('v'), * FROM v
PREPARE p (${type}) AS SELECT $1, ${call}
5 * EXECUTE p (${text})
