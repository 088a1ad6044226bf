//! The notation of scripts, forms and boundary values.
//!
//! `${name}` is a hole, and what lies between `$<` and `>$` is repeated. Repetitions do not nest.

use crate::random::Random;

/// A little more than a server takes in one message.
pub const MAX_BYTES: usize = 17 << 20;

#[derive(Clone, Debug)]
pub enum Piece {
    Text(String),
    Hole(String),
    Repeated(Vec<Piece>),
}

#[derive(Clone, Debug)]
pub struct Template(pub Vec<Piece>);

impl Template {
    pub fn parse(mut text: &str) -> Self {
        let mut pieces = Vec::new();
        while let Some((before, rest)) = text.split_once("$<") {
            let (repeated, after) = rest.split_once(">$").expect("a repetition ends");
            pieces.extend(holes(before));
            pieces.push(Piece::Repeated(holes(repeated)));
            text = after;
        }
        pieces.extend(holes(text));
        Self(pieces)
    }

    pub fn repeats(&self) -> bool {
        self.0.iter().any(|it| matches!(it, Piece::Repeated(_)))
    }

    /// How many repetitions make about [`MAX_BYTES`].
    pub fn max_repetitions(&self) -> usize {
        const HOLE_BYTES: usize = 6;
        let repeated = self.0.iter().flat_map(|piece| match piece {
            Piece::Repeated(pieces) => &pieces[..],
            _ => &[],
        });
        let bytes = repeated.map(|piece| match piece {
            Piece::Text(text) => text.len(),
            _ => HOLE_BYTES,
        });
        MAX_BYTES / bytes.sum::<usize>().max(1)
    }

    /// Visits each text and hole in order, with the number of its repetition, counted from 1.
    pub fn expand(&self, repetitions: usize, mut visit: impl FnMut(&Piece, usize)) {
        for piece in &self.0 {
            match piece {
                Piece::Repeated(pieces) => (1..=repetitions)
                    .for_each(|index| pieces.iter().for_each(|piece| visit(piece, index))),
                _ => visit(piece, 0),
            }
        }
    }
}

fn holes(mut text: &str) -> Vec<Piece> {
    let mut pieces = Vec::new();
    while let Some((before, rest)) = text.split_once("${") {
        let (name, after) = rest.split_once('}').expect("a hole ends");
        pieces.extend([Piece::Text(before.into()), Piece::Hole(name.into())]);
        text = after;
    }
    pieces.push(Piece::Text(text.into()));
    pieces
}

/// A size of at most `most`. Each order of magnitude is as likely as another, but for the top one,
/// which gets a third of the draws besides.
pub fn size(random: &mut Random, most: usize) -> usize {
    let size = match random.one_in(3) {
        true => most as f64 / libm::pow(10.0, random.fraction()),
        false => libm::pow(most as f64, random.fraction()),
    };
    (size.round() as usize).max(1)
}
