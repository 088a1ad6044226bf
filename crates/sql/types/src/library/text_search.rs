//! The operators and functions of `tsvector` and `tsquery`. The work is done in [`crate::search`].

use super::{Answer, Arguments, Library};
use crate::json::Document;
use crate::search::{Configuration, DEFAULT_WEIGHTS, Operator, Query, Vector, weight_of};
use crate::{Array, Comparison, Float, Operation, SqlError, SqlState, Type, Value};

pub(super) fn define(library: &mut Library) {
    for comparison in [Comparison::Equal, Comparison::NotEqual] {
        let declaration = format!(
            "{}(T, T) -> bool for tsvector tsquery regconfig",
            comparison.symbol()
        );
        library.operation(&declaration, move |_| Operation::Compare(comparison));
    }
    library.function("get_current_ts_config() -> regconfig", |_| {
        Ok(Configuration::DEFAULT.name())
    });
    conversions(library);
    matches(library);
    vectors(library);
    queries(library);
}

/// Each takes a configuration first, or else uses the default.
fn conversions(library: &mut Library) {
    let mut convert = |declaration: &str, body: fn(Configuration, &Value) -> Answer| {
        library.function(declaration, move |a| body(Configuration::DEFAULT, &a[0]));
        library.function(&declaration.replace('(', "(regconfig, "), move |a| {
            body(Configuration::named(a.text(0)?)?, &a[1])
        });
    };
    convert("to_tsvector(text) -> tsvector", |how, it| {
        Vector::of(how, it.as_text())?.into_value()
    });
    convert("to_tsvector(T) -> tsvector for json jsonb", |how, it| {
        let mut texts = Vec::new();
        strings(
            Document::of(it).ok_or_else(SqlError::ill_typed)?,
            &mut texts,
        )?;
        Vector::of(how, texts.iter().filter_map(Value::as_text))?.into_value()
    });
    convert("to_tsquery(text) -> tsquery", |how, it| {
        Ok(Query::parse(text(it)?, Some(how))?.into())
    });
    convert("plainto_tsquery(text) -> tsquery", |how, it| {
        Ok(Query::of(how, text(it)?, Operator::And)?.into())
    });
    convert("phraseto_tsquery(text) -> tsquery", |how, it| {
        Ok(Query::of(how, text(it)?, Operator::NEXT)?.into())
    });
    convert("websearch_to_tsquery(text) -> tsquery", |how, it| {
        Ok(Query::from_search_box(how, text(it)?)?.into())
    });
}

fn text(value: &Value) -> Answer<&str> {
    value.as_text().ok_or_else(|| {
        SqlError::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "the array may not contain nulls",
        )
    })
}

/// Those among a document's values, in order.
fn strings(document: Document<'_>, found: &mut Vec<Value>) -> Answer<()> {
    match document.kind() {
        "string" => document.to_text().map(|it| found.push(it)),
        "array" => document
            .elements("search")?
            .into_iter()
            .try_for_each(|it| strings(it, found)),
        "object" => document
            .members("search")?
            .into_iter()
            .try_for_each(|it| strings(it.1, found)),
        _ => Ok(()),
    }
}

fn matches(library: &mut Library) {
    let document = |a: &Arguments<'_>| Vector::of(Configuration::DEFAULT, [a.text(0)?]);
    library.function("@@ @@@(tsvector, tsquery) -> bool", |a| {
        Ok(a.vector(0)?.matches(&a.query(1)?))
    });
    library.function("@@ @@@(tsquery, tsvector) -> bool", |a| {
        Ok(a.vector(1)?.matches(&a.query(0)?))
    });
    library.function("@@(text, tsquery) -> bool", move |a| {
        Ok(document(a)?.matches(&a.query(1)?))
    });
    library.function("@@(text, text) -> bool", move |a| {
        Ok(document(a)?.matches(&Query::of(
            Configuration::DEFAULT,
            a.text(1)?,
            Operator::And,
        )?))
    });
    library.function("ts_rank(tsvector, tsquery, int4?) -> float4", |a| {
        rank(a, 0, DEFAULT_WEIGHTS)
    });
    library.function(
        "ts_rank(float4[], tsvector, tsquery, int4?) -> float4",
        |a| rank(a, 1, weights(a.array(0)?)?),
    );
}

fn rank(a: &Arguments<'_>, at: usize, weights: [f32; 4]) -> Answer {
    let normalization = a.optional(at + 2, Arguments::integer)?.unwrap_or(0);
    let rank = a
        .vector(at)?
        .rank(&a.query(at + 1)?, weights, normalization);
    Ok(Value::Real(Float(rank.into())))
}

