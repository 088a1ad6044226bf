//! Tests for a match of a pattern with back references, as PostgreSQL does.
//!
//! That is not to try every way of sharing the text among the groups. The neighbours in a sequence,
//! and the rounds of a repetition, try each boundary in their order of preference. But a part that
//! has been given its text keeps the first way that it finds to share it out. So `^(a+)*\1$` does
//! not match `aaa`: whatever `(a+)*` is given, its one round takes it all.
//!
//! A part's *outline* is the part with each reference replaced by the pattern of its group. It
//! matches whatever the part does, and so says which boundaries are worth trying.

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;

use base::effort::spend;
use base::{HashMap, HashSet};
use regex_automata::Anchored;

use super::automaton::too_complex;
use super::simulation::{Run, Simulation};
use super::translate::{Group, Translation};
use super::tree::{Count, Length, Node, Shape};
use crate::Locale;
use crate::library::Answer;

/// How much memory the outlines of one pattern may take, and so may the dead ends of one search.
const MAX_BYTES: usize = 8 << 20;
const MAX_BOUNDARIES: usize = 1 << 21;
/// How long a chain of references to groups that hold references may be.
const MAX_CHAIN: usize = 100;
const EFFORT_FOR_A_STEP: usize = 64;

type Span = Range<usize>;

pub(super) struct References {
    whole: Part,
    outlines: Vec<Simulation>,
    /// How many groups are referred to.
    places: usize,
    locale: Locale,
}

struct Part {
    outline: usize,
    length: Length,
    /// Where the groups in it that are referred to keep their text.
    places: Range<usize>,
    kind: Kind,
}

enum Kind {
    /// Its outline says all that there is to know.
    Plain,
    Capture(usize, Box<Part>),
    Reference(Reference),
    Sequence(Vec<Part>),
    Choice(Vec<Part>),
    Rounds(Box<Part>, Count),
}

struct Reference {
    place: usize,
    ignores_case: bool,
    count: Count,
}

impl References {
    pub fn new(translation: &Translation, locale: Locale) -> Answer<Self> {
        let mut referred = Vec::from_iter(translation.groups.iter().filter_map(Group::refers_to));
        referred.sort_unstable_by_key(|span| span.start);
        referred.dedup();
        let mut builder = Builder {
            translation,
            referred,
            outlines: Vec::new(),
            size_bytes: 0,
        };
        Ok(Self {
            whole: builder.part(&Node::parse(translation)?)?,
            outlines: builder.outlines,
            places: builder.referred.len(),
            locale,
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.outlines.iter().map(Simulation::size_bytes).sum()
    }

    /// `text` is what the pattern's alphabet makes of `original`.
    pub fn is_match(&self, text: &str, original: &str) -> Answer<bool> {
        let mut search = Search {
            pattern: self,
            text,
            original,
            runs: HashMap::default(),
            captured: vec![None; self.places],
        };
        let mut from = 0;
        while let Some(end) = search.earliest_end(from) {
            for start in (from..=end).filter(|start| text.is_char_boundary(*start)) {
                if search.matches_from(start)? {
                    return Ok(true);
                }
            }
            // PostgreSQL does not search afresh from the very end, and may so miss an empty match there.
            from = text.ceil_char_boundary(end + 1);
            if from == text.len() {
                break;
            }
        }
        Ok(false)
    }
}

struct Builder<'a> {
    translation: &'a Translation,
    /// The groups that are referred to, by place.
    referred: Vec<Span>,
    outlines: Vec<Simulation>,
    size_bytes: usize,
}

impl Builder<'_> {
    fn part(&mut self, node: &Node) -> Answer<Part> {
        let places = self.place(node.span.start)..self.place(node.span.end);
        let mut all = |nodes: &[Node]| nodes.iter().map(|it| self.part(it)).collect::<Answer<_>>();
        let kind = match &node.shape {
            _ if places.is_empty() && !node.refers => Kind::Plain,
            Shape::Plain => Kind::Plain,
            Shape::Sequence(nodes) => Kind::Sequence(all(nodes)?),
            Shape::Choice(nodes) => Kind::Choice(all(nodes)?),
            Shape::Group(_, inner) if self.referred.get(places.start) == Some(&node.span) => {
                Kind::Capture(places.start, self.part(inner)?.into())
            }
            Shape::Group(_, inner) => return self.part(inner),
            Shape::Reference(group) => self.reference(*group, Count::ONCE),
            Shape::Repeat(atom, count) => self.repetition(node, atom, *count)?,
        };
        Ok(Part {
            outline: self.outline(node.span.clone(), "")?,
            length: node.length,
            places,
            kind,
        })
    }

