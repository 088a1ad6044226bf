//! Tests for a match of a pattern with lookaround or back references, which no DFA can run.
//!
//! The translation leaves a [`Group`] in place of each of those. The pattern's NFA
//! is then simulated as Thompson did, with all of its threads in step. A thread also carries what its
//! groups have matched, if anything refers to them, and equal threads are merged. So the time is
//! polynomial where backtracking would be exponential, and each step is paid for.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};

use base::HashSet;
use base::effort::spend;
use regex_automata::Anchored;
use regex_automata::nfa::thompson::{self, NFA, State};
use regex_automata::util::primitives::StateID;
use smallvec::{SmallVec, smallvec};

use super::automaton::{compile, too_complex};
use super::boundaries;
use super::translate::{Group, Lookaround, Side, Translation};
use crate::Locale;
use crate::library::Answer;

/// The most threads that one simulation may hold, which bounds its memory.
const MAX_THREADS: usize = 1 << 18;
const EFFORT_FOR_A_THREAD: usize = 48;
const UNSET: u32 = u32::MAX;

pub(super) struct Simulation {
    nfa: NFA,
    /// What each of the NFA's groups is for.
    roles: Vec<Role>,
    /// How many groups are referred to.
    remembered: usize,
    locale: Locale,
}

enum Role {
    Nothing,
    /// Keeps what it matches at this place among a thread's spans.
    Remember(usize),
    Demand(usize),
    Repeat {
        place: usize,
        ignores_case: bool,
    },
    Look(Lookaround<Simulation>),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Thread {
    state: StateID,
    spans: SmallVec<[[u32; 2]; 2]>,
}

impl Simulation {
    pub fn new(translation: &Translation, locale: Locale) -> Answer<Self> {
        let nfa = compile(&translation.pattern, thompson::Config::new())?;
        let mut referred = Vec::from_iter(translation.groups.iter().filter_map(Group::refers_to));
        referred.sort_unstable();
        referred.dedup();
        let place = |number| referred.binary_search(number).ok();
        let mut roles = vec![Role::Nothing];
        for group in &translation.groups {
            roles.push(match group {
                Group::Numbered(number) => place(number).map_or(Role::Nothing, Role::Remember),
                Group::Demand(to) => Role::Demand(place(to).ok_or_else(too_complex)?),
                Group::BackReference { to, ignores_case } => Role::Repeat {
                    place: place(to).ok_or_else(too_complex)?,
                    ignores_case: *ignores_case,
                },
                Group::Lookaround(look) => Role::Look(Lookaround {
                    body: Self::new(&look.body, locale)?,
                    side: look.side,
                    is_negated: look.is_negated,
                }),
            });
        }
        let remembered = referred.len();
        Ok(Self {
            nfa,
            roles,
            remembered,
            locale,
        })
    }

    /// `text` is what the pattern's alphabet makes of `original`.
    pub fn is_match(&self, text: &str, original: &str) -> Answer<bool> {
        Run::new(self, text, original).ends(0, Anchored::No, &mut |_| Break(()))
    }

    pub fn size_bytes(&self) -> usize {
        let inner = self.roles.iter().map(|role| match role {
            Role::Look(look) => look.body.size_bytes(),
            _ => 0,
        });
        self.nfa.memory_usage() + inner.sum::<usize>()
    }
}

/// One simulation's work on one text.
struct Run<'a> {
    simulation: &'a Simulation,
    text: &'a str,
    /// What back references compare.
    original: &'a str,
    /// For each lookaround that has been met, by its group: its own run, and for a lookbehind the
    /// offsets at which its body's matches end.
    inner: BTreeMap<usize, (Run<'a>, Vec<u32>)>,
}

impl<'a> Run<'a> {
    fn new(simulation: &'a Simulation, text: &'a str, original: &'a str) -> Self {
        Self {
            simulation,
            text,
            original,
            inner: BTreeMap::new(),
        }
    }

    /// Shows `visit` each offset at which a match ends, and says whether that stopped the run.
    fn ends(
        &mut self,
        start: usize,
        anchored: Anchored,
        visit: &mut dyn FnMut(usize) -> ControlFlow<()>,
    ) -> Answer<bool> {
        let nfa = &self.simulation.nfa;
        let first = Thread {
            state: nfa.start_anchored(),
            spans: smallvec![[UNSET; 2]; self.simulation.remembered],
        };
        // A thread that has matched a back reference waits here for the others to catch up.
        let mut waiting = BTreeMap::from([(start, vec![first.clone()])]);
        let (mut seen, mut waiting_count) = (HashSet::default(), 1);
        while let Some((offset, mut threads)) = waiting.pop_first() {
            waiting_count -= threads.len();
            let next_character = self.text.ceil_char_boundary(offset + 1);
            if anchored == Anchored::No
                && self.text.is_char_boundary(offset)
                && next_character > offset
            {
                waiting
                    .entry(next_character)
                    .or_default()
                    .push(first.clone());
                waiting_count += 1;
            }
            spend(EFFORT_FOR_A_THREAD + seen.capacity());
            seen.clear();
            while let Some(thread) = threads.pop() {
                spend(EFFORT_FOR_A_THREAD);
                if seen.len() + waiting_count + threads.len() > MAX_THREADS {
                    return Err(too_complex());
                }
                if !seen.insert(thread.clone()) {
                    continue;
                }
                if matches!(nfa.state(thread.state), State::Match { .. })
                    && visit(offset).is_break()
                {
                    return Ok(true);
                }
                if let Some((later, thread)) = self.advance(thread, offset, &mut threads)? {
                    waiting.entry(later).or_default().push(thread);
                    waiting_count += 1;
                }
            }
        }
        Ok(false)
    }

