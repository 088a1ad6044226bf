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

use regex_automata::hybrid::dfa::{self, DFA};
use regex_automata::nfa::thompson::pikevm::{self, PikeVM};
use regex_automata::{Anchored, Input, MatchKind, meta};

use super::flags::Flags;
use super::translate::{Length, Translation, invalid, translate};
use crate::composite::check_count;
use crate::library::{Answer, check_size};
use crate::{SqlError, SqlState};

/// How many compiled patterns each thread keeps.
const MAX_REMEMBERED: usize = 32;
const MAX_COMPILED_BYTES: usize = 1 << 20;
/// A call that looks at more bytes is refused, rather than left to hold up a shard.
const MAX_STEPS: usize = 1 << 26;

thread_local! {
    /// The latest used is last.
    static REMEMBERED: RefCell<Vec<Rc<Matcher>>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct Matcher {
    pattern: String,
    flags: Flags,
    translation: Translation,
    engine: Engine,
    measurer: OnceCell<Answer<RefCell<Measurer>>>,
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
            Engine::Backtracking(regex) => regex.is_match(text).map_err(|_| too_costly()),
        }
    }

    pub fn find(&self, text: &str) -> Answer<Option<Groups>> {
        Ok(self.find_all(text, 0, 1)?.pop())
    }

    fn find_from(&self, text: &str, from: usize, steps: &mut usize) -> Answer<Option<Groups>> {
        let Engine::Linear(regex) = &self.engine else {
            let error =
                SqlError::unsupported("extracting a match with lookaround or a back reference");
            return Err(error.with_hint("Such a pattern can be tested, with ~ or regexp_like."));
        };
        let Some(first) = regex.find(Input::new(text).range(from..)) else {
            return Ok(None);
        };
        let measurer = self
            .measurer
            .get_or_init(|| Measurer::new(&self.translation.pattern).map(RefCell::new));
        let mut measurer = measurer.as_ref().map_err(Clone::clone)?.borrow_mut();
        let whole =
            first.start()..measurer.end(text, first.start(), self.translation.length, steps)?;
        let parts = measurer.parts(text, whole.clone());
        check_size(parts.iter().skip(1).flatten().map(Range::len).sum())?;
        Ok(Some(Groups { whole, parts }))
    }

    /// The first `count` matches that do not overlap.
    pub fn find_all(&self, text: &str, mut from: usize, count: usize) -> Answer<Vec<Groups>> {
        let (mut all, mut steps) = (Vec::new(), 0);
        while all.len() < count
            && from <= text.len()
            && let Some(groups) = self.find_from(text, from, &mut steps)?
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

/// Looks at every match that starts in one place.
struct Measurer {
    ends: (DFA, dfa::Cache),
    groups: (PikeVM, pikevm::Cache),
}

impl Measurer {
    fn new(pattern: &str) -> Answer<Self> {
        let config = DFA::config()
            .match_kind(MatchKind::All)
            .skip_cache_capacity_check(true);
        let ends = DFA::builder()
            .configure(config)
            .build(pattern)
            .map_err(too_complex)?;
        let config = PikeVM::config().match_kind(MatchKind::All);
        let groups = PikeVM::builder()
            .configure(config)
            .build(pattern)
            .map_err(too_complex)?;
        let (ends_cache, groups_cache) = (ends.create_cache(), groups.create_cache());
        Ok(Self {
            ends: (ends, ends_cache),
            groups: (groups, groups_cache),
        })
    }

    /// Where the preferred match ends, given that some match starts at `start`.
    fn end(
        &mut self,
        text: &str,
        start: usize,
        length: Length,
        steps: &mut usize,
    ) -> Answer<usize> {
        let ((machine, cache), mut end) = (&mut self.ends, start);
        let input = Input::new(text).range(start..).anchored(Anchored::Yes);
        let mut state = machine
            .start_state_forward(cache, &input)
            .map_err(too_complex)?;
        for offset in start..=text.len() {
            // The machine reports a match one byte late.
            let next = match text.as_bytes().get(offset) {
                Some(byte) => machine.next_state(cache, state, *byte),
                None => machine.next_eoi_state(cache, state),
            };
            (state, *steps) = (next.map_err(too_complex)?, *steps + 1);
            end = if state.is_match() { offset } else { end };
            if state.is_dead() || (state.is_match() && length == Length::Shortest) {
                break;
            }
        }
        if *steps > MAX_STEPS {
            Err(too_costly())
        } else {
            Ok(end)
        }
    }

    fn parts(&mut self, text: &str, whole: Range<usize>) -> Vec<Option<Range<usize>>> {
        let (machine, cache) = &mut self.groups;
        if machine.get_nfa().group_info().all_group_len() == 1 {
            return Vec::new();
        }
        let mut captures = machine.create_captures();
        machine.search(
            cache,
            &Input::new(text).range(whole).anchored(Anchored::Yes),
            &mut captures,
        );
        captures
            .iter()
            .skip(1)
            .map(|span| span.map(|it| it.range()))
            .collect()
    }
}

fn too_costly() -> SqlError {
    SqlError::new(
        SqlState::PROGRAM_LIMIT_EXCEEDED,
        "regular expression is too costly to match",
    )
}

fn too_complex(_: impl std::error::Error) -> SqlError {
    invalid("regular expression is too complex")
}
