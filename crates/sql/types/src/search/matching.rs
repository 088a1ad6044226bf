//! Whether a document satisfies a query, and what an index can tell of that.

use std::collections::BTreeSet;
use std::ops::Bound;

use super::query::{Folded, Operand, Operator, Query};
use super::vector::{Positions, Vector};

const EFFORT_FOR_A_POSITION: usize = 64;

/// Where the matches of a part of a phrase end, and how many positions before that they start.
#[derive(Default)]
struct Ends {
    positions: BTreeSet<u32>,
    /// Then it matches everywhere else.
    is_negated: bool,
    width: u32,
}

impl Ends {
    fn is_empty(&self) -> bool {
        self.positions.is_empty() && !self.is_negated
    }

    /// `None` stands for a match at positions that have been stripped.
    fn combine(left: Option<Self>, operator: Operator, right: Option<Self>) -> Option<Self> {
        let join = |left, right| {
            if operator == Operator::Or {
                left || right
            } else {
                left && right
            }
        };
        let may_match = |side: &Option<Self>| side.as_ref().is_none_or(|it| !it.is_empty());
        if !join(may_match(&left), may_match(&right)) {
            return Some(Self::default());
        }
        let (left, right) = (left?, right?);
        let [of_left, of_right] =
            [&left, &right].map(|it| if it.is_empty() { 0 } else { it.width });
        let (width, right_shift) = match operator {
            Operator::Phrase(distance) => (of_left + u32::from(distance) + of_right, 0),
            _ => (of_left.max(of_right), of_left.saturating_sub(of_right)),
        };
        let (left, right) = (left.shifted(width - of_left), right.shifted(right_shift));
        let is_negated = join(left.is_negated, right.is_negated);
        let is_exception = |it: &u32| join(left.has(*it), right.has(*it)) != is_negated;
        let positions = left
            .positions
            .union(&right.positions)
            .copied()
            .filter(is_exception)
            .collect();
        Some(Self {
            positions,
            is_negated,
            width,
        })
    }

    fn shifted(self, by: u32) -> Self {
        base::effort::spend(EFFORT_FOR_A_POSITION * self.positions.len());
        let positions = self.positions.iter().map(|it| it + by).collect();
        Self { positions, ..self }
    }

    fn has(&self, position: u32) -> bool {
        self.positions.contains(&position) != self.is_negated
    }
}

impl Vector {
    /// Those of each lexeme that `operand` names, whatever their weights.
    pub(super) fn positions_of(&self, operand: &Operand) -> impl Iterator<Item = &Positions> {
        let from = self
            .0
            .range::<str, _>((Bound::Included(&*operand.lexeme), Bound::Unbounded));
        let is_named = |lexeme: &str| match operand.is_prefix {
            true => lexeme.starts_with(&operand.lexeme),
            false => lexeme == operand.lexeme,
        };
        from.map_while(move |(lexeme, positions)| {
            base::effort::spend(EFFORT_FOR_A_POSITION * (1 + positions.len()));
            is_named(lexeme).then_some(positions)
        })
    }

    fn ends_of(&self, operand: &Operand) -> Option<Ends> {
        let mut ends = Ends::default();
        for positions in self.positions_of(operand) {
            positions.first_key_value()?;
            let accepted = positions
                .iter()
                .filter(|it| operand.weights == 0 || operand.weights & 1 << it.1 != 0);
            ends.positions.extend(accepted.map(|it| u32::from(*it.0)));
        }
        Some(ends)
    }

    /// Each part has two meanings: one of its own, and one for a phrase that it may be in.
    pub fn matches(&self, query: &Query) -> bool {
        let verdict = query.fold(|node: Folded<'_, (bool, Option<Ends>)>| match node {
            Folded::Operand(operand) => {
                let ends = self.ends_of(operand);
                (ends.as_ref().is_none_or(|it| !it.is_empty()), ends)
            }
            Folded::Not((holds, ends)) => (
                !holds,
                ends.map(|it| Ends {
                    is_negated: !it.is_negated,
                    ..it
                }),
            ),
            Folded::Binary(left, operator, right) => {
                let ends = Ends::combine(left.1, operator, right.1);
                let holds = match operator {
                    Operator::And => left.0 && right.0,
                    Operator::Or => left.0 || right.0,
                    _ => ends.as_ref().is_some_and(|it| !it.is_empty()),
                };
                (holds, ends)
            }
        });
        verdict.is_some_and(|it| it.0)
    }
}

impl Query {
    /// Some lexemes, and how many of them a document must have to match.
    pub fn necessary(&self) -> (BTreeSet<&str>, usize) {
        let needs = self.fold(|node: Folded<'_, (BTreeSet<&str>, usize)>| match node {
            Folded::Operand(it) if !it.is_prefix => ([it.lexeme.as_str()].into(), 1),
            Folded::Operand(_) | Folded::Not(_) => Default::default(),
            Folded::Binary((mut lexemes, left), operator, (others, right)) => {
                base::effort::spend(EFFORT_FOR_A_POSITION * others.len());
                let shared = others.into_iter().filter(|it| !lexemes.insert(it)).count();
                match operator {
                    Operator::Or if left.min(right) == 0 => Default::default(),
                    Operator::Or => (lexemes, left.min(right)),
                    _ => (lexemes, left + right - shared.min(left).min(right)),
                }
            }
        });
        needs.unwrap_or((BTreeSet::new(), 1))
    }
}