/// A negative one stands for its default.
fn weights(array: &Array) -> Answer<[f32; 4]> {
    let mut weights = DEFAULT_WEIGHTS;
    if array.dimensions().len() != 1 || array.elements().len() < weights.len() {
        return Err(Array::bad_subscript(
            "array of weight must have one dimension of four",
        ));
    }
    for (weight, given) in weights.iter_mut().zip(array.elements()) {
        match given.as_double() {
            None => {
                return Err(SqlError::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "a weight must not be null",
                ));
            }
            Some(given @ 0.0..=1.0) => *weight = given as f32,
            Some(1.0..) => return Err(SqlError::invalid_parameter("weight out of range")),
            Some(_) => {}
        }
    }
    Ok(weights)
}

fn weight(letter: &Value) -> Answer<u8> {
    let weight = text(letter)?.chars().next().and_then(weight_of);
    weight.ok_or_else(|| SqlError::invalid_parameter(format!("unrecognized weight: \"{letter}\"")))
}

fn vectors(library: &mut Library) {
    library.function("|| tsvector_concat(tsvector, tsvector) -> tsvector", |a| {
        a.vector(0)?.concatenate(a.vector(1)?).into_value()
    });
    library.function("length(tsvector) -> int4", |a| {
        Ok(a.vector(0)?.0.len() as i64)
    });
    library.function("strip(tsvector) -> tsvector", |a| {
        stripped(a.vector(0)?.0.into_keys().map(Ok))
    });
    library.function("array_to_tsvector(text[]) -> tsvector", |a| {
        stripped(a.array(0)?.elements().iter().map(|it| match text(it)? {
            "" => Err(SqlError::new(
                SqlState::ZERO_LENGTH_CHARACTER_STRING,
                "a lexeme must not be empty",
            )),
            lexeme => Ok(lexeme.to_owned()),
        }))
    });
    library.function("tsvector_to_array(tsvector) -> text[]", |a| {
        Array::list(
            Type::Text,
            a.vector(0)?.0.into_keys().map(Value::from).collect(),
        )
    });
    library.function("setweight(tsvector, char, text[]?) -> tsvector", |a| {
        let (mut vector, weight) = (a.vector(0)?, weight(&a[1])?);
        let chosen = a.get(2).map(listed);
        for (lexeme, positions) in &mut vector.0 {
            if chosen
                .as_ref()
                .is_none_or(|it| it.contains(lexeme.as_str()))
            {
                positions.values_mut().for_each(|it| *it = weight);
            }
        }
        vector.into_value()
    });
    library.function("ts_delete(tsvector, T) -> tsvector for text text[]", |a| {
        let (mut vector, unwanted) = (a.vector(0)?, listed(&a[1]));
        vector
            .0
            .retain(|lexeme, _| !unwanted.contains(lexeme.as_str()));
        vector.into_value()
    });
    library.function("ts_filter(tsvector, char[]) -> tsvector", |a| {
        let wanted = a.array(1)?.elements().iter().map(weight);
        let (mut vector, wanted) = (a.vector(0)?, wanted.collect::<Answer<base::HashSet<_>>>()?);
        vector.0.retain(|_, positions| {
            positions.retain(|_, weight| wanted.contains(weight));
            !positions.is_empty()
        });
        vector.into_value()
    });
}

/// One lexeme, or an array of them.
fn listed(value: &Value) -> base::HashSet<&str> {
    let values = value
        .as_array()
        .map_or(std::slice::from_ref(value), Array::elements);
    values.iter().filter_map(Value::as_text).collect()
}

fn stripped(lexemes: impl Iterator<Item = Answer<String>>) -> Answer {
    let mut vector = Vector::default();
    for lexeme in lexemes {
        vector.entry(lexeme?)?;
    }
    vector.into_value()
}

fn queries(library: &mut Library) {
    let combine =
        |a: &Arguments<'_>, operator| Query::combine(operator, [a.query(0)?, a.query(1)?]);
    for (names, operator) in [
        ("&& tsquery_and", Operator::And),
        ("|| tsquery_or", Operator::Or),
        ("<-> tsquery_phrase", Operator::NEXT),
    ] {
        library.function(&format!("{names}(tsquery, tsquery) -> tsquery"), move |a| {
            combine(a, operator)
        });
    }
    library.function(
        "tsquery_phrase(tsquery, tsquery, int4) -> tsquery",
        move |a| {
            combine(
                a,
                Operator::phrase(a.integer(2)?.try_into().unwrap_or(usize::MAX))?,
            )
        },
    );
    library.function("!! tsquery_not(tsquery) -> tsquery", |a| {
        Query::combine(Operator::Not, [a.query(0)?])
    });
    library.function("numnode(tsquery) -> int4", |a| {
        Ok(a.query(0)?.node_count() as i64)
    });
}

impl Arguments<'_> {
    fn vector(&self, index: usize) -> Answer<Vector> {
        Vector::parse(self.text(index)?)
    }

    fn query(&self, index: usize) -> Answer<Query> {
        Query::parse(self.text(index)?, None)
    }
}
