//! Indexes store what these functions give, so it must never change.
//!
//! Each hash is that of what PostgreSQL 15 gives under the C.UTF-8 of glibc 2.36.

use md5::{Digest, Md5};
use types::{Expr, Function, Locale, Operation, Type, signature};

use crate::constant;

/// With the twins, which no name leads to.
pub fn every_function() -> impl Iterator<Item = Function> {
    let twin = |it: Function| Some(it.in_locale(Locale::Utf8)).filter(|twin| *twin != it);
    Function::all().chain(Function::all().filter_map(twin))
}

fn function(name: &str, count: usize) -> Function {
    let types = vec![Some(Type::Text); count];
    signature::function(name, &types).unwrap().function
}

fn call(function: Function, arguments: &[&str]) -> String {
    let operation = Operation::Function(function.in_locale(Locale::Utf8), Type::Text);
    let call = Expr::Apply(operation, arguments.iter().copied().map(constant).collect());
    call.evaluate_alone(&[]).unwrap().to_string()
}

#[test]
fn every_character_keeps_its_cases() {
    let [lower, upper, initcap] = ["lower", "upper", "initcap"].map(|name| function(name, 1));
    let mut hash = Md5::new();
    for character in ('\u{1}'..=char::MAX).map(String::from) {
        hash.update(call(lower, &[&character]));
        hash.update(call(upper, &[&character]));
        hash.update(call(initcap, &[&(character + "a")]));
    }
    assert_eq!(
        hex::encode(hash.finalize()),
        "8b035bda0262be41c8b226454799bcbd"
    );
}

#[test]
fn every_character_keeps_its_classes() {
    let classes =
        "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit";
    let (replace, all) = (
        function("regexp_replace", 4),
        Vec::from_iter('\u{1}'..=char::MAX),
    );
    let mut hash = Md5::new();
    for class in classes.split(' ') {
        for text in all.chunks(1 << 14).map(String::from_iter) {
            hash.update(call(
                replace,
                &[&text, &format!("[^[:{class}:]]+"), "", "g"],
            ));
        }
    }
    assert_eq!(
        hex::encode(hash.finalize()),
        "32ca104f2a631b5402b022cf870fb434"
    );
}

#[test]
fn a_stored_function_keeps_its_locale() {
    let lower = function("lower", 1);
    let fingerprints =
        [Locale::C, Locale::Utf8].map(|it| lower.in_locale(it).declaration().fingerprint);
    assert_eq!(fingerprints, [2_391_086_419, 2_949_462_768]);
}
