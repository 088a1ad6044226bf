//! Finding matches as POSIX has them.
//!
//! Of the matches that start earliest, PostgreSQL takes the longest, or the shortest if the pattern
//! starts with a lazy quantifier. Libraries take the first that their alternatives reach. So a fast
//! search finds the start, and an anchored one that sees every match finds the end.
//!
//! Lookaround and back references need backtracking, which cannot see every match. They may be
//! used only to ask whether there is one.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use regex_automata::nfa::thompson::pikevm::{Cache, PikeVM};
use regex_automata::{Anchored, Input, MatchKind, meta};

use super::flags::Flags;
use super::translate::{Length, Translation, invalid, translate};
use crate::composite::check_count;
use crate::library::{Answer, check_size};
use crate::{SqlError, SqlState};

/// How many compiled patterns each thread keeps.
const MAX_REMEMBERED: usize = 32;
const MAX_COMPILED_BYTES: usize = 1 << 20;

thread_local! {
    /// The latest used is last.
    static REMEMBERED: RefCell<Vec<Rc<Matcher>>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct Matcher {
    pattern: String,
    flags: Flags,
    translation: Translation,
    engine: Engine,
    measurer: OnceCell<Answer<(PikeVM, RefCell<Cache>)>>,
}

enum Engine {
    Linear(meta::Regex),
    Backtracking(fancy_regex::Regex),
}

/// Byte offsets.
pub(super) struct Groups {
    pub whole: Range<usize>,
    pub parts: Vec<Option<Range<usize>>>,
}

impl Matcher {
    pub fn get(pattern: &str, flags: Flags) -> Answer<Rc<Self>> {
        REMEMBERED.with_borrow_mut(|remembered| {
            let place = remembered
                .iter()
                .rposition(|it| it.pattern == pattern && it.flags == flags);
            let matcher = match place {
                Some(place) => remembered.remove(place),
                None => Rc::new(Self::compile(pattern, flags)?),
            };
            if remembered.len() == MAX_REMEMBERED {
                remembered.remove(0);
            }
            remembered.push(matcher.clone());
            Ok(matcher)
        })
    }

    fn compile(pattern: &str, flags: Flags) -> Answer<Self> {
        let translation = translate(pattern, flags)?;
        let engine = if translation.backtracks {
            let mut builder = fancy_regex::RegexBuilder::new(&translation.pattern);
            let built = builder.delegate_size_limit(MAX_COMPILED_BYTES).build();
            Engine::Backtracking(built.map_err(|error| {
                SqlError::unsupported("this regular expression").with_detail(error.to_string())
            })?)
        } else {
            let config = meta::Config::new().nfa_size_limit(Some(MAX_COMPILED_BYTES));
            Engine::Linear(
                meta::Builder::new()
                    .configure(config)
                    .build(&translation.pattern)
                    .map_err(too_complex)?,
            )
        };
        Ok(Self {
            pattern: pattern.to_owned(),
            flags,
            translation,
            engine,
            measurer: OnceCell::new(),
        })
    }

    pub fn is_match(&self, text: &str) -> Answer<bool> {
        match &self.engine {
            Engine::Linear(regex) => Ok(regex.is_match(text)),
            Engine::Backtracking(regex) => regex.is_match(text).map_err(|_| {
                SqlError::new(
                    SqlState::PROGRAM_LIMIT_EXCEEDED,
                    "regular expression is too costly to match",
                )
            }),
        }
    }

    pub fn find(&self, text: &str, from: usize) -> Answer<Option<Groups>> {
        let Engine::Linear(regex) = &self.engine else {
            let error =
                SqlError::unsupported("extracting a match with lookaround or a back reference");
            return Err(error.with_hint("Such a pattern can be tested, with ~ or regexp_like."));
        };
        let Some(first) = regex.find(Input::new(text).range(from..)) else {
            return Ok(None);
        };
        let (machine, cache) = self
            .measurer
            .get_or_init(|| self.build_measurer())
            .as_ref()
            .map_err(Clone::clone)?;
        let input = Input::new(text)
            .range(first.start()..)
            .anchored(Anchored::Yes);
        let mut captures = machine.create_captures();
        let input = input.earliest(self.translation.length == Length::Shortest);
        machine.search(&mut cache.borrow_mut(), &input, &mut captures);
        let mut spans = captures.iter().map(|span| span.map(|it| it.range()));
        check_size(
            captures
                .iter()
                .skip(2)
                .flatten()
                .map(|span| span.len())
                .sum(),
        )?;
        Ok(spans.next().flatten().map(|whole| Groups {
            whole,
            parts: spans.collect(),
        }))
    }

    fn build_measurer(&self) -> Answer<(PikeVM, RefCell<Cache>)> {
        let config = PikeVM::config().match_kind(MatchKind::All);
        let machine = PikeVM::builder()
            .configure(config)
            .build(&self.translation.pattern)
            .map_err(too_complex)?;
        let cache = RefCell::new(machine.create_cache());
        Ok((machine, cache))
    }

    /// The first `count` matches that do not overlap.
    pub fn find_all(&self, text: &str, mut from: usize, count: usize) -> Answer<Vec<Groups>> {
        let mut all = Vec::new();
        while all.len() < count
            && from <= text.len()
            && let Some(groups) = self.find(text, from)?
        {
            from = groups.whole.end;
            if groups.whole.is_empty() {
                from += text[from..].chars().next().map_or(1, char::len_utf8);
            }
            check_count(all.len() * (1 + groups.parts.len()))?;
            all.push(groups);
        }
        Ok(all)
    }
}

fn too_complex(_: impl std::error::Error) -> SqlError {
    invalid("regular expression is too complex")
}
