//! What an inverted index keeps of a value, and what a condition asks of such an index.
//!
//! A value has a set of *terms*, each a hash: of an array's elements, of a document's paths and
//! scalars, or of a text's trigrams. A [`Question`] says that a matching value has at least so many
//! of some terms. That is necessary and not sufficient, so the condition is still checked on each row.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::library::extensions::trigrams::{Trigram, trigrams, trigrams_of_part};
use crate::search::{Query, Vector};
use crate::{Locale, Value, key};

pub type Terms = BTreeSet<i64>;

/// How values are taken apart. Terms are stored, so none of these may ever change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// One term for the whole value, as in `btree_gin`.
    Whole,
    Elements,
    /// Each scalar of a document with the keys that lead to it, as in `jsonb_path_ops`.
    Paths,
    /// Those, and the names that `?` finds.
    PathsAndKeys,
    Trigrams,
    /// Those of a `tsvector`.
    Lexemes,
}

/// What a condition says of an indexed value, given its other operands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Test {
    Equals,
    Contains,
    IsContained,
    Overlaps,
    HasElement,
    HasKey,
    HasAnyKey,
    HasAllKeys,
    IsLike,
    /// The second operand is the least similarity.
    IsSimilar,
    /// A `tsquery`.
    Matches,
}

pub struct Question {
    pub terms: Terms,
    /// With 0 it rules out no value, and with more than there are terms it rules out all.
    pub least: usize,
}

/// Seeds that keep the names of `?` apart from paths, and one key of an index from the next.
const NAMES: u64 = 1;
const SEEDS_OF_A_KEY: u64 = 2;

impl Class {
    pub fn serves(self, test: Test) -> bool {
        use Test::*;
        match self {
            Self::Whole => test == Equals,
            Self::Elements => matches!(
                test,
                Equals | Contains | IsContained | Overlaps | HasElement
            ),
            Self::Paths => test == Contains,
            Self::PathsAndKeys => matches!(test, Contains | HasKey | HasAnyKey | HasAllKeys),
            Self::Trigrams => matches!(test, Equals | IsLike | IsSimilar),
            Self::Lexemes => test == Matches,
        }
    }

    /// Those of the value of an index's key at `place`.
    pub fn terms(self, place: usize, value: &Value) -> Terms {
        let seed = place as u64 * SEEDS_OF_A_KEY;
        let mut terms = Terms::new();
        match (self, value) {
            (_, Value::Null) => {}
            // An empty array is contained in every other, and must be found.
            (Self::Elements, _) if elements(value).is_empty() => {
                terms.extend([term(seed, &Value::Null)])
            }
            (Self::Elements, _) => terms.extend(terms_of(seed, elements(value))),
            (Self::Paths | Self::PathsAndKeys, Value::Jsonb(document)) => {
                let descend = &|path, key: &str| xxh3_64_with_seed(key.as_bytes(), path);
                document.each_scalar(seed, descend, &mut |path, it| {
                    terms.extend([term(path, &it)])
                });
                if self == Self::PathsAndKeys {
                    terms.extend(terms_of(seed + NAMES, &document.names()));
                }
            }
            (Self::Trigrams, _) => terms.extend(hashed(
                seed,
                trigrams(value.as_text().unwrap_or_default(), Locale::Utf8),
            )),
            (Self::Lexemes, Value::Text(text)) => {
                let lexemes = Vector::parse(text).unwrap_or_default().0.into_keys();
                terms.extend(lexemes.map(|it| term(seed, &it.into())));
            }
            _ => terms.extend([term(seed, value)]),
        }
        terms
    }

    /// What a test that it [serves](Self::serves) asks of the key at `place`.
    pub fn question(self, place: usize, test: Test, operands: &[Value]) -> Question {
        let (seed, value) = (place as u64 * SEEDS_OF_A_KEY, &operands[0]);
        let all = |terms: Terms| Question {
            least: terms.len(),
            terms,
        };
        let any = |terms: Terms| Question { terms, least: 1 };
        match test {
            _ if operands.iter().any(Value::is_null) => any(Terms::new()),
            Test::Equals => all(self.terms(place, value)),
            Test::Contains if self == Self::Elements => {
                all(terms_of(seed, elements(value)).collect())
            }
            Test::Contains => all(Self::Paths.terms(place, value)),
            Test::IsContained => any(terms_of(seed, elements(value))
                .chain([term(seed, &Value::Null)])
                .collect()),
            Test::Overlaps => any(terms_of(seed, elements(value)).collect()),
            Test::HasElement => any([term(seed, value)].into()),
            Test::HasKey => any([term(seed + NAMES, value)].into()),
            Test::HasAnyKey => any(terms_of(seed + NAMES, elements(value)).collect()),
            Test::HasAllKeys => all(terms_of(seed + NAMES, elements(value)).collect()),
            Test::IsLike => {
                all(hashed(seed, pattern_trigrams(value.as_text().unwrap_or_default())).collect())
            }
            Test::Matches => {
                let query =
                    Query::parse(value.as_text().unwrap_or_default(), None).unwrap_or_default();
                let (lexemes, least) = query.necessary();
                let terms = Terms::from_iter(lexemes.iter().map(|it| term(seed, &(*it).into())));
                // Two lexemes may have one hash.
                let least = least.saturating_sub(lexemes.len() - terms.len());
                Question { terms, least }
            }
            Test::IsSimilar => {
                let terms = self.terms(place, value);
                // A similarity is a `real`, and may have been rounded up to the threshold.
                let share = operands[1].as_double().unwrap_or(0.0) - f64::from(f32::EPSILON);
                Question {
                    least: (share * terms.len() as f64).ceil() as usize,
                    terms,
                }
            }
        }
    }
}

fn elements(array: &Value) -> &[Value] {
    array.as_array().map_or(&[], |it| it.elements())
}

/// Equal values have equal keys, however they are written.
fn term(seed: u64, value: &Value) -> i64 {
    base::effort::progress(2 * size_of::<Value>());
    xxh3_64_with_seed(&key::columns([value]), seed).cast_signed()
}

fn terms_of(seed: u64, values: &[Value]) -> impl Iterator<Item = i64> {
    values
        .iter()
        .filter(|it| !it.is_null())
        .map(move |it| term(seed, it))
}

fn hashed(seed: u64, trigrams: Vec<Trigram>) -> impl Iterator<Item = i64> {
    trigrams
        .into_iter()
        .map(move |it| term(seed, &String::from_iter(it).into()))
}

/// Those of the stretches between the wildcards of a `LIKE`.
fn pattern_trigrams(pattern: &str) -> Vec<Trigram> {
    let (mut parts, mut characters) = (vec![String::new()], pattern.chars());
    while let Some(character) = characters.next() {
        let last = parts.len() - 1;
        match character {
            '%' | '_' => parts.push(String::new()),
            '\\' => parts[last].extend(characters.next()),
            _ => parts[last].push(character),
        }
    }
    let each = |(place, part): (usize, &String)| {
        trigrams_of_part(part, Locale::Utf8, [place == 0, place + 1 == parts.len()])
    };
    parts.iter().enumerate().flat_map(each).collect()
}
