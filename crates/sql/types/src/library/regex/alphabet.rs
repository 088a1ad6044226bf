//! Keeps the automata of Unicode's classes as small as ASCII's.
//!
//! `\w` has 761 ranges, so `\w{1,64}` would compile to megabytes. But a pattern tells few characters
//! apart: those that it names, and the members of the classes that it uses. So in the text each
//! character beyond ASCII is replaced by a *representative*, the first that the pattern cannot tell
//! from it, and a class lists only those. For `\w+é` the text `Жñé` is read as `êêé`.
//!
//! A representative is as long in UTF-8 as what it stands for, so offsets hold for both texts.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use base::effort::spend;

use crate::locale::{Classes, runs};

const EFFORT_FOR_A_LOOKUP: usize = 32;
/// Where UTF-8 takes one more byte.
const LONGER_FROM: [char; 3] = ['\u{80}', '\u{800}', '\u{10000}'];

/// All that a pattern asks about a character.
#[derive(Clone, Default)]
pub(super) struct Distinctions {
    /// The first character of each of its ranges, and the first after it.
    edges: BTreeSet<char>,
    classes: Classes,
}

/// The default one leaves every text as it is.
#[derive(Default)]
pub(super) struct Alphabet {
    distinctions: Distinctions,
    /// By the last edge at or below it, and its classes.
    representatives: BTreeMap<(char, Classes), char>,
}

/// Beyond ASCII, the characters that have one of the first classes and none of the second.
#[derive(Clone, Copy)]
pub(super) struct Class(Classes, Classes);

impl Class {
    pub fn named(name: &str) -> Option<Self> {
        let only = |classes| Self(classes, Classes::NONE);
        Some(match name {
            "alnum" | "alpha" | "word" => only(Classes::ALPHA),
            "ascii" | "blank" | "digit" | "xdigit" => only(Classes::NONE),
            "cntrl" => only(Classes::CONTROL),
            "graph" => Self(Classes::PRINT, Classes::SPACE),
            "lower" => only(Classes::LOWER),
            "print" => only(Classes::PRINT),
            "punct" => Self(Classes::PRINT, Classes::SPACE | Classes::ALPHA),
            "space" => only(Classes::SPACE),
            "upper" => only(Classes::UPPER),
            _ => return None,
        })
    }
}

impl Distinctions {
    pub fn note_range(&mut self, first: char, last: char) {
        let edges = [Some(first), (last..=char::MAX).nth(1)].into_iter();
        (self.edges).extend(edges.flatten().filter(|it| !it.is_ascii()));
    }

    pub fn note_class(&mut self, Class(wanted, barred): Class) {
        self.classes = self.classes | wanted | barred;
    }

    pub fn note_word_boundary(&mut self) {
        self.classes = self.classes | Classes::ALPHA;
    }

    pub fn has_classes(&self) -> bool {
        self.classes != Classes::NONE
    }

    fn kind_of(&self, character: char, classes: Classes) -> (char, Classes) {
        let edge = self.edges.range(..=character).next_back();
        (*edge.unwrap_or(&character), classes & self.classes)
    }
}

impl Alphabet {
    pub fn new(mut distinctions: Distinctions) -> Self {
        distinctions.edges.extend(LONGER_FROM);
        spend(EFFORT_FOR_A_LOOKUP * (runs().len() + distinctions.edges.len()));
        let edges = distinctions.edges.iter().map(|&it| (it, Classes::of(it)));
        let mut representatives = BTreeMap::new();
        for (first, classes) in edges.chain(runs().iter().copied()) {
            let kind = distinctions.kind_of(first, classes);
            representatives.entry(kind).or_insert(first);
        }
        Self {
            distinctions,
            representatives,
        }
    }

    pub fn members(&self, Class(wanted, barred): Class) -> impl Iterator<Item = char> {
        spend(self.representatives.len());
        let all = self.representatives.iter();
        all.filter(move |((_, it), _)| it.meets(wanted) && !it.meets(barred))
            .map(|(_, representative)| *representative)
    }

    pub fn reduce<'a>(&self, text: &'a str) -> Cow<'a, str> {
        if self.representatives.is_empty() {
            return text.into();
        }
        // A match may be found at once, however long the text.
        spend(text.len() / 16);
        if text.is_ascii() {
            return text.into();
        }
        let represent = |character: char| {
            spend(EFFORT_FOR_A_LOOKUP);
            self.representatives[&self.distinctions.kind_of(character, Classes::of(character))]
        };
        let characters = text.chars();
        (characters.map(|it| if it.is_ascii() { it } else { represent(it) })).collect()
    }
}
