//! Steps through a body's tokens. A keyword is known by its text, since few of PL/pgSQL's are SQL's.

use pg_query::protobuf::{KeywordKind, Token};
use types::{SqlError, identifier};

use super::Reader;
use crate::ast::{Expression, Literal};
use crate::parse::{Parsed, parse_expression, syntax_error};

impl<'a> Reader<'a> {
    /// The text of the token at `place`, which is empty past the last.
    pub(super) fn token(&self, place: usize) -> &'a str {
        let span = self
            .tokens
            .get(place)
            .map(|it| it.start as usize..it.end as usize);
        span.and_then(|it| self.text.get(it)).unwrap_or_default()
    }

    pub(super) fn peek(&self) -> &'a str {
        self.token(self.next)
    }

    pub(super) fn is_at(&self, any_of: &[&str]) -> bool {
        any_of.iter().any(|it| self.peek().eq_ignore_ascii_case(it))
    }

    pub(super) fn eat(&mut self, word: &str) -> bool {
        let is_there = self.is_at(&[word]);
        self.next += usize::from(is_there);
        is_there
    }

    pub(super) fn expect(&mut self, word: &str) -> Parsed<()> {
        if self.eat(word) {
            Ok(())
        } else {
            Err(self.unexpected())
        }
    }

    /// Takes the next token if it is one of these words, and gives what that stands for.
    pub(super) fn choose<T: Copy>(&mut self, choices: &[(&str, T)]) -> Option<T> {
        choices.iter().find(|it| self.eat(it.0)).map(|it| it.1)
    }

    pub(super) fn eat_assignment(&mut self) -> bool {
        self.eat(":=") || self.eat("=")
    }

    pub(super) fn unexpected(&self) -> SqlError {
        self.error_here("syntax error")
    }

    pub(super) fn error_here(&self, message: &str) -> SqlError {
        match self.peek() {
            "" => syntax_error(format!("{message} at end of input")),
            token => syntax_error(format!("{message} at or near \"{token}\"")),
        }
    }

    /// That of the next token, counted from 1.
    pub(super) fn line(&mut self) -> usize {
        let (from, line) = self.counted;
        let to = self
            .tokens
            .get(self.next)
            .map_or(self.text.len(), |it| it.start as usize);
        self.counted = (to, line + self.text[from..to].matches('\n').count());
        self.counted.1
    }

    pub(super) fn is_at_name(&self) -> bool {
        self.tokens.get(self.next).is_some_and(|it| {
            matches!(it.token(), Token::Ident | Token::Param)
                || it.keyword_kind() != KeywordKind::NoKeyword
        })
    }

    pub(super) fn name(&mut self) -> Parsed<String> {
        let name = identifier::split(self.peek(), '.').and_then(|mut it| it.pop());
        let name = name
            .filter(|_| self.is_at_name())
            .ok_or_else(|| self.unexpected())?;
        self.next += 1;
        Ok(name)
    }

    pub(super) fn dotted_name(&mut self) -> Parsed<Vec<String>> {
        let mut words = vec![self.name()?];
        while self.eat(".") {
            words.push(self.name()?);
        }
        Ok(words)
    }

    /// Takes the next token if it is a quoted literal.
    pub(super) fn string(&mut self) -> Parsed<Option<String>> {
        let token = self.tokens.get(self.next).map(|it| it.token());
        if matches!(token, Some(Token::Sconst | Token::Usconst))
            && let Expression::Literal(Literal::String(text)) = parse_expression(self.peek())?
        {
            self.next += 1;
            return Ok(Some(text));
        }
        Ok(None)
    }

    /// Moves on to the first of `ends` that is outside all brackets, and gives the text before it.
    pub(super) fn until(&mut self, ends: &[&str]) -> Parsed<&'a str> {
        let (first, mut depth) = (self.next, 0);
        while depth > 0 || !self.is_at(ends) {
            match self.peek() {
                "(" | "[" => depth += 1,
                ")" | "]" if depth > 0 => depth -= 1,
                "" | ";" if depth == 0 => return Err(self.unexpected()),
                "" | ";" | ")" | "]" => return Err(self.error_here("mismatched parentheses")),
                _ => {}
            }
            self.next += 1;
        }
        match self.since(first) {
            "" => Err(self.error_here("missing expression")),
            text => Ok(text),
        }
    }

    /// The text of the tokens from `first` up to the next.
    pub(super) fn since(&self, first: usize) -> &'a str {
        let tokens = &self.tokens[first..self.next];
        let ends = tokens.first().zip(tokens.last());
        ends.map_or("", |(first, last)| {
            &self.text[first.start as usize..last.end as usize]
        })
    }
}
