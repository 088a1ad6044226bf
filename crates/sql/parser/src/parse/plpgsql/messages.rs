//! RAISE, GET DIAGNOSTICS, and the names of conditions.

use types::{SqlError, SqlState};

use super::Reader;
use crate::ast::plpgsql::Diagnostic::{self, *};
use crate::ast::plpgsql::{Action, Level, Raise};
use crate::parse::{Parsed, syntax_error};

const LEVELS: [(&str, Level); 6] = [
    ("debug", Level::Debug),
    ("log", Level::Log),
    ("info", Level::Info),
    ("notice", Level::Notice),
    ("warning", Level::Warning),
    ("exception", Level::Exception),
];

const OPTIONS: [(&str, Diagnostic); 9] = [
    ("errcode", State),
    ("message", Message),
    ("detail", Detail),
    ("hint", Hint),
    ("column", Column),
    ("constraint", Constraint),
    ("datatype", DataType),
    ("table", Table),
    ("schema", Schema),
];

const CURRENT_ITEMS: [(&str, Diagnostic); 2] = [("row_count", RowCount), ("pg_context", Context)];

const STACKED_ITEMS: [(&str, Diagnostic); 11] = [
    ("pg_context", Context),
    ("pg_exception_context", ErrorContext),
    ("returned_sqlstate", State),
    ("message_text", Message),
    ("pg_exception_detail", Detail),
    ("pg_exception_hint", Hint),
    ("column_name", Column),
    ("constraint_name", Constraint),
    ("pg_datatype_name", DataType),
    ("table_name", Table),
    ("schema_name", Schema),
];

impl Reader<'_> {
    /// The states that a condition stands for, of which there is at least one, and its name or code.
    pub(super) fn condition(&mut self) -> Parsed<(Vec<SqlState>, String)> {
        if self.eat("sqlstate") {
            let code = self.string()?.ok_or_else(|| self.unexpected())?;
            let state = SqlState::from_code(&code).ok_or_else(|| {
                syntax_error(format!("invalid SQLSTATE code at or near \"'{code}'\""))
            })?;
            return Ok((vec![state], code));
        }
        let name = self.name()?;
        match Vec::from_iter(SqlState::named(&name)) {
            states if states.is_empty() => Err(SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("unrecognized exception condition \"{name}\""),
            )),
            states => Ok((states, name)),
        }
    }

    pub(super) fn raise(&mut self) -> Parsed<Raise> {
        let mut raise = Raise {
            level: self.choose(&LEVELS).unwrap_or(Level::Exception),
            condition: None,
            format: Vec::new(),
            arguments: Vec::new(),
            options: Vec::new(),
        };
        if let Some(format) = self.string()? {
            raise.format = pieces(&format);
            while self.eat(",") {
                raise.arguments.push(self.expression(&[",", "using", ";"])?);
            }
            let (given, wanted) = (raise.arguments.len(), raise.format.len() - 1);
            if given != wanted {
                let amount = if given < wanted { "few" } else { "many" };
                return Err(syntax_error(format!(
                    "too {amount} parameters specified for RAISE"
                )));
            }
        } else if !self.is_at(&["using"]) {
            let (states, name) = self.condition()?;
            raise.condition = Some((states[0], name));
        }
        while self.eat(if raise.options.is_empty() {
            "using"
        } else {
            ","
        }) {
            let option = self
                .choose(&OPTIONS)
                .ok_or_else(|| self.error_here("unrecognized RAISE statement option"))?;
            if !self.eat_assignment() {
                return Err(self.unexpected());
            }
            raise.options.push((option, self.expression(&[",", ";"])?));
        }
        Ok(raise)
    }

    /// What follows GET.
    pub(super) fn diagnose(&mut self) -> Parsed<Action> {
        let (is_stacked, mut items) = (!self.eat("current") && self.eat("stacked"), Vec::new());
        self.expect("diagnostics")?;
        while items.is_empty() || self.eat(",") {
            let target = self.target()?;
            if !self.eat_assignment() {
                return Err(self.unexpected());
            }
            let item = self.choose(if is_stacked {
                &STACKED_ITEMS
            } else {
                &CURRENT_ITEMS
            });
            items.push((
                target,
                item.ok_or_else(|| self.error_here("unrecognized GET DIAGNOSTICS item"))?,
            ));
        }
        Ok(Action::Diagnose { is_stacked, items })
    }
}

/// Splits a format at each `%` that is not doubled.
fn pieces(format: &str) -> Vec<String> {
    let (mut pieces, mut piece, mut rest) = (Vec::new(), String::new(), format.chars().peekable());
    while let Some(next) = rest.next() {
        match next == '%' && rest.next_if_eq(&'%').is_none() {
            true => pieces.push(std::mem::take(&mut piece)),
            false => piece.push(next),
        }
    }
    pieces.push(piece);
    pieces
}
