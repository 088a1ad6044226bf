//! Reads the sources, to hold each directory to what it may know.

use std::fs;
use std::path::Path;

/// The first name of each path that leads from a source file to the crate's root. A group of
/// imports at the root counts as the name "", so that it hides nothing.
fn roots_in(source: &str, depth: usize) -> Vec<String> {
    let lines = source.lines().filter(|it| !it.trim().starts_with("//"));
    let (code, climb) = (lines.collect::<String>(), "super::".repeat(depth));
    let paths = ["crate::", &climb].map(|root| code.split(root).skip(1).collect::<Vec<_>>());
    let is_in_name = |it: &char| it.is_alphanumeric() || *it == '_';
    let names = (paths.concat().into_iter()).map(|it| it.chars().take_while(is_in_name).collect());
    names.filter(|it: &String| it != "super").collect()
}

fn check(directory: &Path, depth: usize, may_know: &dyn Fn(&str) -> bool) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            check(&path, depth + 1, may_know);
            continue;
        }
        let depth = depth + usize::from(!path.ends_with("mod.rs"));
        let source = fs::read_to_string(&path).unwrap();
        let product = source.split("#[cfg(test)]\nmod tests").next().unwrap();
        for name in roots_in(product, depth) {
            assert!(may_know(&name), "{} knows `{name}`", path.display());
        }
    }
}

fn check_layer(layer: &str, may_know: &dyn Fn(&str) -> bool) {
    let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    check(&sources.join(layer), 1, may_know);
}

#[test]
fn each_lower_layer_knows_only_those_below_it() {
    let layers = ["mvcc", "locks", "machine"];
    for (height, layer) in layers.iter().enumerate() {
        check_layer(layer, &|name| layers[..=height].contains(&name));
    }
}

#[test]
fn the_leader_knows_neither_dispatch_nor_splits_and_gc_knows_no_verbs() {
    check_layer("leader", &|name| !["dispatch", "split"].contains(&name));
    check_layer("gc", &|name| name != "verbs");
}

#[test]
fn a_path_is_found_however_it_reaches_the_root() {
    let source =
        "use crate::a::B;\n// crate::c\nuse super::d;\nuse super::super::e;\nuse crate::{f};";
    assert_eq!(roots_in(source, 2), ["a", "", "e"]);
}
