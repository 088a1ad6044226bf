//! The pages on the internals name only files that exist.

use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser};

/// Whether a span of code names a file or a folder, and not a command or a type.
fn is_path(code: &str) -> bool {
    !code.contains(' ') && (code.contains('/') || code.ends_with(".rs"))
}

fn paths_in(page: &Path) -> Vec<String> {
    let markdown = fs::read_to_string(page).unwrap();
    let paths =
        Parser::new_ext(&markdown, Options::ENABLE_TABLES).filter_map(|event| match event {
            Event::Code(code) if is_path(&code) => Some(code.into_string()),
            _ => None,
        });
    paths.collect()
}

#[test]
fn every_path_that_is_named_exists_under_the_root() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let chapters = fs::read_dir(root.join("docs/internals")).unwrap();
    let mut pages: Vec<PathBuf> = chapters.map(|entry| entry.unwrap().path()).collect();
    pages.push(root.join("ARCHITECTURE.md"));

    let mut missing = Vec::new();
    for page in &pages {
        let (name, paths) = (page.strip_prefix(&root).unwrap(), paths_in(page));
        assert!(!paths.is_empty(), "{} names no file", name.display());
        let absent = paths.iter().filter(|path| !root.join(path).exists());
        missing.extend(absent.map(|path| format!("{}: {path}", name.display())));
    }
    assert!(missing.is_empty(), "{missing:#?}");
}
