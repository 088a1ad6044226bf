//! Definitions from cluster version 7 keep their meaning, and hold nothing that is newer.

use base::ClusterVersion;
use catalog::{Namespace, Object, Oid, Relation};
use types::{Expr, Function, Operation, SqlError, SqlState, Type, Value};

use crate::Inference;
use crate::example::{defined, empty};

const STAND_INS: &str = "
    CREATE FUNCTION to_tsvector(text) RETURNS text LANGUAGE sql RETURN $1;
    CREATE VIEW old_view AS SELECT to_tsvector('x') AS a;
    CREATE FUNCTION old_body() RETURNS text LANGUAGE sql RETURN to_tsvector('x');
    CREATE DOMAIN tsquery AS int";

fn define(names: Namespace, first: u32, text: &str) -> Result<Namespace, SqlError> {
    defined(names, text, (first..).step_by(10_000).map(Oid))
}

fn before_finalizing(text: &str) -> Result<Namespace, SqlError> {
    let mut names = empty();
    names.cluster_version = ClusterVersion::V7;
    define(names, 20_000, text)
}

fn finalized(mut names: Namespace) -> Namespace {
    names.cluster_version = ClusterVersion::V8;
    names
}

fn type_of(names: &Namespace, query: &str) -> Type {
    let statement = &parser::parse(query).unwrap()[0];
    let bound = crate::bind(statement, names, &[], Inference::FirstUse).unwrap();
    bound.description.columns.unwrap()[0].ty
}

/// What a dump has for a view's query or a routine's body, which says what each call is bound to.
fn dumped(names: &Namespace, name: &str) -> String {
    let object = match names.relation(None, name) {
        Some(Relation::View(view)) => Object::View(view.clone()),
        _ => Object::Routine(names.routines(None, name)[0].clone()),
    };
    match crate::explicit::explicit(names, &object).unwrap() {
        Object::Routine(routine) => routine.standard_text().unwrap().to_owned(),
        view => view.query().unwrap().query.clone(),
    }
}

#[test]
fn a_new_built_in_takes_a_bare_name_only_once_the_upgrade_is_finalized() {
    let old = before_finalizing(STAND_INS).unwrap();
    let new = finalized(old.clone());
    for (query, before, after) in [
        ("SELECT to_tsvector('x')", Type::Text, Type::TsVector),
        ("SELECT NULL::tsquery", Type::Integer, Type::TsQuery),
    ] {
        assert_eq!(type_of(&old, query), before);
        assert_eq!(type_of(&new, query), after);
    }
}

#[test]
fn views_and_bodies_keep_the_function_that_they_were_made_with() {
    let later = "
        CREATE VIEW new_view AS SELECT public.to_tsvector('x') AS a, to_tsvector('y') AS b;
        CREATE FUNCTION to_tsvector(int) RETURNS text LANGUAGE sql RETURN 'n';
        CREATE FUNCTION new_body() RETURNS text LANGUAGE sql
            RETURN to_tsvector(1) || to_tsvector('y')::text";
    let names = finalized(before_finalizing(STAND_INS).unwrap());
    let names = define(names, 200_000, later).unwrap();
    for name in ["old_view", "old_body", "new_view", "new_body"] {
        let text = dumped(&names, name);
        assert!(text.contains("public.to_tsvector("), "{text}");
        let calls_built_in = text.contains("pg_catalog.to_tsvector(");
        assert_eq!(calls_built_in, name.starts_with("new"), "{text}");
    }
}

#[test]
fn nothing_new_is_stored_before_finalizing() {
    let text =
        "CREATE TABLE t (a oid DEFAULT pg_my_temp_schema(), b text DEFAULT pg_get_ruledef(1))";
    let old = before_finalizing(text).unwrap();
    let new = define(empty(), 20_000, text).unwrap();
    for (names, asks_the_catalog) in [(old, false), (new, true)] {
        let Some(Relation::Table(table)) = names.relation(None, "t") else {
            panic!("the table is missing");
        };
        for inquiry in ["TemporarySchema", "RuleDefinition"] {
            assert_eq!(format!("{table:?}").contains(inquiry), asks_the_catalog);
        }
    }
    let refusal = |text| before_finalizing(text).expect_err("it was stored");
    let cast = refusal("CREATE VIEW v AS SELECT tsvector('a')");
    assert!(cast.message.contains("finalized"), "{}", cast.message);
    let aggregate =
        refusal("CREATE AGGREGATE a(text) (sfunc = btrim, stype = text, finalfunc = to_tsvector)");
    assert_eq!(aggregate.state, SqlState::UNDEFINED_FUNCTION);
    assert!(
        aggregate.message.contains("to_tsvector"),
        "{}",
        aggregate.message
    );
}

#[test]
fn a_stored_call_of_a_former_constant_gives_that_constant() {
    for (name, ty, answer) in [
        ("pg_my_temp_schema", Type::Oid, Value::from(0_i64)),
        ("pg_get_ruledef", Type::Text, Value::Null),
    ] {
        for function in Function::named(name) {
            let operands = [Value::from(1_i64), Value::from(true)].map(Expr::Constant);
            let operands = operands[..function.declaration().parameters.len()].to_vec();
            let call = Expr::Apply(Operation::Function(*function, ty), operands);
            assert_eq!(call.evaluate_alone(&[]).unwrap(), answer);
        }
    }
}
