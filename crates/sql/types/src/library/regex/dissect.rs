//! Shares the text of a match out among its groups, by the rules of PostgreSQL's manual (9.7.3.5).
//!
//! From left to right, each part of a pattern takes the most text that it can, or the least if it is
//! lazy, while leaving the rest of the pattern a match. One pass backward finds where the rest can
//! start, and one pass forward finds where the part can end.

use std::collections::hash_map::Entry;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;

use base::HashMap;
use base::effort::spend;
use regex_automata::Anchored;
use regex_automata::nfa::thompson::{self, WhichCaptures};

use super::automaton::{Automaton, compile};
use super::translate::Translation;
use super::tree::{Count, Length, Node, Shape};
use crate::effort::BYTE;
use crate::library::Answer;

/// How much memory the compiled parts of one pattern may keep.
const MAX_KEPT_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Direction {
    Forward,
    Backward,
}

/// The parts of one pattern that have been compiled so far.
#[derive(Default)]
pub(super) struct Parts(HashMap<(String, Direction), Automaton>);

struct Dissection<'a> {
    parts: &'a mut Parts,
    pattern: &'a str,
    text: &'a str,
    groups: Vec<Option<Range<usize>>>,
}

/// For each offset of a span, its end included, whether some pattern matches from there to the end.
struct Starts {
    first: usize,
    flags: Vec<bool>,
}

impl Parts {
    /// What each group captures, given that the pattern matches `whole`.
    pub fn groups(
        &mut self,
        translation: &Translation,
        tree: &Node,
        (text, whole): (&str, Range<usize>),
    ) -> Answer<Vec<Option<Range<usize>>>> {
        spend(BYTE * translation.groups.len());
        let mut dissection = Dissection {
            parts: self,
            pattern: &translation.pattern,
            text,
            groups: vec![None; translation.groups.len()],
        };
        dissection.share(tree, whole)?;
        Ok(dissection.groups)
    }

    fn get(&mut self, pattern: &str, direction: Direction) -> Answer<&mut Automaton> {
        spend(BYTE * (pattern.len() + self.0.len()));
        if self.0.values().map(Automaton::size_bytes).sum::<usize>() > MAX_KEPT_BYTES {
            self.0.clear();
        }
        Ok(match self.0.entry((pattern.to_owned(), direction)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let config = thompson::Config::new().reverse(direction == Direction::Backward);
                let nfa = compile(pattern, config.which_captures(WhichCaptures::None))?;
                place.insert(Automaton::new(nfa)?)
            }
        })
    }
}

impl Starts {
    fn has(&self, offset: usize) -> bool {
        self.flags[offset - self.first]
    }
}

impl Dissection<'_> {
    /// `node` is known to match `span`.
    fn share(&mut self, node: &Node, span: Range<usize>) -> Answer<()> {
        match &node.shape {
            _ if !node.captures => Ok(()),
            Shape::Plain | Shape::Reference(_) => Ok(()),
            Shape::Group(number, inner) => {
                self.groups[*number] = Some(span.clone());
                self.share(inner, span)
            }
            Shape::Sequence(parts) => self.share_in_turn(parts, span),
            Shape::Choice(branches) => {
                for (place, branch) in branches.iter().enumerate() {
                    if place + 1 == branches.len() || self.matches(branch, span.clone())? {
                        return self.share(branch, span);
                    }
                }
                Ok(())
            }
            Shape::Repeat(atom, count) => match self.last_round(node, atom, *count, span)? {
                Some(last) => self.share(atom, last),
                None => Ok(()),
            },
        }
    }

    fn share_in_turn(&mut self, parts: &[Node], mut span: Range<usize>) -> Answer<()> {
        let (pattern, end) = (self.pattern, parts.last().map_or(0, |it| it.span.end));
        let wanted = parts.iter().rposition(|it| it.captures);
        for part in &parts[..wanted.map_or(0, |last| last + 1)] {
            let middle = match &pattern[part.span.end..end] {
                "" => span.end,
                rest => self.split(&pattern[part.span.clone()], part.length, rest, span.clone())?,
            };
            self.share(part, span.start..middle)?;
            span.start = middle;
        }
        Ok(())
    }

    /// What the last round of `repeat` matched, which is all that the groups in it keep.
    fn last_round(
        &mut self,
        repeat: &Node,
        atom: &Node,
        count: Count,
        mut span: Range<usize>,
    ) -> Answer<Option<Range<usize>>> {
        let once = &self.pattern[atom.span.clone()];
        let after = |rounds| format!("{once}{}", count.after(rounds));
        if count.least > 0 {
            let start = self.split(&after(1), repeat.length, once, span.clone())?;
            return Ok(Some(start..span.end));
        }
        if span.is_empty() {
            let has_round = atom.length != Length::Shortest && self.matches(atom, span.clone())?;
            return Ok(has_round.then_some(span));
        }
        let (mut rounds, mut starts) = (1, self.starts(&after(1), span.clone())?);
        loop {
            let is_fit = |end| end > span.start && starts.has(end);
            match self.end(once, atom.length, span.clone(), is_fit)? {
                Some(end) if end < span.end => (span.start, rounds) = (end, rounds + 1),
                _ => return Ok(Some(span)),
            }
            if count.most.is_some() {
                starts = self.starts(&after(rounds), span.clone())?;
            }
        }
    }

    /// Where `left` ends and `right` starts, given that together they match `span`.
    fn split(
        &mut self,
        left: &str,
        length: Length,
        right: &str,
        span: Range<usize>,
    ) -> Answer<usize> {
        let starts = self.starts(right, span.clone())?;
        let end = self.end(left, length, span.clone(), |end| starts.has(end))?;
        Ok(end.unwrap_or(span.start))
    }

    fn matches(&mut self, node: &Node, span: Range<usize>) -> Answer<bool> {
        let (pattern, last) = (&self.pattern[node.span.clone()], span.end);
        Ok(self
            .end(pattern, node.length, span, |end| end == last)?
            .is_some())
    }

    /// The preferred one of the fit ends that a match from the start of `span` has within it.
    fn end(
        &mut self,
        pattern: &str,
        length: Length,
        span: Range<usize>,
        is_fit: impl Fn(usize) -> bool,
    ) -> Answer<Option<usize>> {
        let (mut best, forward) = (None, self.parts.get(pattern, Direction::Forward)?);
        forward.ends(self.text, span, Anchored::Yes, |end| {
            best = Some(end).filter(|&end| is_fit(end)).or(best);
            match (best, length) {
                (Some(_), Length::Shortest) => Break(()),
                _ => Continue(()),
            }
        })?;
        Ok(best)
    }

    fn starts(&mut self, pattern: &str, span: Range<usize>) -> Answer<Starts> {
        let (first, backward) = (span.start, self.parts.get(pattern, Direction::Backward)?);
        let flags = backward.starts(self.text, span, Anchored::Yes)?;
        Ok(Starts { first, flags })
    }
}
