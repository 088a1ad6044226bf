//! OPEN, FETCH and MOVE.

use super::Reader;
use crate::ast::plpgsql::{Action, Direction, Opening, Slot, Sql};
use crate::parse::{Parsed, syntax_error};

const FROM: &[&str] = &["from", "in"];

impl Reader<'_> {
    pub(super) fn cursor(&mut self) -> Parsed<Slot> {
        let words = self.dotted_name()?;
        let found = self.look_up(&words).filter(|it| it.1 == words.len());
        found
            .map(|it| it.0)
            .ok_or_else(|| syntax_error(format!("\"{}\" is not a known variable", words.join("."))))
    }

    pub(super) fn eat_bound_cursor(&mut self) -> Option<Slot> {
        let start = self.next;
        let cursor = self
            .cursor()
            .ok()
            .filter(|it| self.variables[*it].cursor.is_some());
        if cursor.is_none() {
            self.next = start;
        }
        cursor
    }

    /// Those of a bound cursor, in the order of its parameters.
    pub(super) fn cursor_arguments(&mut self, cursor: Slot) -> Parsed<Vec<Sql>> {
        let variable = &self.variables[cursor];
        let parameters = variable.cursor.iter().flat_map(|it| &it.0);
        let names = Vec::from_iter(parameters.map(|it| self.variables[*it].name.clone()));
        let wrong = syntax_error(format!("wrong arguments for cursor \"{}\"", variable.name));
        let (mut arguments, mut count) = (Vec::from_iter(names.iter().map(|_| None)), 0);
        while self.eat(if count == 0 { "(" } else { "," }) {
            let mut place = Some(count);
            if self.token(self.next + 1) == ":=" {
                let name = self.name()?;
                place = names.iter().position(|it| *it == name);
                self.next += 1;
            }
            let free = place
                .and_then(|it| arguments.get_mut(it))
                .filter(|it| it.is_none());
            *free.ok_or_else(|| wrong.clone())? = Some(self.expression(&[",", ")"])?);
            count += 1;
        }
        if count > 0 {
            self.expect(")")?;
        }
        arguments.into_iter().collect::<Option<_>>().ok_or(wrong)
    }

    pub(super) fn open(&mut self) -> Parsed<Action> {
        if let Some(cursor) = self.eat_bound_cursor() {
            return Ok(Action::Open(
                cursor,
                Opening::Bound(self.cursor_arguments(cursor)?),
            ));
        }
        let cursor = self.cursor()?;
        self.eat("no");
        self.eat("scroll");
        self.expect("for")?;
        Ok(Action::Open(cursor, Opening::For(self.command()?)))
    }

    pub(super) fn fetch(&mut self, takes_a_row: bool) -> Parsed<Action> {
        let direction = self.direction()?;
        self.next += usize::from(self.is_at(FROM));
        let (cursor, mut targets) = (self.cursor()?, Vec::new());
        if takes_a_row {
            if matches!(direction, Direction::Forward(_) | Direction::Backward(_)) {
                return Err(types::SqlError::new(
                    types::SqlState::FEATURE_NOT_SUPPORTED,
                    "FETCH statement cannot return multiple rows",
                ));
            }
            self.expect("into")?;
            targets = self.targets()?;
        }
        Ok(Action::Fetch(cursor, direction, targets))
    }

    fn direction(&mut self) -> Parsed<Direction> {
        let (start, word) = (self.next, self.peek().to_ascii_lowercase());
        let is_absent = self.is_at(FROM) || self.cursor().is_ok() && self.is_at(&["into", ";"]);
        self.next = start + usize::from(!is_absent);
        let count = |reader: &mut Self| {
            (!reader.eat("all"))
                .then(|| reader.expression(FROM))
                .transpose()
        };
        Ok(match (&*word, self.is_at(FROM)) {
            _ if is_absent => Direction::Relative(self.selecting("1")?),
            ("next", _) | ("forward", true) => Direction::Relative(self.selecting("1")?),
            ("prior", _) | ("backward", true) => Direction::Relative(self.selecting("-1")?),
            ("first", _) => Direction::Absolute(self.selecting("1")?),
            ("last", _) => Direction::Absolute(self.selecting("-1")?),
            ("absolute", _) => Direction::Absolute(self.expression(FROM)?),
            ("relative", _) => Direction::Relative(self.expression(FROM)?),
            ("forward", _) => Direction::Forward(count(self)?),
            ("backward", _) => Direction::Backward(count(self)?),
            _ => {
                self.next = start;
                Direction::Forward(count(self)?)
            }
        })
    }
}
