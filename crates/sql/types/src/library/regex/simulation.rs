//! Tests for a match of a pattern with lookaround, which no DFA can run.
//!
//! The translation leaves a [`Group`] in place of each lookaround. The pattern's NFA is then
//! simulated as Thompson did, with all of its threads in step, and each step is paid for.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};

use base::HashSet;
use base::effort::spend;
use regex_automata::Anchored;
use regex_automata::nfa::thompson::{self, NFA, State};
use regex_automata::util::primitives::StateID;

use super::automaton::compile;
use super::boundaries;
use super::translate::{Group, Lookaround, Side, Translation};
use crate::library::Answer;

const EFFORT_FOR_A_THREAD: usize = 48;

pub(super) struct Simulation {
    nfa: NFA,
    /// The lookaround, if any, whose place each of the NFA's groups marks.
    looks: Vec<Option<Lookaround<Simulation>>>,
}

impl Simulation {
    pub fn new(translation: &Translation) -> Answer<Self> {
        let nfa = compile(&translation.pattern, thompson::Config::new())?;
        let mut looks = vec![None];
        for group in &translation.groups {
            looks.push(match group {
                Group::Lookaround(look) => Some(Lookaround {
                    body: Self::new(&look.body)?,
                    side: look.side,
                    is_negated: look.is_negated,
                }),
                _ => None,
            });
        }
        Ok(Self { nfa, looks })
    }

    pub fn is_match(&self, text: &str) -> bool {
        Run::new(self, text).ends(0, Anchored::No, &mut |_| Break(()))
    }

    pub fn size_bytes(&self) -> usize {
        let inner = self.looks.iter().flatten().map(|it| it.body.size_bytes());
        self.nfa.memory_usage() + inner.sum::<usize>()
    }
}

/// One simulation's work on one text.
pub(super) struct Run<'a> {
    simulation: &'a Simulation,
    text: &'a str,
    /// For each lookaround that has been met, by its group: its own run, and for a lookbehind the
    /// offsets at which its body's matches end.
    inner: BTreeMap<usize, (Run<'a>, Vec<u32>)>,
}

impl<'a> Run<'a> {
    pub fn new(simulation: &'a Simulation, text: &'a str) -> Self {
        Self {
            simulation,
            text,
            inner: BTreeMap::new(),
        }
    }

    /// Shows `visit` each offset at which a match ends, and says whether that stopped the run.
    pub fn ends(
        &mut self,
        start: usize,
        anchored: Anchored,
        visit: &mut dyn FnMut(usize) -> ControlFlow<()>,
    ) -> bool {
        let nfa = &self.simulation.nfa;
        let (mut threads, mut next, mut seen) = (Vec::new(), Vec::new(), HashSet::default());
        for offset in start..=self.text.len() {
            if offset == start || anchored == Anchored::No && self.text.is_char_boundary(offset) {
                threads.push(nfa.start_anchored());
            } else if threads.is_empty() && anchored == Anchored::Yes {
                break;
            }
            spend(EFFORT_FOR_A_THREAD + seen.capacity());
            seen.clear();
            while let Some(thread) = threads.pop() {
                spend(EFFORT_FOR_A_THREAD);
                if !seen.insert(thread) {
                    continue;
                }
                if matches!(nfa.state(thread), State::Match { .. }) && visit(offset).is_break() {
                    return true;
                }
                next.extend(self.advance(thread, offset, &mut threads));
            }
            std::mem::swap(&mut threads, &mut next);
        }
        false
    }

    /// Adds to `here` what `thread` becomes without reading, or returns where reading takes it.
    fn advance(
        &mut self,
        thread: StateID,
        offset: usize,
        here: &mut Vec<StateID>,
    ) -> Option<StateID> {
        let (Simulation { nfa, looks }, bytes) = (self.simulation, self.text.as_bytes());
        match nfa.state(thread) {
            State::ByteRange { trans } => {
                return trans.matches(bytes, offset).then_some(trans.next);
            }
            State::Sparse(sparse) => return sparse.matches(bytes, offset),
            State::Dense(dense) => return dense.matches(bytes, offset),
            State::Look { look, next } => {
                here.extend(boundaries::holds(nfa, *look, self.text, offset).then_some(next));
            }
            State::Union { alternates } => here.extend(alternates),
            State::BinaryUnion { alt1, alt2 } => here.extend([alt1, alt2]),
            State::Capture { next, slot, .. } => {
                let (group, is_start) = (slot.as_usize() / 2, slot.as_usize() % 2 == 0);
                let look = looks[group].as_ref().filter(|_| is_start);
                here.extend(
                    look.is_none_or(|it| self.looks(group, it, offset))
                        .then_some(next),
                );
            }
            State::Fail | State::Match { .. } => {}
        }
        None
    }

    fn looks(&mut self, group: usize, look: &'a Lookaround<Simulation>, offset: usize) -> bool {
        let (run, ends) = self.inner.entry(group).or_insert_with(|| {
            let (mut run, mut ends) = (Run::new(&look.body, self.text), Vec::new());
            if look.side == Side::Behind {
                run.ends(0, Anchored::No, &mut |end| {
                    ends.push(end as u32);
                    Continue(())
                });
            }
            (run, ends)
        });
        let is_found = match look.side {
            Side::Ahead => run.ends(offset, Anchored::Yes, &mut |_| Break(())),
            Side::Behind => ends.binary_search(&(offset as u32)).is_ok(),
        };
        is_found != look.is_negated
    }
}
