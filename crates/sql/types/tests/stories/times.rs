//! Dates, times and JSON at their limits. Their ordinary answers are in the SQL scripts.

use base::TableId;
use proptest::prelude::*;
use types::json::Jsonb;
use types::signature::Pattern;
use types::time::{Date, Interval, Style, Time, Timestamp, Zone};
use types::{Expr, Function, SqlState, Type, Value, key, wire};

const TYPES: [Type; 7] = [
    Type::Date,
    Type::Time,
    Type::Timestamp,
    Type::TimestampTz,
    Type::Interval,
    Type::Json,
    Type::Jsonb,
];

fn extremes(ty: Type) -> Vec<Value> {
    let wide = [i64::MIN, i64::MIN + 1, 0, i64::MAX - 1];
    let narrow = [i32::MIN, 0, i32::MAX];
    let texts = |texts: &[&str]| texts.iter().flat_map(|it| wire::parse(ty, it)).collect();
    match ty {
        Type::Date => [i32::MIN + 1, 0, i32::MAX - 1, i32::MAX]
            .map(|it| Date(it).into())
            .into(),
        Type::Time => wide.map(|it| Time(it).into()).into(),
        Type::Timestamp => wide.map(|it| Value::Timestamp(Timestamp(it))).into(),
        Type::TimestampTz => wide.map(|it| Value::TimestampTz(Timestamp(it))).into(),
        Type::Interval => [
            (i32::MIN, i64::MIN),
            (0, i64::MAX),
            (0, 1),
            (i32::MAX, i64::MAX),
        ]
        .map(|(days, micros)| {
            Interval {
                months: days,
                days,
                micros,
            }
            .into()
        })
        .into(),
        Type::Integer => narrow.map(|it| i64::from(it).into()).into(),
        Type::Double => [f64::NAN, f64::MAX, -1e18, 1e-300].map(Value::from).into(),
        Type::Text => texts(&[
            "epoch",
            "week",
            "millennium",
            "Asia/Tokyo",
            "é",
            "Y,YYY J IDDD RM Dy OF",
        ]),
        Type::Json | Type::Jsonb => texts(&["[]", r#"{"é": [1e400]}"#, r#""\\""#]),
        Type::Boolean => vec![true.into()],
        _ => texts(&["{}", "{é,-2147483648,NULL}", "{{1},{2}}"]),
    }
}

#[test]
fn every_function_survives_the_most_extreme_operands() {
    let mut calls = 0;
    for function in Function::all().filter(|it| !it.returns_set()) {
        let declaration = function.declaration();
        let exact = |pattern| match pattern {
            Pattern::Exactly(ty) => Some(ty),
            _ => None,
        };
        let types = declaration.parameters.iter().map(|it| exact(it.pattern));
        let (Some(types), Some(returns)) = (
            types.collect::<Option<Vec<_>>>(),
            exact(declaration.returns),
        ) else {
            continue;
        };
        let is_ours = types.iter().chain([&returns]).any(|ty| TYPES.contains(ty));
        let Some(operation) = function.operation(returns).filter(|_| is_ours) else {
            continue;
        };
        let mut choices: Vec<_> = types.into_iter().map(extremes).collect();
        choices.extend(declaration.with_now.then(|| extremes(Type::TimestampTz)));
        choices.extend(declaration.with_zone.then(|| vec!["America/Adak".into()]));
        let lists = choices.iter().fold(vec![Vec::new()], |lists, values| {
            let extend = |list: &Vec<Expr>, value: &Value| {
                [&list[..], &[Expr::Constant(value.clone())]].concat()
            };
            lists
                .iter()
                .flat_map(|list| values.iter().map(move |it| extend(list, it)))
                .collect()
        });
        for operands in lists {
            let answer = Expr::Apply(operation, operands).evaluate_alone(&[]);
            calls += usize::from(answer.is_ok_and(|it| !it.to_string().is_empty()));
        }
    }
    assert!(calls > 1000, "only {calls} calls were answered");
}

#[test]
fn json_may_be_deep_but_not_without_end() {
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    for ty in [Type::Json, Type::Jsonb] {
        assert_eq!(
            wire::parse(ty, &nested(200)).unwrap().to_string(),
            nested(200)
        );
        let error = wire::parse(ty, &nested(1_000_000)).unwrap_err();
        assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX);
    }
}

#[test]
fn a_short_jsonb_cannot_stand_for_an_enormous_one() {
    let numbers = format!("[{}0]", "1e-16000,".repeat(10_000));
    let error = numbers.parse::<Jsonb>().unwrap_err();
    assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
}

fn jsonb() -> impl Strategy<Value = Value> {
    let scalar = r#"null|true|false|-?[0-2](\.[05])?|"[ab]{0,2}""#;
    let text = scalar
        .prop_map(String::from)
        .prop_recursive(3, 12, 3, |inner| {
            let member =
                ("[ab]{1,2}", inner.clone()).prop_map(|(key, value)| format!("\"{key}\":{value}"));
            prop_oneof![
                prop::collection::vec(inner, 0..3).prop_map(|it| format!("[{}]", it.join(","))),
                prop::collection::vec(member, 0..3).prop_map(|it| format!("{{{}}}", it.join(","))),
            ]
        });
    text.prop_map(|text| Value::Jsonb(text.parse().unwrap()))
}

/// Scraps of every syntax, in any order.
const SCRAPS: &str = r#"([0-9]{1,4}|9{10}|9{19}|[-+:./, TPYMDHS]|jan|bc|pm|j|days|ago|utc|é|YYYY|DD|US|Y,YYY|IW|J|CC|[\[\]{}"\\]|\\ud83d|e){0,12}"#;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn jsonb_keys_sort_as_their_values_and_come_back(left in jsonb(), right in jsonb()) {
        let encode = |value| key::encode(TableId(1), [value]);
        let (left_key, right_key) = (encode(&left), encode(&right));
        prop_assert_eq!(left_key.primary_key().cmp(right_key.primary_key()), left.cmp(&right));
        prop_assert_eq!(key::decode(&left_key).unwrap(), [left.clone()]);
    }

    #[test]
    fn whatever_text_is_read_is_shown_so_as_to_be_read_again(text in SCRAPS, picture in SCRAPS) {
        let style = Style::named("Pacific/Chatham").unwrap();
        for ty in TYPES {
            if let Ok(value) = wire::parse_in(ty, &text, &style) {
                prop_assert_eq!(wire::parse(ty, &value.styled(&style).to_string()), Ok(value));
            }
        }
        if let Some(name) = Zone::canonical_name(&text) {
            prop_assert!(Zone::named(&name).is_ok());
        }
        let to_date = Function::named("to_date")[0].operation(Type::Date).unwrap();
        let operands = [text, picture].map(|it| Expr::Constant(it.into()));
        let answer = Expr::Apply(to_date, operands.into()).evaluate_alone(&[]);
        prop_assert!(!answer.is_err_and(|it| it.state == SqlState::INTERNAL_ERROR));
    }
}
