//! What a `regconfig` names: a way from a text to its lexemes.

use rust_stemmers::{Algorithm, Stemmer};

use super::words::{is_letter, is_mark, words};
use super::{MAX_LEXEME_BYTES, too_long};
use crate::{Locale, SqlError, SqlState};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Configuration {
    /// Lower case.
    Simple,
    /// Lower case, without the commonest words, and cut to Snowball's stems.
    English,
}

/// PostgreSQL's others.
const MISSING: &str = "arabic armenian basque catalan danish dutch finnish french german greek hindi hungarian indonesian \
    irish italian lithuanian nepali norwegian portuguese romanian russian serbian spanish swedish tamil turkish yiddish";

/// In order.
#[rustfmt::skip]
const STOP_WORDS: [&str; 127] = [
    "a", "about", "above", "after", "again", "against", "all", "am", "an", "and", "any", "are", "as", "at", "be",
    "because", "been", "before", "being", "below", "between", "both", "but", "by", "can", "did", "do", "does",
    "doing", "don", "down", "during", "each", "few", "for", "from", "further", "had", "has", "have", "having", "he",
    "her", "here", "hers", "herself", "him", "himself", "his", "how", "i", "if", "in", "into", "is", "it", "its",
    "itself", "just", "me", "more", "most", "my", "myself", "no", "nor", "not", "now", "of", "off", "on", "once",
    "only", "or", "other", "our", "ours", "ourselves", "out", "over", "own", "s", "same", "she", "should", "so",
    "some", "such", "t", "than", "that", "the", "their", "theirs", "them", "themselves", "then", "there", "these",
    "they", "this", "those", "through", "to", "too", "under", "until", "up", "very", "was", "we", "were", "what",
    "when", "where", "which", "while", "who", "whom", "why", "will", "with", "you", "your", "yours", "yourself",
    "yourselves",
];

/// A longer word is not stemmed.
const MAX_STEMMED_BYTES: usize = 1000;
/// Its words take up to twenty times this room.
const MAX_TEXT_BYTES: usize = 8 << 20;

impl Configuration {
    pub const DEFAULT: Self = Self::English;
    const ALL: [Self; 2] = [Self::Simple, Self::English];

    pub fn name(self) -> &'static str {
        match self {
            Self::Simple => "simple",
            Self::English => "english",
        }
    }

    pub fn oid(self) -> u32 {
        match self {
            Self::Simple => 3748,
            Self::English => 13902,
        }
    }

    /// By its name or its OID.
    pub fn named(written: &str) -> Result<Self, SqlError> {
        let name = written.trim().to_ascii_lowercase().replace('"', "");
        let name = name.strip_prefix("pg_catalog.").unwrap_or(&name);
        let found = Self::ALL
            .into_iter()
            .find(|it| it.name() == name || name.parse() == Ok(it.oid()));
        found.ok_or_else(|| {
            let subject = format!("text search configuration \"{name}\"");
            match MISSING.split_whitespace().any(|it| it == name) {
                true => SqlError::unsupported(subject).with_hint("There are simple and english."),
                false => SqlError::new(SqlState::UNDEFINED_OBJECT, subject + " does not exist"),
            }
        })
    }

    /// One for each position. A stop word has a position, but no lexeme.
    pub(super) fn lexemes(
        self,
        text: &str,
    ) -> Result<impl Iterator<Item = Option<String>>, SqlError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(too_long(format!(
                "a text to search takes more than {MAX_TEXT_BYTES} bytes"
            )));
        }
        let words = words(text)
            .into_iter()
            .filter(|it| it.len() <= MAX_LEXEME_BYTES);
        Ok(words.map(move |word| self.lexeme(word)))
    }

    fn lexeme(self, word: &str) -> Option<String> {
        let word = String::from_iter(word.chars().map(|it| Locale::Utf8.to_lower(it)));
        let is_prose = word
            .chars()
            .all(|it| is_letter(it) || it == '-' || is_mark(it));
        if self == Self::Simple || !is_prose || word.len() > MAX_STEMMED_BYTES {
            return Some(word);
        }
        let is_kept = STOP_WORDS.binary_search(&word.as_str()).is_err();
        is_kept.then(|| Stemmer::create(Algorithm::English).stem(&word).into_owned())
    }
}