    /// Adds to `here` what `thread` becomes without reading, or returns where reading takes it.
    fn advance(
        &mut self,
        thread: Thread,
        offset: usize,
        here: &mut Vec<Thread>,
    ) -> Answer<Option<(usize, Thread)>> {
        let (nfa, bytes) = (&self.simulation.nfa, self.text.as_bytes());
        let at = |state: &StateID| Thread {
            state: *state,
            spans: thread.spans.clone(),
        };
        let mut read = None;
        match nfa.state(thread.state) {
            State::ByteRange { trans } => read = trans.matches(bytes, offset).then_some(trans.next),
            State::Sparse(sparse) => read = sparse.matches(bytes, offset),
            State::Dense(dense) => read = dense.matches(bytes, offset),
            State::Look { look, next } => {
                let holds = boundaries::holds(nfa, *look, self.text, offset);
                here.extend(holds.then(|| at(next)));
            }
            State::Union { alternates } => here.extend(alternates.iter().map(at)),
            State::BinaryUnion { alt1, alt2 } => here.extend([alt1, alt2].map(at)),
            State::Capture { next, slot, .. } => {
                match self.pass_group(at(next), slot.as_usize(), offset)? {
                    Some((later, thread)) if later == offset => here.push(thread),
                    passed => return Ok(passed),
                }
            }
            State::Fail | State::Match { .. } => {}
        }
        Ok(read.map(|state| (offset + 1, Thread { state, ..thread })))
    }

    /// Takes `thread` past the start of a group, if `slot` is even, or else past its end.
    fn pass_group(
        &mut self,
        mut thread: Thread,
        slot: usize,
        offset: usize,
    ) -> Answer<Option<(usize, Thread)>> {
        let (simulation, group) = (self.simulation, slot / 2);
        let mut later = offset;
        match (&simulation.roles[group], slot % 2) {
            (Role::Remember(place), 0) => thread.spans[*place] = [offset as u32, UNSET],
            (Role::Remember(place), _) => thread.spans[*place][1] = offset as u32,
            (Role::Demand(place), 0) if thread.spans[*place][1] == UNSET => return Ok(None),
            (Role::Look(look), 0) if !self.looks(group, look, offset)? => return Ok(None),
            (
                &Role::Repeat {
                    place,
                    ignores_case,
                },
                0,
            ) => {
                let repeated = self.repeats(thread.spans[place], offset, ignores_case);
                let (Some(length), State::ByteRange { trans: stand_in }) =
                    (repeated, simulation.nfa.state(thread.state))
                else {
                    return Ok(None);
                };
                (thread.state, later) = (stand_in.next, offset + length);
            }
            _ => {}
        }
        Ok(Some((later, thread)))
    }

    /// The length of the text at `offset` that is the same as `span`, if there is any.
    fn repeats(&self, [start, end]: [u32; 2], offset: usize, ignores_case: bool) -> Option<usize> {
        let wanted = self.original.get(start as usize..end as usize)?;
        let rest = self.original.get(offset..)?;
        spend(wanted.len());
        if !ignores_case {
            return rest.starts_with(wanted).then_some(wanted.len());
        }
        // The cases of a letter may differ in length.
        let (mut found, lower) = (rest.chars(), |it| self.simulation.locale.to_lower(it));
        let is_same = (wanted.chars()).all(|it| found.next().map(lower) == Some(lower(it)));
        is_same.then(|| rest.len() - found.as_str().len())
    }

    fn looks(
        &mut self,
        group: usize,
        look: &'a Lookaround<Simulation>,
        offset: usize,
    ) -> Answer<bool> {
        if !self.inner.contains_key(&group) {
            let (mut run, mut ends) = (Run::new(&look.body, self.text, self.original), Vec::new());
            if look.side == Side::Behind {
                run.ends(0, Anchored::No, &mut |end| {
                    ends.push(end as u32);
                    Continue(())
                })?;
            }
            self.inner.insert(group, (run, ends));
        }
        let (run, ends) = self.inner.get_mut(&group).expect("it has been met");
        let is_found = match look.side {
            Side::Ahead => run.ends(offset, Anchored::Yes, &mut |_| Break(()))?,
            Side::Behind => ends.binary_search(&(offset as u32)).is_ok(),
        };
        Ok(is_found != look.is_negated)
    }
}
