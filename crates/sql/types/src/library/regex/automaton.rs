//! Compiles and runs automata, and pays for every step.
//!
//! A library's search cannot be stopped, and may cost the product of the text's length and the
//! pattern's size. So the lazy DFA is stepped by hand: a known transition is cheap, and a new one is
//! charged for every state of the pattern.

use std::ops::{ControlFlow, Range};

use base::HashSet;
use base::effort::spend;
use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, NFA};
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchError, MatchErrorKind, MatchKind};

use super::boundaries;
use super::translate::invalid;
use crate::SqlError;
use crate::library::Answer;

/// A pattern is first compiled within the small limit, since its size cannot be told from its text.
const SIZE_LIMITS_BYTES: [usize; 2] = [16 << 10, 1 << 20];
const CACHE_BYTES: usize = 512 << 10;

const EFFORT_FOR_A_PATTERN_BYTE: usize = 128;
const EFFORT_FOR_A_COMPILED_BYTE: usize = 8;
const EFFORT_FOR_A_KNOWN_TRANSITION: usize = 4;
const EFFORT_FOR_A_NEW_TRANSITION: usize = 256;
/// And this much more for each state of the pattern.
pub(super) const EFFORT_FOR_A_STATE: usize = 8;

pub(super) fn compile(pattern: &str, config: thompson::Config) -> Answer<NFA> {
    let within = |limit: usize| {
        spend(EFFORT_FOR_A_PATTERN_BYTE * pattern.len() + EFFORT_FOR_A_COMPILED_BYTE * limit);
        let mut compiler = NFA::compiler();
        // In the C locale, `\B` may hold inside a character.
        compiler.syntax(syntax::Config::new().utf8(false));
        compiler.configure(config.clone().utf8(false).nfa_size_limit(Some(limit)));
        compiler.build(pattern).ok()
    };
    let compiled = SIZE_LIMITS_BYTES.into_iter().find_map(within);
    compiled.ok_or_else(too_complex)
}

pub(super) fn too_complex() -> SqlError {
    invalid("regular expression is too complex")
}

/// `None` if the search is one for [`boundaries`].
fn started(state: Result<LazyStateID, MatchError>) -> Answer<Option<LazyStateID>> {
    match state {
        Ok(state) => Ok(Some(state)),
        Err(error) if matches!(error.kind(), MatchErrorKind::Quit { .. }) => Ok(None),
        Err(_) => Err(too_complex()),
    }
}

/// A lazy DFA that sees every match.
pub(super) struct Automaton {
    dfa: DFA,
    cache: Cache,
    /// The transitions out of matching states that the cache has, which it cannot be asked about,
    known: HashSet<(LazyStateID, u8)>,
    /// and how often it had been cleared when those were noted.
    clearings: usize,
}

impl Automaton {
    pub fn new(nfa: NFA) -> Answer<Self> {
        let config = DFA::config()
            .match_kind(MatchKind::All)
            .unicode_word_boundary(true)
            .cache_capacity(CACHE_BYTES)
            .skip_cache_capacity_check(true);
        let built = DFA::builder().configure(config).build_from_nfa(nfa);
        let dfa = built.map_err(|_| too_complex())?;
        Ok(Self {
            cache: dfa.create_cache(),
            dfa,
            known: HashSet::default(),
            clearings: 0,
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.dfa.get_nfa().memory_usage() + self.cache.memory_usage()
    }

    /// Reads `span`, and shows `visit` each offset at which a match ends, in order. It may start over once.
    pub fn ends(
        &mut self,
        text: &str,
        span: Range<usize>,
        anchored: Anchored,
        mut visit: impl FnMut(usize) -> ControlFlow<()>,
    ) -> Answer<()> {
        let input = Input::new(text).range(span.clone()).anchored(anchored);
        if let Some(mut state) = started(self.dfa.start_state_forward(&mut self.cache, &input))? {
            for offset in span.start..=span.end {
                // The machine reports a match one byte late.
                state = self.step(state, text.as_bytes().get(offset))?;
                let is_match = state.is_match() && text.is_char_boundary(offset);
                if state.is_dead() || state.is_quit() || is_match && visit(offset).is_break() {
                    break;
                }
            }
            if !state.is_quit() {
                return Ok(());
            }
        }
        boundaries::search(self.dfa.get_nfa(), (text, span), anchored, visit);
        Ok(())
    }

    /// Reads `span` backward with a reversed pattern, and says for each of its offsets, from the first
    /// to its end, whether a match starts there.
    pub fn starts(
        &mut self,
        text: &str,
        span: Range<usize>,
        anchored: Anchored,
    ) -> Answer<Vec<bool>> {
        let input = Input::new(text).range(span.clone()).anchored(anchored);
        let mut starts = vec![false; span.len() + 1];
        if let Some(mut state) = started(self.dfa.start_state_reverse(&mut self.cache, &input))? {
            for offset in (span.start..=span.end).rev() {
                state = self.step(state, text.as_bytes()[..offset].last())?;
                starts[offset - span.start] = state.is_match() && text.is_char_boundary(offset);
                if state.is_dead() || state.is_quit() {
                    break;
                }
            }
            if !state.is_quit() {
                return Ok(starts);
            }
        }
        let first = span.start;
        boundaries::search(self.dfa.get_nfa(), (text, span), anchored, |offset| {
            starts[offset - first] = true;
            ControlFlow::Continue(())
        });
        Ok(starts)
    }

    /// `None` is the end of the text.
    #[inline]
    fn step(&mut self, from: LazyStateID, byte: Option<&u8>) -> Answer<LazyStateID> {
        spend(EFFORT_FOR_A_KNOWN_TRANSITION);
        if let (Some(&byte), false) = (byte, from.is_tagged()) {
            let next = self.dfa.next_state_untagged(&self.cache, from, byte);
            if !next.is_unknown() {
                return Ok(next);
            }
        }
        self.step_slowly(from, byte)
    }

    fn step_slowly(&mut self, from: LazyStateID, byte: Option<&u8>) -> Answer<LazyStateID> {
        if self.clearings != self.cache.clear_count() {
            self.clearings = self.cache.clear_count();
            self.known.clear();
        }
        // No text has the byte 0xff, so it stands for the end.
        let class = byte.map_or(u8::MAX, |&byte| self.dfa.byte_classes().get(byte));
        let is_noted = byte.is_none() || from.is_tagged();
        if !(is_noted && self.known.contains(&(from, class))) {
            let states = self.dfa.get_nfa().states().len();
            spend(EFFORT_FOR_A_NEW_TRANSITION + EFFORT_FOR_A_STATE * states);
            self.known.extend(is_noted.then_some((from, class)));
        }
        let next = match byte {
            Some(&byte) => self.dfa.next_state(&mut self.cache, from, byte),
            None => self.dfa.next_eoi_state(&mut self.cache, from),
        };
        next.map_err(|_| too_complex())
    }
}
