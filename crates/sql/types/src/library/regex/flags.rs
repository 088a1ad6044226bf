//! The options of a regular expression, as a function is given them or a pattern starts with them.

use crate::library::Answer;
use crate::{Locale, SqlError};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Flags {
    pub is_global: bool,
    pub ignores_case: bool,
    /// `.` and `[^..]` do not match a newline.
    pub stops_at_newline: bool,
    /// `^` and `$` match at one.
    pub anchors_at_newline: bool,
    pub ignores_blanks: bool,
    pub is_literal: bool,
    pub locale: Locale,
}

impl Flags {
    pub fn parse(letters: &str, locale: Locale) -> Answer<Self> {
        let plain = Self {
            locale,
            ..Self::default()
        };
        letters.chars().try_fold(plain, Self::with)
    }

    pub fn with(mut self, letter: char) -> Answer<Self> {
        match letter {
            'g' => self.is_global = true,
            'c' | 'i' => self.ignores_case = letter == 'i',
            'm' | 'n' | 'p' | 's' | 'w' => {
                self.stops_at_newline = matches!(letter, 'm' | 'n' | 'p');
                self.anchors_at_newline = matches!(letter, 'm' | 'n' | 'w');
            }
            't' | 'x' => self.ignores_blanks = letter == 'x',
            'q' => self.is_literal = true,
            'b' | 'e' => {
                return Err(SqlError::unsupported(format!(
                    "the regular expression option \"{letter}\""
                )));
            }
            _ => {
                return Err(SqlError::invalid_parameter(format!(
                    "invalid regular expression option: \"{letter}\""
                )));
            }
        }
        Ok(self)
    }

    /// How many matches are wanted.
    pub fn count(self) -> usize {
        if self.is_global { usize::MAX } else { 1 }
    }
}
