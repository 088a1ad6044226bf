//! Scripts: the shapes of the statements, and how they are sent.
//!
//! ```text
//! == NAME; weight W; OPTION...     begins a script, which is drawn in proportion to its weight
//! 10 * garble A; B \ DATA          a request: how often, how to spoil it, statements, COPY's data
//! ```
//!
//! | option | means |
//! |---|---|
//! | `up to N` | bounds `${n}`, the episode's size, which is also the number of any repetition |
//! | `any line` | an episode is one of the lines, and not all of them |
//! | `one type` | `T` stands for the same type throughout, and calls take that type |
//! | `patient` | statements get a longer timeout |
//!
//! [`super::generator`] lists the holes.

use anyhow::ensure;

use super::template::Template;

const FILES: [&str; 4] = [
    include_str!("scripts/expressions.sql"),
    include_str!("scripts/statements.sql"),
    include_str!("scripts/sizes.sql"),
    include_str!("scripts/memory.sql"),
];

#[derive(Default)]
pub struct Script {
    pub name: &'static str,
    pub weight: usize,
    pub max_size: Option<usize>,
    pub is_any_line: bool,
    pub has_one_type: bool,
    pub is_patient: bool,
    pub lines: Vec<Line>,
}

pub struct Line {
    pub times: usize,
    pub spoiling: Option<Spoiling>,
    pub source: &'static str,
    pub statements: Template,
    pub copy_data: Option<Template>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Spoiling {
    /// Words of the text are dropped, repeated or swapped.
    Misspell,
    /// A byte of the messages is changed.
    Garble,
}

/// The scripts whose names contain `text`, but for those that are `skipped`.
pub fn named(text: &str, skipped: &[String]) -> anyhow::Result<Vec<Script>> {
    let sections = FILES.iter().flat_map(|file| file.split("\n== ").skip(1));
    let is_wanted = |it: &Script| !skipped.iter().any(|name| name == it.name);
    let scripts = sections.map(Script::parse).filter(is_wanted);
    let scripts: Vec<_> = scripts.filter(|it| it.name.contains(text)).collect();
    ensure!(!scripts.is_empty(), "no script's name contains {text:?}");
    Ok(scripts)
}

impl Script {
    pub fn parse(section: &'static str) -> Self {
        let (header, body) = section.split_once('\n').expect("a script has lines");
        let (name, options) = header.split_once("; ").expect("a script has a weight");
        let mut script = Self {
            name,
            lines: body.lines().map(Line::parse).collect(),
            ..Self::default()
        };
        for option in options.split("; ") {
            let number = |prefix| option.strip_prefix(prefix)?.parse().ok();
            match (option, number("weight "), number("up to ")) {
                (_, Some(weight), _) => script.weight = weight,
                (_, _, Some(most)) => script.max_size = Some(most),
                ("any line", ..) => script.is_any_line = true,
                ("one type", ..) => script.has_one_type = true,
                ("patient", ..) => script.is_patient = true,
                _ => panic!("{name} has the unknown option {option}"),
            }
        }
        script
    }
}

impl Line {
    fn parse(line: &'static str) -> Self {
        let counted = line.split_once(" * ");
        let counted = counted.and_then(|(times, rest)| Some((times.parse().ok()?, rest)));
        let (times, line) = counted.unwrap_or((1, line));
        let (spoiling, line) = match line.split_once(' ') {
            Some(("misspell", rest)) => (Some(Spoiling::Misspell), rest),
            Some(("garble", rest)) => (Some(Spoiling::Garble), rest),
            _ => (None, line),
        };
        let (source, data) =
            (line.split_once(" \\ ")).map_or((line, None), |it| (it.0, Some(it.1)));
        Self {
            times,
            spoiling,
            source,
            statements: Template::parse(source),
            copy_data: data.map(Template::parse),
        }
    }
}
