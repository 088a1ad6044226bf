//! `ts_rank`. Single and double precision alternate as they do in PostgreSQL, so that the last digits agree.

use super::LAST_POSITION;
use super::query::{Node, Operand, Operator, Query};
use super::vector::{Positions, Vector};

/// Of D, C, B and A.
pub(crate) const DEFAULT_WEIGHTS: [f32; 4] = [0.1, 0.2, 0.4, 1.0];

/// The sum of the inverse squares, to PostgreSQL's digits.
const MOST_FOR_A_LEXEME: f64 = 1.644_934_066_85;
const EFFORT_FOR_A_PAIR: usize = 32;

/// Each position and what it weighs. A stripped lexeme counts as one at the very end.
fn weighed(positions: &Positions, weights: [f32; 4]) -> impl Iterator<Item = (u16, f32)> {
    let stripped = positions.is_empty().then_some((&LAST_POSITION, &0));
    positions
        .iter()
        .chain(stripped)
        .map(move |(at, weight)| (*at, weights[usize::from(*weight)]))
}

impl Vector {
    /// Each bit of `normalization` asks for one division, as PostgreSQL's manual lists them.
    pub fn rank(&self, query: &Query, weights: [f32; 4], normalization: i64) -> f32 {
        let mut operands = Vec::from_iter(query.0.iter().filter_map(|node| match node {
            Node::Operand(operand) => Some(operand),
            Node::Operator(_) => None,
        }));
        operands.reverse();
        operands.sort_by_key(|it| &it.lexeme);
        operands.dedup_by_key(|it| &it.lexeme);
        let mut rank = match query.0.last().filter(|_| !self.0.is_empty()) {
            None => return 0.0,
            Some(Node::Operator(Operator::And | Operator::Phrase(_))) if operands.len() > 1 => {
                self.by_nearness(&operands, weights).unwrap_or(1e-20)
            }
            _ => self.by_frequency(&operands, weights),
        };
        let words: usize = self.0.values().map(|it| it.len().max(1)).sum();
        let (words, lexemes) = (words as f64, self.0.len() as f64);
        let logarithm = |count: f64| pxfm::f_log2(count + 1.0);
        for (bit, divisor) in [
            (1, logarithm(words)),
            (2, words),
            (8, lexemes),
            (16, logarithm(lexemes)),
        ] {
            if normalization & bit != 0 {
                rank = (f64::from(rank) / divisor) as f32;
            }
        }
        if normalization & 32 != 0 {
            rank / (rank + 1.0)
        } else {
            rank
        }
    }

    fn by_frequency(&self, operands: &[&Operand], weights: [f32; 4]) -> f32 {
        let mut rank = 0.0;
        for positions in operands.iter().flat_map(|it| self.positions_of(it)) {
            let (mut sum, mut heaviest, mut its_share) = (0.0, -1.0, 0.0);
            for ((_, weight), place) in weighed(positions, weights).zip(1_u32..) {
                let share = weight / place.pow(2) as f32;
                sum += share;
                if weight > heaviest {
                    (heaviest, its_share) = (weight, share);
                }
            }
            rank = (f64::from(rank) + f64::from(heaviest + sum - its_share) / MOST_FOR_A_LEXEME)
                as f32;
        }
        rank / operands.len() as f32
    }

    fn by_nearness(&self, operands: &[&Operand], weights: [f32; 4]) -> Option<f32> {
        let (mut rank, mut earlier) = (None, Vec::new());
        for operand in operands {
            for positions in self.positions_of(operand) {
                for score in earlier
                    .iter()
                    .flat_map(|it| pair_scores(positions, it, weights))
                {
                    let either =
                        |rank| (1.0 - (1.0 - f64::from(rank)) * (1.0 - f64::from(score))) as f32;
                    rank = Some(rank.map_or(score, either));
                }
            }
            earlier.extend(self.positions_of(operand).last().cloned());
        }
        rank
    }
}

fn pair_scores(ones: &Positions, others: &Positions, weights: [f32; 4]) -> Vec<f32> {
    let mut scores = Vec::new();
    for (one, weight) in weighed(ones, weights) {
        for (other, other_weight) in weighed(others, weights) {
            base::effort::spend(EFFORT_FOR_A_PAIR);
            let nearness = match one.abs_diff(other) {
                0 if !ones.is_empty() && !others.is_empty() => continue,
                distance @ 1..=100 => {
                    1.0 / (1.005 + 0.05 * pxfm::f_exp(f64::from(distance) / 1.5 - 2.0))
                }
                _ => 1e-30,
            };
            scores.push((weight * other_weight * nearness as f32).sqrt());
        }
    }
    scores
}
