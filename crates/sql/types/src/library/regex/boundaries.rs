//! Word boundaries beside characters beyond ASCII.
//!
//! A DFA judges a boundary by one byte on each side, so it gives up at such a character. Its NFA is
//! then simulated as Thompson did, with all threads in step.

use std::ops::{ControlFlow, Range};

use base::effort::spend;
use regex_automata::Anchored;
use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::look::Look;

use super::automaton::EFFORT_FOR_A_STATE;
use crate::Locale;

/// The library's own Unicode boundaries follow its version of Unicode, and so are not used.
pub(super) fn holds(nfa: &NFA, look: Look, text: &str, offset: usize) -> bool {
    let sides = || {
        let is_word = |it: char| it == '_' || Locale::Utf8.is_alphanumeric(it);
        let (before, after) = text.split_at_checked(offset)?;
        let neighbours = [before.chars().next_back(), after.chars().next()];
        Some(neighbours.map(|it| it.is_some_and(is_word)))
    };
    match look {
        Look::WordUnicode => sides().is_some_and(|[before, after]| before != after),
        Look::WordUnicodeNegate => sides().is_some_and(|[before, after]| before == after),
        Look::WordStartUnicode => sides() == Some([false, true]),
        Look::WordEndUnicode => sides() == Some([true, false]),
        _ => nfa.look_matcher().matches(look, text.as_bytes(), offset),
    }
}

/// Reads `span`, backward if `nfa` is reversed, and shows `visit` each offset at which it matches.
pub(super) fn search(
    nfa: &NFA,
    (text, span): (&str, Range<usize>),
    anchored: Anchored,
    mut visit: impl FnMut(usize) -> ControlFlow<()>,
) {
    let is_reverse = nfa.is_reverse();
    spend(nfa.states().len());
    // The last step at which each state was met.
    let mut met = vec![usize::MAX; nfa.states().len()];
    let (mut threads, mut moved) = (Vec::new(), Vec::new());
    for step in 0..=span.len() {
        let (offset, byte) = match is_reverse {
            true => (span.end - step, text.as_bytes()[..span.end - step].last()),
            false => (span.start + step, text.as_bytes().get(span.start + step)),
        };
        if (step == 0 || anchored == Anchored::No) && text.is_char_boundary(offset) {
            threads.push(nfa.start_anchored());
        } else if threads.is_empty() && anchored != Anchored::No {
            return;
        }
        while let Some(state) = threads.pop() {
            spend(EFFORT_FOR_A_STATE);
            if std::mem::replace(&mut met[state], step) == step {
                continue;
            }
            match nfa.state(state) {
                State::ByteRange { trans } => {
                    moved.extend(byte.and_then(|&it| trans.matches_byte(it).then_some(trans.next)));
                }
                State::Sparse(sparse) => moved.extend(byte.and_then(|&it| sparse.matches_byte(it))),
                State::Dense(dense) => moved.extend(byte.and_then(|&it| dense.matches_byte(it))),
                State::Look { look, next } => {
                    let look = if is_reverse { look.reversed() } else { *look };
                    threads.extend(holds(nfa, look, text, offset).then_some(*next));
                }
                State::Union { alternates } => threads.extend(alternates),
                State::BinaryUnion { alt1, alt2 } => threads.extend([alt1, alt2]),
                State::Capture { next, .. } => threads.push(*next),
                State::Match { .. } if visit(offset).is_break() => return,
                State::Match { .. } | State::Fail => {}
            }
        }
        std::mem::swap(&mut threads, &mut moved);
    }
}
