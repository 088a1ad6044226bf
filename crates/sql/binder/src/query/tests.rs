//! What the scripts in `tests/sql` cannot show: descriptions, the shape of trees, and bounds.

use types::SqlState;
use types::Type::{BigInt, Integer, Numeric, Text};

use super::rewrite::each_operator;
use crate::Work;
use crate::algebra::Relation;
use crate::example::bound;

fn count(text: &str, test: fn(&Relation) -> bool) -> usize {
    let Work::Select(mut relation) = bound(text).unwrap().work else {
        unreachable!()
    };
    let mut found = 0;
    each_operator(&mut relation, &mut |it| found += usize::from(test(it)));
    found
}

#[test]
fn a_column_is_traced_to_its_table_through_subqueries_but_not_through_computation() {
    let numbers = |text| {
        let columns = bound(text).unwrap().description.columns.unwrap();
        let numbers = columns.iter().map(|it| it.origin.map_or(0, |it| it.1));
        numbers.collect::<Vec<_>>()
    };
    assert_eq!(
        numbers("SELECT pages, id + 0, b.* FROM books b"),
        [3, 0, 1, 2, 3]
    );
    assert_eq!(
        numbers("WITH w AS (SELECT title t FROM books) SELECT * FROM (TABLE w) s"),
        [2]
    );
    assert_eq!(
        numbers("SELECT id FROM books a JOIN books b USING (id)"),
        [1]
    );
    assert_eq!(
        numbers("SELECT id FROM books a FULL JOIN books b USING (id)"),
        [0]
    );
    assert_eq!(
        numbers("SELECT id FROM books UNION SELECT id FROM books"),
        [0]
    );
}

#[test]
fn parameters_take_their_types_from_inside_any_part_of_a_query() {
    let cases: [(&str, &[types::Type]); 6] = [
        ("SELECT $1 UNION SELECT fine FROM loans", &[Numeric]),
        ("VALUES ($1, $2), (1, $3)", &[Integer, Text, Text]),
        (
            "SELECT $1 IN (SELECT id FROM books WHERE title = $2)",
            &[BigInt, Text],
        ),
        (
            "SELECT * FROM (SELECT $1) s, generate_series(1, $2)",
            &[Text, Integer],
        ),
        (
            "SELECT lag(id, $1, $2) OVER (ROWS $3 PRECEDING) FROM books",
            &[Integer, BigInt, BigInt],
        ),
        (
            "SELECT sum(id) OVER (ORDER BY pages RANGE $1 PRECEDING) FROM books",
            &[Integer],
        ),
    ];
    for (text, expected) in cases {
        assert_eq!(
            bound(text).unwrap().description.parameters,
            expected,
            "{text}"
        );
    }
}

#[test]
fn a_slot_is_numbered_after_every_parameter_even_a_later_one() {
    let statement = bound("SELECT (SELECT id), $1, $2 FROM books").unwrap();
    assert!(statement.nested.subqueries[0].slots[0] >= 2);
}

#[test]
fn a_with_query_is_run_in_place_unless_it_is_shared_or_has_effects() {
    let reads = |text| count(text, |it| matches!(it, Relation::CommonTable { .. }));
    assert_eq!(reads("WITH a AS (TABLE books), b AS (TABLE a) TABLE b"), 0);
    assert_eq!(
        reads("WITH w AS NOT MATERIALIZED (TABLE books) SELECT FROM w a, w b"),
        0
    );
    assert_eq!(reads("WITH w AS (TABLE books) SELECT FROM w a, w b"), 2);
    assert_eq!(reads("WITH w AS MATERIALIZED (TABLE books) TABLE w"), 1);
    assert_eq!(reads("WITH w AS (SELECT (SELECT random())) TABLE w"), 1);
    assert_eq!(reads("WITH w AS (SELECT FROM books FOR UPDATE) TABLE w"), 1);
}

#[test]
fn grouping_sets_read_their_table_once() {
    let text = "SELECT count(*) FROM books GROUP BY CUBE (id, title, pages)";
    assert_eq!(count(text, |it| matches!(it, Relation::Scan(_))), 1);
}

#[test]
fn no_list_makes_a_tree_without_bound() {
    let list = |count, item: &dyn Fn(usize) -> String| (1..count).map(item).collect::<String>();
    let texts = [
        format!(
            "SELECT FROM books{}",
            list(50_000, &|n| format!(", books t{n}"))
        ),
        format!(
            "SELECT FROM books{}",
            list(1_500, &|n| format!(", books t{n}"))
        ),
        format!(
            "SELECT 1{}",
            list(1_000, &|n| format!(", rank() OVER (ORDER BY {n})"))
        ),
        format!(
            "SELECT 1 IN (0{})",
            list(50_000, &|n| format!(", sum({n})"))
        ),
        format!(
            "WITH w0 AS (SELECT){} TABLE w799",
            list(800, &|n| format!(", w{n} AS (TABLE w{})", n - 1))
        ),
        format!(
            "WITH RECURSIVE {} w500 AS (SELECT) TABLE w1",
            list(500, &|n| format!("w{n} AS (TABLE w{}),", n + 1))
        ),
        format!(
            "WITH w0 AS (SELECT){} TABLE w59",
            list(60, &|n| format!(
                ", w{n} AS NOT MATERIALIZED (SELECT FROM w{0} a, w{0} b)",
                n - 1
            ))
        ),
    ];
    for text in texts {
        let state = bound(&text).err().map(|error| error.state);
        assert_eq!(state, Some(SqlState::STATEMENT_TOO_COMPLEX), "{text:.60}");
    }
}

#[test]
fn keys_count_against_the_width_of_a_row() {
    let keys: String = (1..5_000).map(|n| format!(", id + {n}")).collect();
    let texts = [
        format!("SELECT FROM books ORDER BY id{keys}"),
        format!("SELECT FROM books GROUP BY ROLLUP (id{keys})"),
        format!("SELECT rank() OVER (PARTITION BY id{keys}) FROM books"),
    ];
    for text in texts {
        let state = bound(&text).err().map(|error| error.state);
        assert_eq!(state, Some(SqlState::TOO_MANY_COLUMNS), "{text:.60}");
    }
}
