-- Statements that are deep or wide, or that run for ever.

== deep expressions; weight 12; up to 200000; any line
SELECT $<(>$1$<)>$
SELECT id$< + 1>$ FROM samples
SELECT $<NOT >$true
SELECT $<abs(>$id$<)>$ FROM samples
SELECT id$<::text::int>$ FROM samples
SELECT $<CASE WHEN id > 0 THEN >$1$< END>$ FROM samples
SELECT $<ARRAY[>$1$<]>$
SELECT $<ROW(>$id$<)>$ FROM samples ORDER BY 1
SELECT c_jsonb$<['a']>$ FROM samples
SELECT $<NULLIF(>$id$<, 0)>$ FROM samples
SELECT $<(>$c_bool$< BETWEEN SYMMETRIC false AND true)>$ FROM samples
SELECT $<(>$c_bool$< IN (c_bool, NOT c_bool))>$ FROM samples
SELECT $<CASE >$id$< WHEN 1 THEN 1 WHEN 2 THEN 2 END>$ FROM samples
SELECT 1 $</* >$$< */>$
SELECT id FROM samples WHERE $<(id = ${i} OR c_int4 > ${i} AND >$true$<)>$

== deep queries; weight 12; up to 5000; any line
SELECT $<(SELECT >$id$<)>$ FROM samples
SELECT * FROM $<(SELECT * FROM >$samples$<) s>$
SELECT a FROM $<(SELECT a + a AS a FROM >$(SELECT id::float8 AS a FROM samples) s$<) s>$ WHERE a > 0
SELECT a FROM $<(SELECT ROW(a, a) AS a FROM >$(SELECT id AS a FROM samples) s$<) s>$
SELECT 1$< UNION SELECT ${i}>$
SELECT id FROM samples$< EXCEPT ALL SELECT ${i}>$
SELECT count(*) FROM samples$< JOIN samples s${i} USING (id)>$
SELECT count(*) FROM samples s$<, samples s${i}>$
SELECT count(*) FROM samples$< NATURAL FULL JOIN samples s${i}>$
SELECT id FROM samples WHERE $<EXISTS (SELECT FROM samples WHERE >$random() < 0$<)>$
WITH w0 AS (SELECT 1 a)$<, w${i} AS NOT MATERIALIZED (SELECT x.a FROM w${previous} x, w${previous} y)>$ SELECT * FROM w${n}
$<WITH w AS (>$SELECT 1$<) SELECT * FROM w>$
SELECT count(*) FROM samples GROUP BY $<CUBE (id, c_int4, c_int2), >$id
EXPLAIN SELECT id FROM samples WHERE $<id IN (SELECT id FROM samples WHERE >$true$<)>$

== wide statements; weight 25; up to 1000000; any line
SELECT $<${i}, >$1
SELECT $<*, >$1 FROM samples
SELECT id FROM samples WHERE id IN ($<${i}, >$0)
SELECT count(*) FROM many WHERE v NOT IN ($<${i}, >$0)
SELECT count(*) FROM many WHERE (id, v) IN ($<(${i}, ${i}), >$(0, 0))
SELECT id FROM samples WHERE id = 0$< OR id = ${i}>$
SELECT id FROM samples WHERE id > 0$< AND id <> ${i}>$
SELECT id FROM samples WHERE true$< AND (id = ${i} OR id > ${i})>$
SELECT id FROM samples WHERE id IN ($<${i}, >$0) AND id IN ($<-${i}, >$1)
SELECT count(*) FROM (VALUES $<(${i}, 'a'), >$(0, 'b')) v
SELECT CASE id$< WHEN ${i} THEN ${i}>$ END FROM samples
SELECT COALESCE($<c_text, >$'a'), concat($<c_text, >$'a') FROM samples
SELECT cardinality(ARRAY[$<id, >$0]) FROM samples
SELECT $<sum(id + ${i}), >$1 FROM samples
SELECT $<sum(id) OVER (ORDER BY id + ${i}), >$1 FROM samples
SELECT id FROM samples ORDER BY $<id + ${i}, >$id
SELECT count(*) FROM samples GROUP BY $<id + ${i}, >$id
SELECT ($<id, >$1) < ($<id, >$2) FROM samples
SELECT $<(SELECT ${i}), >$1
SELECT $<${int4}, >$1
SELECT $${n}::int
SELECT 1 AS "$<a>$", $<1>$
WITH w AS (SELECT 1)$<, w${i} AS (SELECT 1)>$ SELECT 1
$<SELECT ${i}; >$SELECT 1
$<SET hostile.v${i} = 'a'; >$SHOW ALL
$<PREPARE p${i} AS SELECT ${i}; >$SELECT 1
SELECT set_config('search_path', '$<s${i},>$hostile', true); SELECT count(*) FROM samples, pg_class WHERE pg_table_is_visible(oid)

== endless work; weight 6; up to 4000000; any line
SELECT count(*) FROM generate_series(1, 9223372036854775807)
SELECT generate_series(1, 9223372036854775807)
SELECT repeat('x', ${n}) FROM many
COPY (SELECT repeat('x', ${n}) FROM many) TO STDOUT
WITH RECURSIVE r (a) AS (SELECT 1 UNION ALL SELECT a FROM r) SELECT count(*) FROM r
WITH RECURSIVE r (a) AS (SELECT 'x' UNION SELECT a || a FROM r) SELECT count(*) FROM r
WITH RECURSIVE r (a, n) AS (SELECT ROW(1), 1 UNION ALL SELECT ROW(a), n + 1 FROM r WHERE n < ${n}) SELECT a FROM r WHERE n = ${n}
WITH RECURSIVE r (a) AS (SELECT '1'::jsonb UNION ALL SELECT jsonb_build_array(a) FROM r) SELECT max(length(a::text)) FROM r
SELECT count(*) FROM many a, many b WHERE a.v + b.v < 0
SELECT count(*) FROM many a JOIN many b ON a.v % 2 = b.v % 2
SELECT count(DISTINCT repeat('x', ${n}) || id) FROM many
SELECT count(*) FROM many GROUP BY repeat('x', ${n}) || id
SELECT id FROM many ORDER BY repeat('x', ${n} / 1000) || id OFFSET 99999
SELECT md5(g::text) FROM generate_series(1, ${n}) g ORDER BY 1 OFFSET ${n}
SELECT count(*) FROM (SELECT DISTINCT g FROM generate_series(1, ${n}) g) s
SELECT length(string_agg(repeat('x', ${n}), '')), length(jsonb_agg(id)::text) FROM many
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY random()), cardinality(array_agg(g ORDER BY -g)) FROM generate_series(1, ${n}) g
SELECT max(s) FROM (SELECT min(v) OVER (ORDER BY id ROWS BETWEEN ${n} PRECEDING AND ${n} FOLLOWING EXCLUDE CURRENT ROW) s FROM many) w
SELECT (SELECT count(*) FROM many b WHERE b.v > a.v) FROM many a
SELECT sum(id * 1e70000), stddev(id * 1e60000) FROM many
SELECT count(*) FROM many WHERE ln(id * 1e70000) > 0
SELECT count(*) FROM many WHERE id = ANY (ARRAY(SELECT generate_series(1, ${n})))
SELECT count(*) FROM pg_attribute a, pg_proc b, information_schema.columns c
