//! Reading the text of vectors and queries, and what people type into a search box.

use std::fmt;

use super::query::{Builder, MAX_DISTANCE, Operand, Operator, Query};
use super::{Configuration, EFFORT_FOR_A_BYTE, weight_of};
use crate::wire::split_digits;
use crate::{SqlError, SqlState, Type};

const OPERATORS: &str = "!&|()<";

pub(super) struct Quoted<'a>(pub &'a str);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "'{}'", self.0.replace('\\', "\\\\").replace('\'', "''"))
    }
}

pub(super) fn malformed() -> SqlError {
    SqlError::new(
        SqlState::INVALID_BINARY_REPRESENTATION,
        "invalid tsvector or tsquery",
    )
}

/// In binary, where a zero ends it.
pub(super) fn lexeme_in(bytes: &mut &[u8]) -> Result<String, SqlError> {
    let lexeme = std::ffi::CStr::from_bytes_until_nul(bytes)
        .ok()
        .and_then(|it| it.to_str().ok());
    let lexeme = lexeme.filter(|it| !it.is_empty()).ok_or_else(malformed)?;
    *bytes = &bytes[lexeme.len() + 1..];
    Ok(lexeme.to_owned())
}

pub(super) struct Reader<'a> {
    ty: Type,
    text: &'a str,
    pub rest: &'a str,
}

impl<'a> Reader<'a> {
    pub fn new(ty: Type, text: &'a str) -> Self {
        base::effort::spend(EFFORT_FOR_A_BYTE * text.len());
        Self {
            ty,
            text,
            rest: text,
        }
    }

    pub fn error(&self) -> SqlError {
        let message = format!("syntax error in {}: \"{}\"", self.ty, self.text);
        SqlError::new(SqlState::SYNTAX_ERROR, message)
    }

    /// Returns whether anything is left.
    pub fn skip_spaces(&mut self) -> bool {
        self.rest = self.rest.trim_start();
        !self.rest.is_empty()
    }

    /// What `meaning` makes of the next character, which is passed only if that is something.
    pub fn take<T>(&mut self, meaning: impl Fn(char) -> Option<T>) -> Option<T> {
        let next = self.rest.chars().next()?;
        meaning(next).inspect(|_| self.rest = &self.rest[next.len_utf8()..])
    }

    pub fn skip(&mut self, wanted: char) -> bool {
        self.take(|it| (it == wanted).then_some(())).is_some()
    }

    pub fn number(&mut self) -> Option<usize> {
        let digits;
        (digits, self.rest) = split_digits(self.rest);
        (!digits.is_empty()).then(|| digits.parse().unwrap_or(usize::MAX))
    }

    /// One in quotes, or else up to a space, a colon or one of `ends`.
    pub fn lexeme(&mut self, ends: &str) -> Result<String, SqlError> {
        let (is_quoted, mut lexeme) = (self.skip('\''), String::new());
        loop {
            let is_end = |it: char| {
                it.is_whitespace() || ends.contains(it) || (it == ':' && !lexeme.is_empty())
            };
            match self.take(|it| (is_quoted || !is_end(it)).then_some(it)) {
                Some('\\') => lexeme.push(self.take(Some).ok_or_else(|| self.error())?),
                Some('\'') if is_quoted && !self.skip('\'') => break,
                Some(character) => lexeme.push(character),
                None if is_quoted => return Err(self.error()),
                None => break,
            }
        }
        Some(lexeme)
            .filter(|it| !it.is_empty())
            .ok_or_else(|| self.error())
    }

    fn operand(&mut self) -> Result<Operand, SqlError> {
        let mut operand = Operand::plain(self.lexeme(OPERATORS)?);
        let has_flags = self.skip(':');
        while has_flags && let Some(flag) = self.take(|it| "*abcdABCD".contains(it).then_some(it)) {
            operand.is_prefix |= flag == '*';
            operand.weights |= weight_of(flag).map_or(0, |it| 1 << it);
        }
        Ok(operand)
    }

    fn operator(&mut self) -> Result<Operator, SqlError> {
        let distance = match self.take(Some) {
            Some('&') => return Ok(Operator::And),
            Some('|') => return Ok(Operator::Or),
            Some('<') if self.skip('-') => Some(1),
            Some('<') => self.number(),
            _ => None,
        };
        match distance {
            Some(distance) if distance > MAX_DISTANCE || self.skip('>') => {
                Operator::phrase(distance)
            }
            _ => Err(self.error()),
        }
    }

