//! Statements that have a counting function in each position of each construct.
//!
//! In a pattern, `$int` and its like stand for an expression of that type, `$tag` for a number that
//! tells one call from the others, and `$atom` for a column or a constant.
//!
//! The count must not depend on the plan. So there is no `AND` at the top of a `WHERE`, whose parts
//! PostgreSQL reorders, and no null or boolean constant, around which it folds calls away.

use crate::dice::Dice;

/// How many constructs may be nested in one another.
const MAX_DEPTH: u32 = 2;

struct Grammar {
    hole: &'static str,
    /// The patterns with no hole but `$tag` and `$atom`.
    leaves: &'static [&'static str],
    constructs: &'static [&'static str],
}

const GRAMMARS: &[Grammar] = &[
    Grammar {
        hole: "$int",
        leaves: &[
            "tick($tag, $atom)",
            "tick($tag, $atom)",
            "(SELECT tick($tag, $atom + 0 * id))",
            "($atom + 0 * nextval('counter'))::int",
            "$atom",
        ],
        constructs: &[
            "($int {+|-|*} $int)",
            "tick($tag, $int)",
            "{COALESCE|GREATEST|LEAST|NULLIF}($int, $int)",
            "CASE $int WHEN $int THEN $int WHEN $int THEN $int ELSE $int END",
            "CASE $int WHEN 7.5 THEN $int WHEN 1 THEN $int WHEN 2::float8 THEN $int END",
            "CASE WHEN $bool THEN $int ELSE $int END",
            "($pair).{x|y}",
            "(tick_outputs($tag, $int, $int)).{x|y}",
            "($array)[$int]",
            "cardinality($array)",
            "($json ->> 'x')::int",
            "($int)::{small|numeric(8,1)|text|varchar(9)}::int",
            "second_of($int{|, $int|, other => $int})",
            "last_of({$int, $int|VARIADIC $array})",
            "(SELECT {max|sum|count}($int + kind)::int FROM kinds WHERE kind < id)",
            "(SELECT $int FROM kinds WHERE kind = id % 2)",
            "length(concat($int, $pair))",
        ],
    },
    Grammar {
        hole: "$bool",
        leaves: &[
            "tick($tag, $atom > 1)",
            "(tick_pair($tag, $atom, $atom) IS {|NOT} NULL)",
        ],
        constructs: &[
            "($int {=|<>|<|>=} $int)",
            "($int IS {|NOT} NULL)",
            "($pair IS {|NOT} NULL)",
            "(tick_outputs($tag, $int, $int) IS {|NOT} NULL)",
            "((SELECT tick_pair($tag, id, $int)) IS {|NOT} NULL)",
            "(ROW($call, $call) IS {|NOT} NULL)",
            "($call {|NOT} BETWEEN {|SYMMETRIC} $call AND $call)",
            "($call {|NOT} IN ($int, $int{|, 2|, 1, 2}))",
            "(($call, $call) {|NOT} IN (($int, $int), ($int, $int)))",
            "(($call, $call) {=|<>} ($int, $int))",
            "(($int, $int) {<|<=|>|>=} ($int, $int))",
            "(($int, $int, $int) {<|<=|>|>=} ($int, $int, $int))",
            "((a, b) {=|<>|<|>=} (SELECT tick($tag, id), $int))",
            "($int IS {|NOT} DISTINCT FROM $int)",
            "(($call, $call) IS {|NOT} DISTINCT FROM ($int, $int))",
            "($pair IS {|NOT} DISTINCT FROM {NULL|tick_pair($tag, $int, $int)})",
            "(tick_pair($tag, $int, $int) {=|<} tick_pair($tag, $int, $int))",
            "($int {=|<} {ANY|ALL} ($array))",
            "($call {|NOT} IN (SELECT kind FROM kinds))",
            "($call {<|<>|>=} {ANY|ALL} (SELECT kind FROM kinds ORDER BY kind))",
            "(($call, $call) {=|<} ANY (SELECT kind, a FROM kinds ORDER BY kind))",
            "(pg_typeof($call::small)::text = 'small')",
            "EXISTS (SELECT FROM kinds WHERE kind = id % 2 AND tick($tag, $bool))",
            "(tick($tag, $bool) {AND|OR} $bool)",
            "(NOT $bool)",
            "(to_tsvector('english', concat_ws(' fees ', $int, $int)) @@ to_tsquery('english', $call::text || ' {&|<->} fee'))",
            "($bool IS {|NOT} {TRUE|FALSE|UNKNOWN})",
            "($call::text {LIKE|SIMILAR TO|~} $call::text)",
        ],
    },
    Grammar {
        hole: "$call",
        leaves: &["tick($tag, $atom)"],
        constructs: &["tick($tag, $int)"],
    },
    Grammar {
        hole: "$pair",
        leaves: &["tick_pair($tag, $atom, $atom)"],
        constructs: &[
            "tick_pair($tag, $int, $int)",
            "tick($tag, ROW($int, $int)::pair)",
            "tick($tag, ROW((tick_pair($tag, $int, $int)).*)::pair)",
            "($pair)::{any_pair|text}::pair",
            "COALESCE($pair, $pair)",
            "CASE WHEN $bool THEN $pair END",
            "(ARRAY[$pair, $pair])[$int]",
            "jsonb_populate_record({NULL::pair|$pair|$pair::any_pair}, $json)::pair",
        ],
    },
    Grammar {
        hole: "$array",
        leaves: &["tick($tag, ARRAY[$atom, $atom])"],
        constructs: &[
            "ARRAY[$call, $int]",
            "(($array)[$call:$call])",
            "($array || $int)",
            "($array)::small[]::int[]",
            "ARRAY(SELECT $int FROM kinds WHERE kind < id ORDER BY kind)",
        ],
    },
    Grammar {
        hole: "$json",
        leaves: &["tick($tag, jsonb_build_object('x', $atom))"],
        constructs: &[
            "to_jsonb($pair)",
            "jsonb_build_object('y', $int)",
            "($json || $json)",
            "jsonb_path_query_first($json, '$ ? (@.x > $.y || exists(@.x))', silent => $bool)",
        ],
    },
];