    fn repetition(&mut self, node: &Node, atom: &Node, count: Count) -> Answer<Kind> {
        if let Shape::Reference(group) = atom.shape {
            return Ok(self.reference(group, count));
        }
        let last = self.part(atom)?;
        if count.least == 0 || atom.refers {
            return Ok(Kind::Rounds(last.into(), count));
        }
        // All the rounds before the last take their text as one.
        let earlier = Part {
            outline: self.outline(atom.span.clone(), &count.after(1))?,
            length: node.length,
            places: last.places.start..last.places.start,
            kind: Kind::Plain,
        };
        Ok(Kind::Sequence(vec![earlier, last]))
    }

    fn reference(&self, group: usize, count: Count) -> Kind {
        let Group::BackReference { to, ignores_case } = &self.translation.groups[group] else {
            unreachable!("the tree was made from this translation");
        };
        Kind::Reference(Reference {
            place: self.place(to.start),
            ignores_case: *ignores_case,
            count,
        })
    }

    /// That of the first group that starts at `offset` of the pattern, or later.
    fn place(&self, offset: usize) -> usize {
        self.referred.partition_point(|span| span.start < offset)
    }

    fn outline(&mut self, span: Span, quantifier: &str) -> Answer<usize> {
        let mut outline = Translation::default();
        self.write_outline(span, 0, &mut outline)?;
        outline.pattern += quantifier;
        let simulation = Simulation::new(&outline)?;
        self.size_bytes += simulation.size_bytes();
        if self.size_bytes > MAX_BYTES {
            return Err(too_complex());
        }
        self.outlines.push(simulation);
        Ok(self.outlines.len() - 1)
    }

    /// `chain` references have led here. A reference repeats its group's text, and not its constraints.
    fn write_outline(&self, mut span: Span, chain: usize, output: &mut Translation) -> Answer<()> {
        let Translation {
            pattern,
            groups,
            landmarks,
        } = self.translation;
        spend(EFFORT_FOR_A_STEP + span.len());
        if chain > MAX_CHAIN || output.pattern.len() > MAX_BYTES {
            return Err(too_complex());
        }
        let [first, last] =
            [span.start, span.end].map(|at| landmarks.partition_point(|it| it.span.start < at));
        for landmark in &landmarks[first..last] {
            output.pattern += &pattern[span.start..landmark.span.start];
            span.start = landmark.span.end;
            match landmark.group.map(|group| &groups[group]) {
                Some(Group::Numbered) => {
                    output.pattern += "(?:";
                    span.start = landmark.span.start + 1;
                }
                Some(Group::BackReference { to, .. }) => {
                    self.write_outline(to.clone(), chain + 1, output)?;
                }
                _ if chain > 0 => {}
                lookaround => {
                    output.pattern += &pattern[landmark.span.clone()];
                    output.groups.extend(lookaround.cloned());
                }
            }
        }
        output.pattern += &pattern[span];
        Ok(())
    }
}

/// One pattern's work on one text.
struct Search<'a> {
    pattern: &'a References,
    text: &'a str,
    /// What references compare.
    original: &'a str,
    /// By outline.
    runs: HashMap<usize, Run<'a>>,
    captured: Vec<Option<Span>>,
}

/// That the part or round of this number, counted from 0, might match this span.
type Step = (usize, Span);

