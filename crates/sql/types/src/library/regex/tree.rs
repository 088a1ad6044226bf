//! The structure of a pattern, as far as it decides what each group captures.

use std::ops::Range;

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{Ast, Repetition, RepetitionKind, RepetitionRange};

use super::automaton::too_complex;
use super::translate::{Group, Translation};
use crate::library::Answer;

/// Which match a pattern prefers. Its first quantifier or alternation decides.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Length {
    #[default]
    Either,
    Longest,
    Shortest,
}

#[derive(Default)]
pub(super) struct Node {
    /// Where it stands in the translated pattern.
    pub span: Range<usize>,
    pub length: Length,
    /// Whether some of its parts prefer the longest match and others the shortest.
    is_mixed: bool,
    pub captures: bool,
    /// Whether it holds a back reference.
    pub refers: bool,
    pub shape: Shape,
}

#[derive(Default)]
pub(super) enum Shape {
    /// Nothing in it is of interest.
    #[default]
    Plain,
    /// With its number, counted from 0.
    Group(usize, Box<Node>),
    /// With the number of the group that marks its place.
    Reference(usize),
    Sequence(Vec<Node>),
    Choice(Vec<Node>),
    Repeat(Box<Node>, Count),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Count {
    pub least: u32,
    pub most: Option<u32>,
}

impl Count {
    pub const ONCE: Self = Self {
        least: 1,
        most: Some(1),
    };

    /// The quantifier for what is left after so many rounds.
    pub fn after(self, rounds: u32) -> String {
        let most = (self.most).map_or(String::new(), |it| it.saturating_sub(rounds).to_string());
        format!("{{{},{most}}}", self.least.saturating_sub(rounds))
    }
}

impl Length {
    fn or(self, other: Self) -> Self {
        if self == Self::Either { other } else { self }
    }

    fn clashes_with(self, other: Self) -> bool {
        self.or(other) != other.or(self)
    }
}

fn span_of(tree: &Ast) -> Range<usize> {
    tree.span().start.offset..tree.span().end.offset
}

impl Node {
    pub fn parse(translation: &Translation) -> Answer<Self> {
        let tree = Parser::new().parse(&translation.pattern);
        Ok(Self::of(
            &tree.map_err(|_| too_complex())?,
            &translation.groups,
        ))
    }

    fn of(tree: &Ast, groups: &[Group]) -> Self {
        let span = span_of(tree);
        let all = |trees: &[Ast]| trees.iter().map(|it| Self::of(it, groups)).collect();
        match tree {
            Ast::Group(group) => {
                let number = group.capture_index().map(|it| it as usize - 1);
                match number.map(|number| (number, &groups[number])) {
                    Some((_, Group::Lookaround(_))) => Self::plain(span),
                    Some((number, Group::BackReference { .. })) => Self {
                        refers: true,
                        shape: Shape::Reference(number),
                        ..Self::plain(span)
                    },
                    _ => Self::group(span, number, Self::of(&group.ast, groups)),
                }
            }
            Ast::Repetition(repetition) => Self::repeat(span, repetition, groups).ending_a_branch(),
            Ast::Alternation(branches) => Self::choice(span, all(&branches.asts)),
            Ast::Concat(pieces) => {
                let piece = |tree: &Ast| match (tree, span_of(tree)) {
                    (Ast::Repetition(it), at) if at.end < span.end => Self::repeat(at, it, groups),
                    _ => Self::of(tree, groups),
                };
                Self::sequence(span.clone(), pieces.asts.iter().map(piece).collect())
            }
            _ => Self::plain(span),
        }
    }

    fn plain(span: Range<usize>) -> Self {
        Self {
            span,
            ..Self::default()
        }
    }

    /// One that prefers `length` if that is a preference, and otherwise what `parts` do.
    fn over<'a>(
        span: Range<usize>,
        length: Length,
        parts: impl IntoIterator<Item = &'a Self>,
    ) -> Self {
        let mut whole = Self::plain(span);
        whole.length = length;
        parts.into_iter().for_each(|part| whole.absorb(part));
        whole
    }

    fn absorb(&mut self, part: &Self) {
        self.is_mixed |= part.is_mixed || self.length.clashes_with(part.length);
        self.length = self.length.or(part.length);
        self.captures |= part.captures;
        self.refers |= part.refers;
    }

    /// `number` is `None` for parentheses that capture nothing.
    fn group(span: Range<usize>, number: Option<usize>, inner: Self) -> Self {
        let mut group = Self::over(span, Length::Either, [&inner]);
        group.captures |= number.is_some();
        group.shape = match number {
            Some(number) => Shape::Group(number, inner.into()),
            None => Shape::Sequence(vec![inner]),
        };
        group
    }

    fn repeat(span: Range<usize>, repetition: &Repetition, groups: &[Group]) -> Self {
        use RepetitionRange::{AtLeast, Bounded, Exactly};
        let (least, most) = match repetition.op.kind {
            RepetitionKind::ZeroOrOne => (0, Some(1)),
            RepetitionKind::ZeroOrMore => (0, None),
            RepetitionKind::OneOrMore => (1, None),
            RepetitionKind::Range(Exactly(count)) => (count, Some(count)),
            RepetitionKind::Range(AtLeast(least)) => (least, None),
            RepetitionKind::Range(Bounded(least, most)) => (least, Some(most)),
        };
        let length = match repetition.op.kind {
            _ if most == Some(0) => return Self::plain(span),
            RepetitionKind::Range(Exactly(_)) => Length::Either,
            _ if repetition.greedy => Length::Longest,
            _ => Length::Shortest,
        };
        let (atom, count) = (Self::of(&repetition.ast, groups), Count { least, most });
        let mut repeat = Self::over(span, length, [&atom]);
        repeat.shape = Shape::Repeat(atom.into(), count);
        repeat
    }

    /// There, PostgreSQL ignores what `{1,1}` prefers of a group that has no preference of its own.
    fn ending_a_branch(mut self) -> Self {
        if let Shape::Repeat(atom, Count::ONCE) = &self.shape
            && atom.length == Length::Either
            && (atom.captures || atom.refers && !matches!(atom.shape, Shape::Reference(_)))
        {
            self.length = Length::Either;
        }
        self
    }

    fn choice(span: Range<usize>, branches: Vec<Self>) -> Self {
        let mut choice = Self::over(span, Length::Longest, &branches);
        choice.shape = Shape::Choice(branches);
        choice
    }

    /// Neighbours that capture nothing and agree on a length become one part, and take text as one.
    fn sequence(span: Range<usize>, pieces: Vec<Self>) -> Self {
        let mut sequence = Self::over(span, Length::Either, &pieces);
        let (mut parts, mut run) = (Vec::new(), None::<Self>);
        for piece in pieces {
            let clashes = (run.iter()).any(|run| run.length.clashes_with(piece.length));
            if piece.captures || piece.refers || piece.is_mixed || clashes {
                parts.extend(run.take().into_iter().chain([piece]));
            } else {
                let run = run.get_or_insert_with(|| Self::plain(piece.span.clone()));
                run.absorb(&piece);
                run.span.end = piece.span.end;
            }
        }
        parts.extend(run);
        sequence.shape = Shape::Sequence(parts);
        sequence
    }
}