    /// The word `or`, if something follows it.
    fn skip_or(&mut self) -> bool {
        let Some((_, after)) = self
            .rest
            .split_at_checked(2)
            .filter(|it| it.0.eq_ignore_ascii_case("or"))
        else {
            return false;
        };
        let beyond = after.strip_prefix(|it: char| !it.is_alphanumeric() && !"-_".contains(it));
        let is_operator = beyond.is_some_and(|it| !it.trim_start().is_empty());
        if is_operator {
            self.rest = after;
        }
        is_operator
    }
}

/// The operators that wait for their right operands, as in a shunting yard. `None` is an open parenthesis.
#[derive(Default)]
struct Yard {
    waiting: Vec<Option<Operator>>,
    query: Builder,
}

impl Yard {
    /// Applies those that bind at least so tightly.
    fn reduce(&mut self, precedence: u8) -> Result<(), SqlError> {
        while let Some(Some(operator)) = self
            .waiting
            .pop_if(|it| it.is_some_and(|it| it.precedence() >= precedence))
        {
            self.query.apply(operator)?;
        }
        Ok(())
    }

    fn infix(&mut self, operator: Operator) -> Result<(), SqlError> {
        self.reduce(operator.precedence())?;
        self.waiting.push(Some(operator));
        Ok(())
    }
}

impl Query {
    /// With a configuration, as for `to_tsquery`, each operand is text to be made into lexemes.
    pub fn parse(text: &str, configuration: Option<Configuration>) -> Result<Self, SqlError> {
        let (mut reader, mut yard) = (Reader::new(Type::TsQuery, text), Yard::default());
        let mut wants_operand = reader.skip_spaces();
        while reader.skip_spaces() || wants_operand {
            match wants_operand {
                true if reader.skip('!') => yard.waiting.push(Some(Operator::Not)),
                true if reader.skip('(') => yard.waiting.push(None),
                true if reader.skip(':') => return Err(reader.error()),
                true => {
                    match configuration {
                        Some(it) => yard.query.words(it, reader.operand()?, Operator::NEXT)?,
                        None => yard.query.operand(reader.operand()?)?,
                    }
                    wants_operand = false;
                }
                false if reader.skip(')') => {
                    yard.reduce(0)?;
                    yard.waiting.pop().ok_or_else(|| reader.error())?;
                }
                false => {
                    yard.infix(reader.operator()?)?;
                    wants_operand = true;
                }
            }
        }
        yard.reduce(0)?;
        yard.waiting
            .is_empty()
            .then(|| yard.query.finish())
            .ok_or_else(|| reader.error())
    }

    /// `websearch_to_tsquery`: words, "phrases", `or` and `-`. Nothing is a mistake.
    pub fn from_search_box(configuration: Configuration, text: &str) -> Result<Self, SqlError> {
        let (mut reader, mut yard) = (Reader::new(Type::TsQuery, text), Yard::default());
        let is_blank = |it: char| it.is_whitespace() || OPERATORS.contains(it);
        loop {
            reader.rest = reader.rest.trim_start_matches(is_blank);
            if reader.skip('-') {
                yard.waiting.push(Some(Operator::Not));
                continue;
            }
            let words;
            (words, reader.rest) = if reader.skip('"') {
                reader.rest.split_once('"').unwrap_or((reader.rest, ""))
            } else {
                let mut later = reader.rest.char_indices().skip(1);
                let end = later.find(|(_, it)| is_blank(*it) || "\":".contains(*it));
                reader
                    .rest
                    .split_at(end.map_or(reader.rest.len(), |it| it.0))
            };
            yard.query.words(
                configuration,
                Operand::plain(words.to_owned()),
                Operator::NEXT,
            )?;
            reader.rest = reader.rest.trim_start_matches(is_blank);
            if reader.rest.is_empty() {
                return yard.reduce(0).map(|()| yard.query.finish());
            }
            yard.infix(if reader.skip_or() {
                Operator::Or
            } else {
                Operator::And
            })?;
        }
    }
}
