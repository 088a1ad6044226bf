//! Locales and collations: which characters are letters, and what their cases are.
//!
//! Text is always ordered by its bytes, so this is all that a collation decides. A database has a
//! [`Locale`], and an expression has a [`Collation`], which names a locale or defers to the database.
//!
//! Results are stored in indexes and generated columns, so a locale's rules never change.

mod unicode;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

pub(crate) use self::unicode::{Classes, runs};
use crate::{SqlError, Type};

/// What PostgreSQL calls `LC_CTYPE`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Locale {
    /// Only ASCII has cases and classes.
    #[default]
    C,
    /// C.UTF-8: the simple, one-to-one case mappings of Unicode 14, and glibc's classes.
    Utf8,
}

/// What `COLLATE` may name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Collation {
    /// The database's.
    Default,
    C,
    Posix,
    UcsBasic,
    Utf8,
}

impl Locale {
    pub fn named(name: &str) -> Option<Self> {
        match &*name.to_ascii_lowercase() {
            "c" | "posix" => Some(Self::C),
            "c.utf-8" | "c.utf8" => Some(Self::Utf8),
            _ => None,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::C => "C",
            Self::Utf8 => "C.UTF-8",
        }
    }

    pub(crate) fn to_lower(self, character: char) -> char {
        match self == Self::C || character.is_ascii() {
            true => character.to_ascii_lowercase(),
            false => unicode::to_lower(character),
        }
    }

    pub(crate) fn to_upper(self, character: char) -> char {
        match self == Self::C || character.is_ascii() {
            true => character.to_ascii_uppercase(),
            false => unicode::to_upper(character),
        }
    }

    pub(crate) fn lower(self, text: &str) -> String {
        match self == Self::C || text.is_ascii() {
            true => text.to_ascii_lowercase(),
            false => text.chars().map(|it| self.to_lower(it)).collect(),
        }
    }

    pub(crate) fn upper(self, text: &str) -> String {
        match self == Self::C || text.is_ascii() {
            true => text.to_ascii_uppercase(),
            false => text.chars().map(|it| self.to_upper(it)).collect(),
        }
    }

    pub(crate) fn is_alphanumeric(self, character: char) -> bool {
        character.is_ascii_alphanumeric() || self.is_beyond_ascii_in(character, Classes::ALPHA)
    }

    pub(crate) fn is_space(self, character: char) -> bool {
        crate::wire::is_space(character) || self.is_beyond_ascii_in(character, Classes::SPACE)
    }

    fn is_beyond_ascii_in(self, character: char, classes: Classes) -> bool {
        self == Self::Utf8 && !character.is_ascii() && Classes::of(character).meets(classes)
    }

    /// The other cases of the characters in `range`.
    pub(crate) fn other_cases(self, range: RangeInclusive<char>) -> Vec<char> {
        let ascii = (*range.start()..='z'.min(*range.end())).filter(char::is_ascii_alphabetic);
        let ascii = ascii.flat_map(|it| [it.to_ascii_lowercase(), it.to_ascii_uppercase()]);
        let others = (self == Self::Utf8).then(|| unicode::other_cases(range.clone()));
        let all = ascii.chain(others.into_iter().flatten());
        all.filter(|it| !range.contains(it)).collect()
    }
}

impl Collation {
    pub const ALL: [Self; 5] = [
        Self::Default,
        Self::C,
        Self::Posix,
        Self::UcsBasic,
        Self::Utf8,
    ];

    pub fn named(name: &str) -> Result<Self, SqlError> {
        let found = Self::ALL.into_iter().find(|it| it.name() == name);
        found.ok_or_else(|| {
            SqlError::unsupported(format!("the collation \"{name}\"")).with_hint(
                "Text is always compared by its bytes. Its case follows \"C\" or \"C.utf8\".",
            )
        })
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Default => "default",
            Self::C => "C",
            Self::Posix => "POSIX",
            Self::UcsBasic => "ucs_basic",
            Self::Utf8 => "C.utf8",
        }
    }

    /// That of a value of type `ty` which was declared with the collation of this name, or with none.
    pub fn of(ty: Type, declared: Option<&str>) -> Option<Self> {
        let own = match ty.scalar() {
            Type::Name => Self::C,
            _ => Self::Default,
        };
        let declared = declared.and_then(|name| Self::named(name).ok());
        ty.is_collatable().then(|| declared.unwrap_or(own))
    }

    /// What must be declared of a column of type `ty`, for it to have this collation.
    pub fn declared_for(self, ty: Type) -> Option<String> {
        (Self::of(ty, None)? != self).then(|| self.name().to_owned())
    }

    /// `None` if it is the database's.
    pub fn locale(self) -> Option<Locale> {
        match self {
            Self::Default => None,
            Self::C | Self::Posix | Self::UcsBasic => Some(Locale::C),
            Self::Utf8 => Some(Locale::Utf8),
        }
    }
}