/// Each gives its expressions the columns `id`, `a` and `b`, or variables of those names.
const STATEMENTS: &[&str] = &[
    "SELECT $int, $bool, $pair FROM t",
    "SELECT $bool, $array, $json FROM t",
    "SELECT ($pair).* FROM t",
    "SELECT id FROM t WHERE COALESCE($bool, false)",
    "SELECT id FROM t WHERE $pair IS {|NOT} NULL",
    "SELECT id FROM t WHERE ($call, $int) {<|>=} ($int, $int)",
    "SELECT id FROM t WHERE (a, b) {=|<} (SELECT tick($tag, id), $int)",
    "SELECT id FROM t WHERE {id|a} {=|<} $call",
    "SELECT $int AS n FROM t ORDER BY {n|1|$call}",
    "SELECT $call AS n FROM t ORDER BY n, id {LIMIT 2|FOR UPDATE|OFFSET 1}",
    "SELECT $int, $pair FROM t ORDER BY id {LIMIT 2|FOR UPDATE|OFFSET 1}",
    "SELECT (SELECT tick($tag, id + $int)) AS n FROM t ORDER BY n {|FOR UPDATE}",
    "SELECT DISTINCT $int, $bool FROM t ORDER BY 2",
    "SELECT DISTINCT ON (1) $call, id FROM t ORDER BY 1, 2",
    "SELECT $call AS n, count(*) FROM t GROUP BY {n|1|ROLLUP (n)|CUBE (n, a)} ORDER BY n",
    "SELECT {sum|count|min}($int) FILTER (WHERE $bool), array_agg($int ORDER BY $call, id) FROM t",
    "SELECT count(DISTINCT $int), latest($int ORDER BY id) FROM t GROUP BY a",
    "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY $int) FROM t",
    "SELECT percentile_{disc|cont}(tick($tag, 0.5)) WITHIN GROUP (ORDER BY $int) FROM t {|GROUP BY b}",
    "SELECT id, {lag|lead}($call, {1|tick($tag, 2)}, $call) OVER (ORDER BY id) FROM t",
    "SELECT id, {first_value|last_value|sum|count}($call) OVER (ORDER BY id {|ROWS 1 PRECEDING|ROWS 1 PRECEDING EXCLUDE CURRENT ROW}) FROM t",
    "SELECT id, ntile(tick($tag, 2)) OVER (PARTITION BY b ORDER BY id) FROM t",
    "SELECT id FROM t GROUP BY id HAVING COALESCE(tick($tag, count(*) > 0 AND $bool), false)",
    "SELECT id, rank() OVER (PARTITION BY $call ORDER BY $call) FROM t",
    "SELECT id, count(*) OVER (ORDER BY $call RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM t",
    "SELECT id, count(*) OVER (ORDER BY id {ROWS|RANGE|GROUPS} tick($tag, 1) PRECEDING) FROM t",
    "SELECT $int FROM t ORDER BY id LIMIT tick($tag, 2) OFFSET tick($tag, 1)",
    "SELECT n, n + 1, n IS NULL FROM (SELECT $call AS n FROM t) s WHERE n {>|<>} 1",
    "SELECT (p).*, p IS NULL FROM (SELECT $pair AS p FROM t) s",
    "SELECT n, kind FROM (SELECT $call AS n FROM t) s {|LEFT|FULL} JOIN kinds ON kind = n",
    "SELECT * FROM (SELECT $call AS kind FROM t) s {|LEFT|FULL} JOIN kinds USING (kind)",
    "SELECT n FROM (SELECT $call AS n FROM t) s WHERE n IN (SELECT kind FROM kinds)",
    "SELECT (SELECT n + n) FROM (SELECT $call AS n FROM t) s",
    "SELECT id, n, n * 2 FROM t, LATERAL (SELECT tick($tag, id + $int) AS n) s",
    "SELECT id, x, y FROM t, tick_pair($tag, id, $int)",
    "SELECT id, x, y FROM t, jsonb_populate_record(NULL::pair, tick($tag, to_jsonb(ROW(id, $int)::pair)))",
    "SELECT id, generate_series(0, $int % 3) FROM t",
    "WITH w AS {|MATERIALIZED|NOT MATERIALIZED} (SELECT $call AS n FROM t) SELECT * FROM w, w AS again",
    "SELECT $int FROM t {UNION|UNION ALL|EXCEPT|INTERSECT} SELECT $call FROM t",
    "CREATE VIEW v AS SELECT $call AS n, $bool AS q FROM t; SELECT n, n, q FROM v WHERE n <> 2",
    "CREATE TABLE made AS SELECT $int AS n, $bool AS q FROM t; TABLE made",
    "INSERT INTO target (id, a, p, list, d) SELECT id + 10, $int, $pair, $array, $int FROM t",
    "INSERT INTO target (id, a, b) SELECT id + 10, ($pair).* FROM t",
    "INSERT INTO {parted|shown} SELECT id + 10, $int, $int FROM t RETURNING $bool",
    "UPDATE {target|shown|parted} SET a = $int, b = $int RETURNING $int",
    "UPDATE {target|shown|parted} SET (a, b) = (SELECT tick($tag, id), $int) WHERE {true|id = 2}",
    "UPDATE {target|shown|parted} SET (b, a) = ROW({$int, $int|($pair).*})",
    "UPDATE target SET list[tick($tag, 1)] = $int, list[tick($tag, 2)] = $int, doc[tick($tag, 'k'::text)] = $json",
    "UPDATE target SET p = $pair, d = $int, id = tick($tag, id + 10)",
    "UPDATE {target|shown|parted} SET b = 0 WHERE COALESCE($bool, false)",
    "DELETE FROM {target|shown|parted} WHERE COALESCE($bool, false) RETURNING $pair IS NULL",
    "INSERT INTO target (id, a) SELECT id * 2, $int FROM t ON CONFLICT (id) DO UPDATE \
     SET (a, b) = (SELECT tick($tag, id), $int FROM t WHERE id = excluded.id) \
     WHERE tick_pair($tag, excluded.id, excluded.a) IS NOT NULL",
    "MERGE INTO target USING (SELECT id * 2 AS k, $call AS n FROM t) s ON target.id = k \
     WHEN MATCHED AND COALESCE($bool, false) THEN UPDATE SET (a, b) = (SELECT tick($tag, n), $int) \
     WHEN NOT MATCHED AND tick_pair($tag, k, n) IS NOT NULL THEN INSERT (id, a) VALUES (k, tick($tag, n))",
    "CREATE TABLE made (id int, a int, b int, q bool DEFAULT (tick_pair($tag, 1, 2) IS {|NOT} NULL), \
     CHECK (tick_pair($tag, a, b) IS NOT NULL OR CASE tick($tag, a) WHEN 7 THEN false WHEN 8 THEN false END)); \
     INSERT INTO made SELECT * FROM t RETURNING *",
    "DO $$ DECLARE id int = 2; a int = 1; b int = 3; c int; e int; p pair; list int[]; BEGIN \
     p = $pair; list[tick($tag, 2)] = $int; p.x = $int; \
     IF ($bool) THEN PERFORM $int; ELSIF ($pair) IS NULL THEN PERFORM $int; END IF; \
     CASE COALESCE($int, 0) WHEN 1, 2 THEN PERFORM $int; WHEN ($int) THEN NULL; ELSE NULL; END CASE; \
     FOR i IN tick($tag, 1)..tick($tag, 2) LOOP ASSERT tick($tag, true); END LOOP; \
     FOREACH c IN ARRAY COALESCE($array, ARRAY[1]) LOOP NULL; END LOOP; \
     SELECT $int, $int INTO c, e; EXECUTE 'SELECT $1, $1' USING $int; \
     INSERT INTO target (id, a, b, p, list) VALUES (9, c, e, p, list); END $$",
    "DO $$ DECLARE r record; passes int = 0; BEGIN PERFORM set_turn(0); \
     FOR r IN SELECT $int, {calls_so_far()|turn_plus()} AS seen FROM (SELECT * FROM t, generate_series(1, 18) g ORDER BY id, g OFFSET 0) t LOOP \
     passes = passes + 1; PERFORM tick(-1, set_turn(passes)); INSERT INTO parted VALUES (passes, 0, r.seen); \
     EXIT WHEN passes = {1|10|11|61|99}; END LOOP; END $$",
    "DO $$ DECLARE c CURSOR FOR SELECT $bool, calls_so_far() AS seen FROM t ORDER BY id; BEGIN \
     FOR r IN c LOOP INSERT INTO parted VALUES (0, 0, tick(-1, r.seen)); EXIT WHEN r.seen = {5}; END LOOP; END $$",
    "SELECT set_turn(0); SELECT id, turn_plus({|$int}), {set_turn(id)|set_config('app.turn', id::text, true)}, \
     {turn_plus()|turn_plus($int)|(SELECT turn_plus(kind) FROM kinds WHERE kind = id % 2)} \
     FROM (SELECT * FROM t ORDER BY id OFFSET 0) t {|WHERE id = turn_plus(1)|WHERE turn_plus(a) > 1}",
];