impl<'a> Search<'a> {
    fn run(&mut self, part: &Part) -> &mut Run<'a> {
        let (outline, text) = (&self.pattern.outlines[part.outline], self.text);
        (self.runs.entry(part.outline)).or_insert_with(|| Run::new(outline, text))
    }

    /// Of the matches of the whole outline that start at `from` or later.
    fn earliest_end(&mut self, from: usize) -> Option<usize> {
        let mut earliest = None;
        let run = self.run(&self.pattern.whole);
        run.ends(from, Anchored::No, &mut |end| {
            earliest = Some(end);
            Break(())
        });
        earliest
    }

    fn matches_from(&mut self, start: usize) -> Answer<bool> {
        let whole = &self.pattern.whole;
        let parts = match &whole.kind {
            Kind::Sequence(parts) => parts,
            _ => std::slice::from_ref(whole),
        };
        self.share_in_turn(parts, start..self.text.len(), Anchored::No)
    }

    /// Where within `span` a match from its start might end. The most preferred is last.
    fn ends(&mut self, part: &Part, span: Span) -> Vec<usize> {
        let mut ends = Vec::new();
        if let Kind::Reference(reference) = &part.kind {
            ends = self.ends_of_copies(reference, span);
        } else {
            (self.run(part)).ends(span.start, Anchored::Yes, &mut |end| {
                ends.extend((end <= span.end).then_some(end));
                if end < span.end {
                    Continue(())
                } else {
                    Break(())
                }
            });
        }
        if part.length == Length::Shortest {
            ends.reverse();
        }
        ends
    }

    /// A reference to a group that has not matched fails, even if it is optional.
    fn ends_of_copies(&self, reference: &Reference, span: Span) -> Vec<usize> {
        let wanted = match self.captured[reference.place].clone() {
            None => return Vec::new(),
            Some(wanted) if wanted.is_empty() => return vec![span.start],
            Some(wanted) => &self.original[wanted],
        };
        // The cases of a letter may differ in length.
        let fold = |letter| match reference.ignores_case {
            true => self.pattern.locale.to_lower(letter),
            false => letter,
        };
        let ends = std::iter::successors(Some(span.start), |start| {
            let mut rest = self.original[*start..span.end].chars();
            let is_same = (wanted.chars()).all(|it| rest.next().map(fold) == Some(fold(it)));
            let end = span.end - rest.as_str().len();
            spend(EFFORT_FOR_A_STEP + 4 * (end - start));
            is_same.then_some(end)
        });
        let Count { least, most } = reference.count;
        let allowed = ends.take(most.map_or(usize::MAX, |most| most as usize + 1));
        allowed.skip(least as usize).collect()
    }

    /// Adds to `steps` each way for `part` to match at the start of `span`.
    fn branch(&mut self, part: &Part, (number, span): Step, steps: &mut Vec<Step>) -> Answer<()> {
        let ends = self.ends(part, span.clone());
        if steps.len() + ends.len() > MAX_BOUNDARIES {
            return Err(too_complex());
        }
        steps.extend(ends.into_iter().map(|end| (number, span.start..end)));
        Ok(())
    }

    /// Whether `part` matches `span`, which [`Self::ends`] has offered. If so, its groups have their text.
    fn share(&mut self, part: &Part, span: Span) -> Answer<bool> {
        spend(EFFORT_FOR_A_STEP + part.places.len());
        self.captured[part.places.clone()].fill(None);
        let is_match = match &part.kind {
            Kind::Plain | Kind::Reference(_) => true,
            Kind::Capture(place, inner) => {
                self.captured[*place] = Some(span.clone());
                matches!(inner.kind, Kind::Plain) || self.fits(inner, span)?
            }
            Kind::Sequence(parts) => self.share_in_turn(parts, span, Anchored::Yes)?,
            Kind::Choice(branches) => {
                let mut answers = branches.iter().map(|it| self.fits(it, span.clone()));
                (answers.find(|it| !matches!(it, Ok(false)))).unwrap_or(Ok(false))?
            }
            Kind::Rounds(atom, count) if span.is_empty() && count.least == 0 => {
                if atom.length != Length::Shortest {
                    self.fits(atom, span)?;
                }
                true
            }
            Kind::Rounds(atom, count) => self.share_in_rounds(atom, *count, span)?,
        };
        if !is_match {
            self.captured[part.places.clone()].fill(None);
        }
        Ok(is_match)
    }

    fn fits(&mut self, part: &Part, span: Span) -> Answer<bool> {
        Ok(self.ends(part, span.clone()).contains(&span.end) && self.share(part, span)?)
    }

    /// `end` says whether the last part must reach the end of `span`.
    fn share_in_turn(&mut self, parts: &[Part], span: Span, end: Anchored) -> Answer<bool> {
        let (mut steps, mut tried) = (Vec::new(), HashSet::default());
        self.branch(&parts[0], (0, span.clone()), &mut steps)?;
        while let Some((number, taken)) = steps.pop() {
            let (next, reached) = (parts.get(number + 1), taken.end);
            let falls_short = next.is_none() && end == Anchored::Yes && reached < span.end;
            if falls_short || !self.share(&parts[number], taken)? {
                continue;
            }
            let Some(next) = next else { return Ok(true) };
            let known = &self.captured[parts[0].places.start..next.places.start];
            spend(size_of_val(known));
            if tried.len() * (size_of::<Step>() + size_of_val(&self.captured[..])) > MAX_BYTES {
                tried.clear();
            }
            if tried.insert((number, reached, known.to_vec())) {
                self.branch(next, (number + 1, reached..span.end), &mut steps)?;
            }
        }
        Ok(false)
    }

    /// No round follows one that reaches the end. Another may be empty only to make up the least count.
    fn share_in_rounds(&mut self, atom: &Part, count: Count, span: Span) -> Answer<bool> {
        let (mut steps, mut tried) = (Vec::new(), HashSet::default());
        self.branch(atom, (0, span.clone()), &mut steps)?;
        while let Some((number, taken)) = steps.pop() {
            let (done, rest) = (number + 1, taken.end..span.end);
            let owed = (count.least as usize).saturating_sub(done);
            let left = count.most.map(|most| most as usize - done);
            let is_needed = || self.text[rest.clone()].chars().nth(owed).is_none();
            let is_allowed = match rest.is_empty() {
                true => owed == 0,
                false => left != Some(0) && (!taken.is_empty() || is_needed()),
            };
            let state = (owed, left, rest.start);
            spend(EFFORT_FOR_A_STEP);
            if !is_allowed || tried.contains(&state) || !self.share(atom, taken)? {
                continue;
            }
            if rest.is_empty() {
                return Ok(true);
            }
            if tried.len() * size_of_val(&state) > MAX_BYTES {
                tried.clear();
            }
            tried.insert(state);
            self.branch(atom, (done, rest), &mut steps)?;
        }
        Ok(false)
    }
}
