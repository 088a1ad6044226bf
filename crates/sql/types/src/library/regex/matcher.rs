//! Finding matches as POSIX has them.
//!
//! Of the matches that start earliest, PostgreSQL takes the longest, or the shortest if the pattern
//! starts with a lazy quantifier. So one pass backward finds where matches start, and an anchored
//! search that sees every match finds the end.
//!
//! A pattern with lookaround or back references may be used only to ask whether there is a match.

use std::cell::{OnceCell, RefCell};
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::rc::Rc;

use base::effort::spend;
use regex_automata::Anchored;
use regex_automata::nfa::thompson::{self, NFA, WhichCaptures};

use super::alphabet::Alphabet;
use super::automaton::{Automaton, compile};
use super::dissect::Parts;
use super::flags::Flags;
use super::references::References;
use super::simulation::Simulation;
use super::translate::{Translation, translate};
use super::tree::{Length, Node};
use crate::SqlError;
use crate::composite::check_count;
use crate::library::{Answer, check_size};

/// How many compiled patterns each thread keeps, and how large they may be between them.
const MAX_REMEMBERED: usize = 32;
const MAX_REMEMBERED_BYTES: usize = 4 << 20;
const EFFORT_FOR_A_MATCH: usize = 256;

thread_local! {
    /// The latest used is last.
    static REMEMBERED: RefCell<Vec<Rc<Matcher>>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct Matcher {
    pattern: String,
    flags: Flags,
    translation: Translation,
    alphabet: Alphabet,
    engine: Engine,
}

enum Engine {
    Regular(Box<Regular>),
    Simulated(Simulation),
    Referring(References),
}

struct Regular {
    nfa: NFA,
    tree: Node,
    parts: RefCell<Parts>,
    forward: RefCell<Automaton>,
    backward: OnceCell<Answer<RefCell<Automaton>>>,
}

/// Byte offsets.
pub(super) struct Groups {
    pub whole: Range<usize>,
    pub parts: Vec<Option<Range<usize>>>,
}

impl Matcher {
    pub fn get(pattern: &str, flags: Flags) -> Answer<Rc<Self>> {
        REMEMBERED.with_borrow_mut(|remembered| {
            let is_wanted = |it: &Rc<Self>| it.pattern == pattern && it.flags == flags;
            if let Some(place) = remembered.iter().rposition(is_wanted) {
                remembered[place..].rotate_left(1);
            } else {
                let matcher = Self::compile(pattern, flags)?;
                while remembered.len() >= MAX_REMEMBERED
                    || remembered.iter().map(|it| it.size_bytes()).sum::<usize>()
                        > MAX_REMEMBERED_BYTES
                {
                    remembered.remove(0);
                }
                remembered.push(matcher.into());
            }
            Ok(remembered[remembered.len() - 1].clone())
        })
    }

    fn compile(pattern: &str, flags: Flags) -> Answer<Self> {
        let (translation, alphabet) = translate(pattern, flags)?;
        let engine = if translation.is_regular() {
            let nfa = compile(&translation.pattern, thompson::Config::new())?;
            Engine::Regular(Box::new(Regular {
                forward: Automaton::new(nfa.clone())?.into(),
                backward: OnceCell::new(),
                tree: Node::parse(&translation)?,
                parts: RefCell::default(),
                nfa,
            }))
        } else if translation.groups.iter().any(|it| it.refers_to().is_some()) {
            Engine::Referring(References::new(&translation, flags.locale)?)
        } else {
            Engine::Simulated(Simulation::new(&translation)?)
        };
        Ok(Self {
            pattern: pattern.to_owned(),
            flags,
            translation,
            alphabet,
            engine,
        })
    }

    fn size_bytes(&self) -> usize {
        match &self.engine {
            Engine::Regular(regular) => regular.nfa.memory_usage(),
            Engine::Simulated(simulation) => simulation.size_bytes(),
            Engine::Referring(references) => references.size_bytes(),
        }
    }

    pub fn is_match(&self, text: &str) -> Answer<bool> {
        let reduced = self.alphabet.reduce(text);
        match &self.engine {
            Engine::Regular(regular) => {
                Ok((regular.end(&reduced, 0, Anchored::No, Length::Shortest)?).is_some())
            }
            Engine::Simulated(simulation) => Ok(simulation.is_match(&reduced)),
            Engine::Referring(references) => references.is_match(&reduced, text),
        }
    }

    pub fn find(&self, text: &str) -> Answer<Option<Groups>> {
        Ok(self.find_all(text, 0, 1)?.pop())
    }

    /// The first `count` matches that do not overlap.
    pub fn find_all(&self, text: &str, mut from: usize, count: usize) -> Answer<Vec<Groups>> {
        let Engine::Regular(regular) = &self.engine else {
            let error =
                SqlError::unsupported("extracting a match with lookaround or a back reference");
            return Err(error.with_hint("Such a pattern can be tested, with ~ or regexp_like."));
        };
        let text = &*self.alphabet.reduce(text);
        let (first, starts) = (from, regular.starts(&self.translation, text, from)?);
        let mut all = Vec::new();
        while all.len() < count
            && let Some(start) = (from..=text.len()).find(|offset| starts[offset - first])
            && let Some(end) = regular.end(text, start, Anchored::Yes, regular.tree.length)?
        {
            spend(EFFORT_FOR_A_MATCH);
            let (whole, translation) = (start..end, &self.translation);
            let parts = (regular.parts.borrow_mut()).groups(
                translation,
                &regular.tree,
                (text, start..end),
            )?;
            check_size(parts.iter().skip(1).flatten().map(Range::len).sum())?;
            check_count(all.len() * (1 + parts.len()))?;
            from = end.max(start + 1);
            all.push(Groups { whole, parts });
        }
        Ok(all)
    }
}

impl Regular {
    /// For each offset from `from` on, whether a match starts there.
    fn starts(&self, translation: &Translation, text: &str, from: usize) -> Answer<Vec<bool>> {
        let backward = self.backward.get_or_init(|| {
            let config = thompson::Config::new().reverse(true);
            let config = config.which_captures(WhichCaptures::None);
            Ok(Automaton::new(compile(&translation.pattern, config)?)?.into())
        });
        let backward = backward.as_ref().map_err(Clone::clone)?;
        backward
            .borrow_mut()
            .starts(text, from..text.len(), Anchored::No)
    }

    /// Where the preferred match ends, if there is any.
    fn end(
        &self,
        text: &str,
        start: usize,
        anchored: Anchored,
        length: Length,
    ) -> Answer<Option<usize>> {
        let mut end = None;
        self.forward
            .borrow_mut()
            .ends(text, start..text.len(), anchored, |offset| {
                end = Some(offset);
                match length {
                    Length::Shortest => Break(()),
                    Length::Either | Length::Longest => Continue(()),
                }
            })?;
        Ok(end)
    }
}