/// A statement, and the queries that show what it has called and written.
pub fn draw(dice: &mut Dice) -> String {
    let mut writer = Writer { dice, tags: 0 };
    format!(
        "SELECT setval('counter', 1); {}; \
         SELECT 'tag ' || tag, count(*) FROM calls GROUP BY tag; SELECT 'counter', nextval('counter'); \
         TABLE target; TABLE parted",
        writer.fill(STATEMENTS, 0)
    )
}

struct Writer<'d> {
    dice: &'d mut Dice,
    /// How many calls have been given a tag.
    tags: usize,
}

impl Writer<'_> {
    /// One of `patterns`, which stands inside `depth` others, with its holes filled.
    fn fill(&mut self, patterns: &[&str], depth: u32) -> String {
        let pattern = self.dice.fill(patterns);
        let (mut filled, mut rest) = (String::new(), &*pattern);
        while let Some(start) = rest.find('$') {
            let name = rest[start + 1..].find(|it: char| !it.is_ascii_lowercase());
            let end = name.map_or(rest.len(), |length| start + 1 + length);
            filled += &rest[..start];
            filled += &self.value_for(&rest[start..end], depth);
            rest = &rest[end..];
        }
        filled + rest
    }

    fn value_for(&mut self, hole: &str, depth: u32) -> String {
        match (hole, GRAMMARS.iter().find(|it| it.hole == hole)) {
            ("$tag", _) => {
                self.tags += 1;
                self.tags.to_string()
            }
            ("$atom", _) => self.dice.fill(&["id", "a", "b", "a", "b"]),
            (_, Some(grammar)) if depth >= MAX_DEPTH || self.dice.one_in(3) => {
                self.fill(grammar.leaves, depth + 1)
            }
            (_, Some(grammar)) => self.fill(grammar.constructs, depth + 1),
            // It is SQL's own dollar sign.
            (_, None) => hole.to_owned(),
        }
    }
}
