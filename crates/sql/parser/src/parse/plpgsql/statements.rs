//! Tells the kinds of statement apart, and reads assignments, RETURN and those that run SQL.

use types::{SqlError, SqlState};

use super::Reader;
use crate::ast::plpgsql::{Action, Command, Into, Part, Returns, Sql, Target};
use crate::parse::{Parsed, syntax_error};

impl Reader<'_> {
    /// One statement, without its semicolon.
    pub(super) fn action(&mut self) -> Parsed<Action> {
        if self.is_at_assignment() {
            let target = self.target()?;
            if !self.eat_assignment() {
                return Err(self.unexpected());
            }
            return Ok(Action::Assign(target, self.expression(&[";"])?));
        }
        let label = self.label()?;
        if self.is_at(&["loop", "while", "for", "foreach"]) {
            return self.repetition(label).map(Action::Loop);
        }
        if self.is_at(&["declare", "begin"]) || label.is_some() {
            return self.block(label).map(Action::Block);
        }
        let word = self.peek().to_ascii_lowercase();
        self.next += 1;
        Ok(match &*word {
            "if" => Action::Choose(self.conditional()?),
            "case" => Action::Choose(self.case()?),
            "exit" => Action::Exit(self.jump(true)?),
            "continue" => Action::Continue(self.jump(false)?),
            "return" => self.returning()?,
            "raise" if self.is_at(&[";"]) => Action::Reraise,
            "raise" => Action::Raise(self.raise()?),
            "assert" => Action::Assert(
                self.expression(&[",", ";"])?,
                self.expression_after(",", &[";"])?,
            ),
            "perform" => {
                let query = format!("SELECT {}", self.until(&[";"])?);
                Action::Perform(self.sql(query)?)
            }
            "execute" => self.execute()?,
            "get" => self.diagnose()?,
            "open" => self.open()?,
            "fetch" | "move" => self.fetch(word == "fetch")?,
            "close" => Action::Close(self.cursor()?),
            "commit" | "rollback" => {
                let has_sequel = self.eat("and");
                let chains = has_sequel && !self.eat("no");
                if has_sequel {
                    self.expect("chain")?;
                }
                Action::End {
                    commits: word == "commit",
                    chains,
                }
            }
            _ => {
                self.next -= 1;
                self.plain_sql()?
            }
        })
    }

    pub(super) fn is_at_assignment(&mut self) -> bool {
        let start = self.next;
        let is_assignment = self.dotted_name().is_ok() && self.is_at(&[":=", "=", "["]);
        self.next = start;
        is_assignment
    }

    pub(super) fn target(&mut self) -> Parsed<Target> {
        let words = self.dotted_name()?;
        let unknown = || syntax_error(format!("\"{}\" is not a known variable", words.join(".")));
        let (slot, used) = self.look_up(&words).ok_or_else(unknown)?;
        if self.variables[slot].is_constant {
            let message = format!(
                "variable \"{}\" is declared CONSTANT",
                self.variables[slot].name
            );
            return Err(SqlError::new(SqlState::ERROR_IN_ASSIGNMENT, message));
        }
        let mut path = Vec::from_iter(words.into_iter().skip(used).map(Part::Field));
        while self.is_at(&["[", "."]) {
            if self.eat(".") {
                path.push(Part::Field(self.name()?));
                continue;
            }
            let mut subscripts = Vec::new();
            while self.eat("[") {
                subscripts.push(self.expression(&["]", ":"])?);
                if !self.eat("]") {
                    return Err(SqlError::unsupported("assignment to a slice of an array"));
                }
            }
            path.push(Part::Element(subscripts));
        }
        Ok(Target { slot, path })
    }

    pub(super) fn targets(&mut self) -> Parsed<Vec<Target>> {
        let mut targets = vec![self.target()?];
        while self.eat(",") {
            targets.push(self.target()?);
        }
        Ok(targets)
    }

    /// Reads an INTO clause, if one is next.
    fn destination(&mut self, into: &mut Option<Into>) -> Parsed<()> {
        if into.is_some() && self.is_at(&["into"]) {
            return Err(self.error_here("INTO specified more than once"));
        }
        if self.eat("into") {
            *into = Some(Into {
                is_strict: self.eat("strict"),
                targets: self.targets()?,
            });
        }
        Ok(())
    }

    /// Its INTO may stand anywhere, and is cut out.
    fn plain_sql(&mut self) -> Parsed<Action> {
        let (mut first, mut text, mut into) = (self.next, String::new(), None);
        while !self.is_at(&[";", ""]) {
            let before = self.token(self.next - 1).to_ascii_lowercase();
            if self.is_at(&["into"]) && !["insert", "merge", "."].contains(&&*before) {
                text = format!("{} ", self.since(first));
                self.destination(&mut into)?;
                first = self.next;
            } else {
                self.next += 1;
            }
        }
        text += self.since(first);
        if text.trim().is_empty() || self.is_at(&[""]) {
            return Err(self.unexpected());
        }
        Ok(Action::Run(
            Command::Static(self.sql(text.trim_end().to_owned())?),
            into,
        ))
    }

    fn execute(&mut self) -> Parsed<Action> {
        let (text, mut into) = (self.expression(&["into", "using", ";"])?, None);
        self.destination(&mut into)?;
        let arguments = self.using(&["into", ";"])?;
        self.destination(&mut into)?;
        Ok(Action::Run(Command::Dynamic(text, arguments), into))
    }

    fn using(&mut self, ends: &[&str]) -> Parsed<Vec<Sql>> {
        let mut arguments = Vec::new();
        while self.eat(if arguments.is_empty() { "using" } else { "," }) {
            arguments.push(self.expression(&[ends, &[","]].concat())?);
        }
        Ok(arguments)
    }

    /// What follows an EXECUTE that can have no INTO.
    pub(super) fn dynamic(&mut self, ends: &[&str]) -> Parsed<Command> {
        Ok(Command::Dynamic(
            self.expression(&[ends, &["using"]].concat())?,
            self.using(ends)?,
        ))
    }

    /// A query, or an EXECUTE, that ends its statement.
    pub(super) fn command(&mut self) -> Parsed<Command> {
        if self.eat("execute") {
            return self.dynamic(&[";"]);
        }
        let query = self.until(&[";"])?;
        self.sql(query.to_owned()).map(Command::Static)
    }

    fn returning(&mut self) -> Parsed<Action> {
        let (returns, returns_set) = (self.heading.returns, self.heading.returns_set);
        let mismatch = |message: String| Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        let is_variable = self.look_up(&[self.peek().to_ascii_lowercase()]).is_some();
        if (returns_set || !is_variable)
            && let Some(form) = self.choose(&[("next", "NEXT"), ("query", "QUERY")])
        {
            return match (form, returns) {
                _ if !returns_set => {
                    mismatch(format!("cannot use RETURN {form} in a non-SETOF function"))
                }
                ("QUERY", _) => self.command().map(Action::ReturnQuery),
                (_, Returns::Outputs) if self.is_at(&[";"]) => Ok(Action::ReturnNext(None)),
                (_, Returns::Outputs) => mismatch(
                    "RETURN NEXT cannot have a parameter in function with OUT parameters"
                        .to_owned(),
                ),
                _ => Ok(Action::ReturnNext(Some(self.expression(&[";"])?))),
            };
        }
        let place = match returns {
            _ if returns_set => "function returning set",
            Returns::Value | Returns::Trigger => {
                return Ok(Action::Return(Some(self.expression(&[";"])?)));
            }
            Returns::Outputs => "function with OUT parameters",
            Returns::Void | Returns::EventTrigger => "function returning void",
            Returns::FromProcedure => "a procedure",
        };
        let message = format!("RETURN cannot have a parameter in {place}");
        match returns {
            _ if self.is_at(&[";"]) => Ok(Action::Return(None)),
            Returns::FromProcedure => Err(syntax_error(message)),
            _ => mismatch(message),
        }
    }
}
