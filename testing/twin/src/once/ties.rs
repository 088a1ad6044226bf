//! Statements that choose one receipt for each `ref`, among receipts that tie.
//!
//! Any choice is right, so long as a statement keeps to it. So these only count, and the counts are
//! the same whichever receipts are chosen.

use crate::dice::Dice;

/// Each `ref` has four receipts, and they lie too far apart to be in one batch of rows.
const ROWS: &str = "INSERT INTO receipts SELECT g, g % 400, g % 2, g / 400 % 2 FROM generate_series(0, 1599) g; \
     INSERT INTO marks SELECT id, g FROM receipts, generate_series(1, 2) g";

const TABLES: &[&str] = &[
    "CREATE TABLE receipts (id int {|PRIMARY KEY}, ref int, at int, kind int)",
    "CREATE TABLE receipts (id int, ref int, at int, kind int, PRIMARY KEY (kind, id)) PARTITION BY LIST (kind); \
     CREATE TABLE receipts_0 PARTITION OF receipts FOR VALUES IN (0); \
     CREATE TABLE receipts_1 PARTITION OF receipts FOR VALUES IN (1)",
];

const FUNCTIONS: &str = "
    CREATE FUNCTION first_by_sql(wanted int) RETURNS int STABLE LANGUAGE sql
        AS 'SELECT id FROM receipts WHERE ref = wanted ORDER BY at LIMIT 1';
    CREATE FUNCTION first_by_plpgsql(wanted int) RETURNS int STABLE LANGUAGE plpgsql
        AS 'DECLARE first int; BEGIN SELECT id INTO first FROM receipts WHERE ref = wanted ORDER BY at; RETURN first; END'";

/// Each has the columns `id`, `ref` and `at`.
const SOURCES: &[&str] = &[
    "receipts",
    "receipts",
    "(SELECT id, ref, at FROM receipts JOIN kinds USING (kind)) source",
    "(SELECT id, ref, at FROM receipts {|LEFT} JOIN marks ON receipt = id) source",
    "(SELECT id, ref, at FROM receipts WHERE kind = 0 UNION {|ALL} SELECT id, ref, at FROM receipts WHERE kind = 1) source",
    "(SELECT id, ref, max(at) AS at FROM receipts GROUP BY ref, id) source",
];

/// Each gives the `id` of one receipt that has the outer row's `ref`.
const FIRST: &[&str] = &[
    "SELECT id FROM $source WHERE $same {|ORDER BY at|ORDER BY at DESC|ORDER BY at + 1} LIMIT 1 {|OFFSET 1}",
    "SELECT DISTINCT ON (ref) id FROM $source WHERE $same {|ORDER BY ref, at}",
    "SELECT (array_agg(id {|ORDER BY at}))[1] AS id FROM $source WHERE $same",
    "SELECT (ARRAY(SELECT id FROM $source WHERE $same {|ORDER BY at}))[1] AS id",
    "SELECT (json_agg(id) ->> 0)::int AS id FROM (SELECT id FROM $source WHERE $same {|LIMIT 2}) some_rows",
    "SELECT DISTINCT first_value(id) OVER ({|ORDER BY at}) AS id FROM $source WHERE $same",
    "WITH kept AS MATERIALIZED (SELECT id FROM $source WHERE $same) SELECT id FROM kept LIMIT 1",
    "SELECT id FROM ($firsts) chosen WHERE $same",
    "SELECT first_by_{sql|plpgsql}(r.ref) AS id",
];

/// Each gives the `ref` and the `id` of one receipt for each `ref`.
const FIRSTS: &[&str] = &[
    "SELECT DISTINCT ON (ref) ref, id FROM $source ORDER BY ref, at",
    "SELECT ref, (array_agg(id {|ORDER BY at}))[1] AS id FROM $source GROUP BY ref",
    "SELECT ref, id FROM (SELECT *, row_number() OVER (PARTITION BY ref {|ORDER BY at}) AS n FROM $source) w WHERE n = 1",
];

const STATEMENTS: &[&str] = &[
    "SELECT count(*) FROM (SELECT DISTINCT ref, ($first) FROM receipts r) choices",
    "SELECT count(*) FROM receipts r WHERE id {=|IN|= ANY|NOT IN} ($first)",
    "SELECT count(*) FROM receipts r WHERE EXISTS (SELECT FROM ($first) f WHERE f.id = r.id)",
    "SELECT count(DISTINCT f.id) FROM receipts r, LATERAL ($first) f",
    "SELECT count(*) FROM (SELECT ($first) AS latest FROM receipts r WHERE id < 400) o \
     JOIN receipts p ON p.id = o.latest WHERE p.id - o.latest = 0",
    "SELECT count(DISTINCT f.id) FROM receipts r {|LEFT} JOIN ($firsts) f USING (ref) WHERE r.{id >= 0|ref = 7|at = 1}",
    "SELECT count(DISTINCT f.id) FROM receipts r JOIN (SELECT id, at FROM $source ORDER BY at LIMIT 1) f USING (at) WHERE r.ref = 8",
    "WITH first AS NOT MATERIALIZED (SELECT id FROM $source ORDER BY at LIMIT 1) \
     SELECT count(DISTINCT id) FROM (VALUES ((TABLE first)), ((TABLE first)), ((TABLE first))) readings (id)",
    "CREATE VIEW some_rows AS SELECT id, at FROM $source {|ORDER BY at} LIMIT 50; \
     SELECT count(*) FROM (SELECT id FROM some_rows {EXCEPT|EXCEPT ALL} SELECT id + 0 * at FROM some_rows) rest",
    "CREATE VIEW chosen AS ($firsts); SELECT count(*) FROM (TABLE chosen UNION TABLE chosen) either",
    "DELETE FROM receipts r WHERE id <> ($first); SELECT count(DISTINCT ref) FROM receipts",
    "DELETE FROM receipts r USING ($firsts) f WHERE r.ref = f.ref AND r.id <> f.id; SELECT count(DISTINCT ref) FROM receipts",
    "DELETE FROM receipts WHERE id NOT IN (SELECT id FROM ($firsts) f); SELECT count(DISTINCT ref) FROM receipts",
    "UPDATE receipts r SET (at, ref) = (SELECT id, -id FROM ($first) f); \
     SELECT count(DISTINCT at), count(*) FILTER (WHERE at <> -ref) FROM receipts",
];

/// Makes the table `receipts`, with some indexes and perhaps statistics.
pub fn setup(dice: &mut Dice) -> String {
    let table = dice.fill(TABLES);
    let index = dice.fill(&["CREATE INDEX ON receipts ({ref|ref, at, kind|kind, ref|kind|at})"]);
    let statistics = dice.fill(&["", "ANALYZE receipts, marks, kinds"]);
    format!("{table}; {ROWS}; {index}; {FUNCTIONS}; {statistics}")
}

pub fn draw(dice: &mut Dice) -> String {
    let mut text = dice.fill(STATEMENTS);
    for (hole, patterns) in [("$first)", FIRST), ("$firsts)", FIRSTS)] {
        text = text.replace(hole, &(dice.fill(patterns) + ")"));
    }
    // No key or hash serves a range, so each run then reads every shard, and any may answer first.
    let same = dice.fill(&["ref = r.ref", "ref BETWEEN r.ref AND r.ref"]);
    text.replace("$source", &dice.fill(SOURCES))
        .replace("$same", &same)
}
