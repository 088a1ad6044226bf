//! The classes and cases that C.UTF-8 gives to the characters beyond ASCII.
//!
//! They come from a table of our own, since Rust's and any library's follow each new Unicode.

use std::collections::BTreeMap;
use std::ops::{BitAnd, BitOr, RangeInclusive};
use std::sync::LazyLock;

static TABLES: LazyLock<Tables> = LazyLock::new(|| Tables::parse(include_str!("unicode-14.txt")));

/// A set of the classes from which all others follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Classes(u8);

/// Each list is sorted.
#[derive(Default)]
struct Tables {
    runs: Vec<(char, Classes)>,
    to_lower: Vec<(char, char)>,
    to_upper: Vec<(char, char)>,
}

impl Classes {
    pub const NONE: Self = Self(0);
    pub const ALPHA: Self = Self(1);
    pub const CONTROL: Self = Self(2);
    pub const LOWER: Self = Self(4);
    pub const PRINT: Self = Self(8);
    pub const SPACE: Self = Self(16);
    pub const UPPER: Self = Self(32);

    /// Those of a character beyond ASCII.
    pub fn of(character: char) -> Self {
        let after = runs().partition_point(|(first, _)| *first <= character);
        runs()[..after].last().map_or(Self::NONE, |run| run.1)
    }

    pub fn meets(self, other: Self) -> bool {
        self & other != Self::NONE
    }
}

impl BitOr for Classes {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Classes {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

/// The first character of each run that has the same classes, in order.
pub(crate) fn runs() -> &'static [(char, Classes)] {
    &TABLES.runs
}

pub(super) fn to_lower(character: char) -> char {
    mapped(&TABLES.to_lower, character)
}

pub(super) fn to_upper(character: char) -> char {
    mapped(&TABLES.to_upper, character)
}

fn mapped(mapping: &[(char, char)], character: char) -> char {
    let place = mapping.binary_search_by_key(&character, |pair| pair.0);
    place.map_or(character, |place| mapping[place].1)
}

pub(super) fn other_cases(range: RangeInclusive<char>) -> impl Iterator<Item = char> {
    let (first, last) = range.into_inner();
    let within = move |mapping: &'static Vec<(char, char)>| {
        let rest = &mapping[mapping.partition_point(|pair| pair.0 < first)..];
        rest.iter().take_while(move |pair| pair.0 <= last)
    };
    let pairs = within(&TABLES.to_lower).chain(within(&TABLES.to_upper));
    pairs.map(|pair| pair.1)
}

impl Tables {
    /// It is our own text, so a slip in it is a panic.
    fn parse(text: &str) -> Self {
        let character = |code| char::from_u32(code).expect("it is a character");
        // Which classes begin or end at each code point.
        let (mut tables, mut edges) = (Self::default(), BTreeMap::<u32, u8>::new());
        for line in text.lines().filter(|line| !line.starts_with('#')) {
            let words = Vec::from_iter(line.split(' '));
            let number = |at: usize, radix| i32::from_str_radix(words[at], radix).expect(line);
            let [first, last] = [1, 2].map(|at| number(at, 16).cast_unsigned());
            let pairs = || {
                let (step, offset) = (number(3, 10) as usize, number(4, 10));
                let pair = move |it: u32| (character(it), character(it.strict_add_signed(offset)));
                (first..=last).step_by(step).map(pair)
            };
            let mut class = |Classes(bit)| {
                for edge in [first, last + 1] {
                    *edges.entry(edge).or_default() ^= bit;
                }
            };
            match words[0] {
                "alpha" => class(Classes::ALPHA),
                "cntrl" => class(Classes::CONTROL),
                "lower" => class(Classes::LOWER),
                "print" => class(Classes::PRINT),
                "space" => class(Classes::SPACE),
                "upper" => class(Classes::UPPER),
                "tolower" => tables.to_lower.extend(pairs()),
                "toupper" => tables.to_upper.extend(pairs()),
                _ => panic!("{line} is no class or mapping"),
            }
        }
        let mut classes = 0;
        for (code, change) in edges {
            classes ^= change;
            tables.runs.push((character(code), Classes(classes)));
        }
        tables.to_lower.sort_unstable();
        tables.to_upper.sort_unstable();
        tables
    }
}
