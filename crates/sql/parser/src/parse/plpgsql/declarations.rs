//! What stands between DECLARE and BEGIN.

use types::{SqlError, SqlState};

use super::{Enclosure, Reader};
use crate::ast::definition::TypeReference;
use crate::ast::plpgsql::{DeclaredType, Name, Slot, Variable};
use crate::parse::{Parsed, node, parse_type_name, syntax_error};

impl Reader<'_> {
    pub(super) fn declarations(&mut self) -> Parsed<Vec<Slot>> {
        let (mut declared, mut count) = (Vec::new(), 0);
        while !self.is_at(&["begin"]) {
            if self.eat("declare") {
                continue;
            }
            let name = self.name()?;
            base::effort::progress(count);
            if Name::chain(&self.names, self.scope)
                .take(count)
                .any(|it| it.name == name)
            {
                return Err(syntax_error(format!(
                    "duplicate declaration at or near \"{name}\""
                )));
            }
            if self.eat("alias") {
                self.expect("for")?;
                let words = self.dotted_name()?;
                let (slot, _) = self.look_up(&words).ok_or_else(|| no_variable(&words))?;
                self.add_name(name, slot);
            } else {
                let variable = match self.is_at(&["no", "scroll", "cursor"]) {
                    true => self.bound_cursor(name)?,
                    false => self.variable(name)?,
                };
                declared.push(self.declare(variable));
            }
            self.expect(";")?;
            count += 1;
        }
        Ok(declared)
    }

    fn variable(&mut self, name: String) -> Parsed<Variable> {
        let is_constant = self.eat("constant");
        let ty = self.declared_type(&[";", "collate", "not", ":=", "=", "default"])?;
        if self.is_at(&["collate"]) {
            return Err(SqlError::unsupported("COLLATE on a variable"));
        }
        let is_not_null = self.eat("not");
        if is_not_null {
            self.expect("null")?;
        }
        let has_default = self.eat("default") || self.eat_assignment();
        if is_not_null && !has_default {
            let message = format!(
                "variable \"{name}\" must have a default value, since it's declared NOT NULL"
            );
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        let default = has_default.then(|| self.expression(&[";"])).transpose()?;
        Ok(Variable {
            name,
            ty,
            is_constant,
            is_not_null,
            default,
            cursor: None,
        })
    }

    fn declared_type(&mut self, ends: &[&str]) -> Parsed<DeclaredType> {
        let start = self.next;
        let mut words = self.dotted_name()?;
        if !self.eat("%") {
            self.next = start;
            return named_type(self.until(ends)?);
        }
        if self.eat("rowtype") {
            return node::qualified_name(words).map(DeclaredType::RowOf);
        }
        self.expect("type")?;
        match self.look_up(&words) {
            Some((slot, used)) if used + 1 >= words.len() => {
                Ok(DeclaredType::Like(slot, words.get(used).cloned()))
            }
            _ if words.len() == 1 => Err(no_variable(&words)),
            _ => {
                let column = node::present(words.pop())?;
                Ok(DeclaredType::Named(TypeReference::OfColumn(
                    node::qualified_name(words)?,
                    column,
                )))
            }
        }
    }

    /// Its value is its own name.
    fn bound_cursor(&mut self, name: String) -> Parsed<Variable> {
        self.eat("no");
        self.eat("scroll");
        self.expect("cursor")?;
        let enclosure = Enclosure {
            label: Some(name.clone()),
            is_loop: false,
        };
        let cursor = self.enclosed(enclosure, |reader| {
            let mut parameters = Vec::new();
            while reader.eat(if parameters.is_empty() { "(" } else { "," }) {
                let (name, ty) = (reader.name()?, reader.declared_type(&[",", ")"])?);
                parameters.push(reader.declare(Variable {
                    name,
                    ty,
                    ..Variable::default()
                }));
            }
            if !parameters.is_empty() {
                reader.expect(")")?;
            }
            if !reader.eat("is") {
                reader.expect("for")?;
            }
            let query = reader.until(&[";"])?;
            Ok((parameters, reader.sql(query.to_owned())?))
        })?;
        Ok(Variable {
            default: Some(self.selecting(&format!("'{}'", name.replace('\'', "''")))?),
            name,
            ty: named_type("refcursor")?,
            cursor: Some(cursor),
            ..Variable::default()
        })
    }
}

fn named_type(text: &str) -> Parsed<DeclaredType> {
    Ok(DeclaredType::Named(TypeReference::Named(parse_type_name(
        text,
    )?)))
}

fn no_variable(words: &[String]) -> SqlError {
    SqlError::new(
        SqlState::UNDEFINED_OBJECT,
        format!("variable \"{}\" does not exist", words.join(".")),
    )
}
