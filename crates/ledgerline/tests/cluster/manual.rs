//! The manual: its tutorial works as it is written, and its links lead somewhere.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use pulldown_cmark::{CodeBlockKind, Event, Options, Parser, Tag, TagEnd};
use tempfile::TempDir;

use crate::fixture::{BINARY, room, undertaker};

/// Folders that hold no pages of ours.
const FOREIGN: [&str; 2] = ["target", "node_modules"];
/// Printed after each block of the tutorial, to tell their outputs apart.
const END_OF_BLOCK: &str = "--- end of block ---";
const END_JOBS_ON_EXIT: &str = "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n";
const NAME_WHAT_FAILS: &str = "trap 'echo \"status $? from: $BASH_COMMAND\" >&2' ERR\n";

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn parse(markdown: &str) -> Parser<'_> {
    Parser::new_ext(markdown, Options::ENABLE_TABLES)
}

/// A `sh` block of the tutorial, and the lines of the `text` block after it.
struct Step {
    commands: String,
    shown: String,
}

fn steps(markdown: &str) -> Vec<Step> {
    let (mut steps, mut language) = (Vec::new(), None);
    for event in parse(markdown) {
        match (event, language.as_deref()) {
            (Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(name))), _) => {
                if &*name == "sh" {
                    let (commands, shown) = Default::default();
                    steps.push(Step { commands, shown });
                }
                language = Some(name);
            }
            (Event::End(TagEnd::CodeBlock), _) => language = None,
            (Event::Text(text), Some("sh")) => steps.last_mut().unwrap().commands += &text,
            (Event::Text(text), Some("text")) => steps.last_mut().unwrap().shown += &text,
            (Event::Text(_), Some(other)) => panic!("a block of {other:?} would go untested"),
            _ => {}
        }
    }
    steps
}

#[tokio::test]
async fn the_tutorial_prints_what_it_shows() {
    assert_prints_what_it_shows("docs/start.md").await;
}

#[tokio::test]
async fn the_page_on_backups_prints_what_it_shows() {
    assert_prints_what_it_shows("docs/operating/backup.md").await;
}

async fn assert_prints_what_it_shows(page: &str) {
    let steps = steps(&fs::read_to_string(root().join(page)).unwrap());
    assert!(steps.iter().any(|step| !step.shown.is_empty()));
    let end = |step: &Step| format!("{}echo '{END_OF_BLOCK}'\n", step.commands);
    let script =
        END_JOBS_ON_EXIT.to_owned() + NAME_WHAT_FAILS + &String::from_iter(steps.iter().map(end));

    let (_room, folder) = (room().await, TempDir::new().unwrap());
    let undertakers = ["bank", "scratch"].map(|it| undertaker(&folder.path().join(it)));
    let binaries = Path::new(BINARY).parent().unwrap().display();
    let mut shell = Command::new("bash");
    shell.args(["-euo", "pipefail", "-c", &script]);
    shell.env("PATH", format!("{binaries}:{}", env::var("PATH").unwrap()));
    shell.env("HOME", folder.path()).current_dir(folder.path());
    let output = shell.stdin(Stdio::null()).output().unwrap();
    for mut undertaker in undertakers {
        undertaker.wait().unwrap();
    }

    let printed = String::from_utf8(output.stdout).unwrap();
    let complaints = String::from_utf8_lossy(&output.stderr);
    let last_complaint = complaints.lines().last().unwrap_or_default();
    assert!(
        output.status.success(),
        "{last_complaint}\n\n{complaints}\n{printed}"
    );
    for (step, printed) in steps.iter().zip(printed.split(END_OF_BLOCK)) {
        let mut lines = printed.lines();
        let is_shown = step.shown.lines().all(|shown| lines.any(|it| it == shown));
        assert!(
            is_shown,
            "{}complained:\n{complaints}printed:{printed}",
            step.commands
        );
    }
}

fn pages(folder: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with('.') || FOREIGN.contains(&&*name) {
            continue;
        }
        if entry.file_type().unwrap().is_dir() {
            found.extend(pages(&entry.path()));
        } else if name.ends_with(".md") {
            found.push(entry.path());
        }
    }
    found
}

/// The names that GitHub gives to a page's headings.
fn anchors(markdown: &str) -> HashSet<String> {
    let (mut anchors, mut heading) = (HashSet::new(), String::new());
    for event in parse(markdown) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|it| it.is_alphanumeric() || " -_".contains(it));
                anchors.insert(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn resolves(page: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = match path {
        "" => page.to_owned(),
        _ => page.with_file_name(path),
    };
    match anchor {
        "" => target.exists(),
        _ => fs::read_to_string(target).is_ok_and(|text| anchors(&text).contains(anchor)),
    }
}

#[test]
fn every_relative_link_resolves() {
    let pages = pages(&root());
    assert!(pages.contains(&root().join("docs/start.md")));
    let mut broken = Vec::new();
    for page in pages {
        for event in parse(&fs::read_to_string(&page).unwrap()) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !dest_url.contains("://")
                && !resolves(&page, &dest_url)
            {
                let page = page.strip_prefix(root()).unwrap();
                broken.push(format!("{}: {dest_url}", page.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}
