//! What a client is told before a statement runs. The expectations are PostgreSQL's answers.

use types::Type::{BigInt, Boolean, Integer, Numeric, Text};
use types::{SqlState, Type};

use crate::example::bound;

fn parameters(text: &str) -> Vec<Type> {
    bound(text).unwrap().description.parameters
}

fn refusal(text: &str) -> SqlState {
    bound(text).err().expect("it was bound").state
}

fn names(text: &str) -> String {
    let columns = bound(text).unwrap().description.columns.unwrap();
    let names: Vec<_> = columns.into_iter().map(|column| column.name).collect();
    names.join(" ")
}

#[test]
fn a_parameter_takes_its_type_from_its_first_use() {
    let cases: [(&str, &[Type]); 8] = [
        ("SELECT $1", &[Text]),
        (
            "SELECT $1::int + $1, $2 + 1.5, NOT $3",
            &[Integer, Numeric, Boolean],
        ),
        (
            "SELECT coalesce($1, pages), $2 = $3 FROM books",
            &[Integer, Text, Text],
        ),
        (
            "SELECT 1 FROM books WHERE id IN ($1, $2) LIMIT $3",
            &[BigInt, BigInt, BigInt],
        ),
        (
            "SELECT 1 FROM loans WHERE $1 BETWEEN day AND $2",
            &[Integer, Integer],
        ),
        (
            "INSERT INTO loans VALUES ($3, $2, $1)",
            &[Numeric, Integer, Text],
        ),
        (
            "UPDATE books SET pages = pages + $1 WHERE id = $2",
            &[Integer, BigInt],
        ),
        ("UPDATE books SET pages = $1 WHERE id = $1", &[BigInt]),
    ];
    for (text, expected) in cases {
        assert_eq!(parameters(text), expected, "{text}");
    }
}

#[test]
fn a_parameter_that_nothing_settles_is_refused() {
    assert_eq!(refusal("SELECT $2"), SqlState::INDETERMINATE_DATATYPE);
    assert_eq!(
        refusal("SELECT $1 IS NULL"),
        SqlState::INDETERMINATE_DATATYPE
    );
    assert_eq!(refusal("SELECT $1 + $2"), SqlState::AMBIGUOUS_FUNCTION);
}

#[test]
fn columns_are_named_as_postgres_names_them() {
    assert_eq!(
        names("SELECT 1, true, id + 1, id AS n, b.* FROM books b"),
        "?column? ?column? ?column? n id title pages"
    );
    assert_eq!(
        names("SELECT count(*), sum(id)::text, 1::int::bigint FROM books"),
        "count sum int8"
    );
    assert_eq!(
        names("SELECT CASE WHEN true THEN id END, CASE WHEN true THEN 1 ELSE id END FROM books"),
        "case id"
    );
    assert_eq!(
        names("SELECT coalesce(1), nullif(1, 2), least(1), current_user, trim('')"),
        "coalesce nullif least current_user btrim"
    );
}

#[test]
fn a_short_statement_cannot_expand_without_bound() {
    let nested = |open: &str, core, close: &str| {
        format!("SELECT {}{core}{}", open.repeat(40), close.repeat(40))
    };
    // A `BETWEEN` shares its subject, unless that must be evaluated for each comparison.
    assert!(bound(&nested("(", "true", " BETWEEN true AND true)")).is_ok());
    let repeaters = [
        ("(", "(random() < 1)", " BETWEEN true AND true)"),
        ("((", "true", ", 1, 1) <= (true, 1, 1))"),
        ("((ROW(", "true", ", 1)::record) IS NULL)"),
    ];
    for (open, core, close) in repeaters {
        let state = refusal(&nested(open, core, close));
        assert_eq!(state, SqlState::STATEMENT_TOO_COMPLEX, "{close}");
    }
}
