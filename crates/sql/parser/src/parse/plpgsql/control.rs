//! Blocks, conditions and loops.

use super::{Enclosure, Reader};
use crate::ast::plpgsql::{Block, Choice, Command, Handler, Jump, Loop, Over, Range, Step};
use crate::parse::nesting::{MAX_NESTING, too_deep};
use crate::parse::{Parsed, syntax_error};

impl Reader<'_> {
    pub(super) fn label(&mut self) -> Parsed<Option<String>> {
        if !self.eat("<<") {
            return Ok(None);
        }
        let label = self.name()?;
        self.expect(">>").map(|()| Some(label))
    }

    fn end_label(&mut self, label: Option<&str>) -> Parsed<()> {
        if !self.is_at_name() {
            return Ok(());
        }
        match (self.name()?, label) {
            (end, Some(label)) if end == label => Ok(()),
            (end, Some(label)) => Err(syntax_error(format!(
                "end label \"{end}\" differs from block's label \"{label}\""
            ))),
            (end, None) => Err(syntax_error(format!(
                "end label \"{end}\" specified for unlabeled block"
            ))),
        }
    }

    pub(super) fn block(&mut self, label: Option<String>) -> Parsed<Block> {
        let enclosure = Enclosure {
            label: label.clone(),
            is_loop: false,
        };
        self.enclosed(enclosure, |reader| {
            let declared = if reader.is_at(&["declare"]) {
                reader.declarations()?
            } else {
                Vec::new()
            };
            let line = reader.line();
            reader.expect("begin")?;
            let (body, mut handlers, mut error_variables) = (reader.steps()?, Vec::new(), [0; 2]);
            if reader.eat("exception") {
                error_variables = ["sqlstate", "sqlerrm"].map(|it| reader.declare_given(it));
                while handlers.is_empty() || reader.is_at(&["when"]) {
                    handlers.push(reader.handler()?);
                }
            }
            reader.expect("end")?;
            reader.end_label(label.as_deref())?;
            Ok(Block {
                line,
                label,
                declared,
                body,
                handlers,
                error_variables,
            })
        })
    }

    fn handler(&mut self) -> Parsed<Handler> {
        self.expect("when")?;
        let mut conditions = Vec::new();
        while conditions.is_empty() || self.eat("or") {
            match self.eat("others") {
                true => conditions.push(None),
                false => conditions.extend(self.condition()?.0.into_iter().map(Some)),
            }
        }
        self.expect("then")?;
        Ok(Handler {
            conditions,
            body: self.steps()?,
        })
    }

    fn steps(&mut self) -> Parsed<Vec<Step>> {
        self.depth += 1;
        if self.depth > MAX_NESTING {
            return Err(too_deep());
        }
        let mut steps = Vec::new();
        while !self.is_at(&["end", "else", "elsif", "elseif", "when", "exception"])
            || self.is_at_assignment()
        {
            if !self.eat("null") {
                let line = self.line();
                steps.push(Step {
                    line,
                    action: self.action()?,
                });
            }
            self.expect(";")?;
        }
        self.depth -= 1;
        Ok(steps)
    }

    /// What follows IF.
    pub(super) fn conditional(&mut self) -> Parsed<Choice> {
        let mut arms = Vec::new();
        while arms.is_empty() || self.eat("elsif") || self.eat("elseif") {
            let condition = self.expression(&["then"])?;
            self.expect("then")?;
            arms.push((condition, self.steps()?));
        }
        Ok(Choice {
            is_case: false,
            subject: None,
            arms,
            otherwise: self.otherwise("if")?,
        })
    }

    /// What follows CASE.
    pub(super) fn case(&mut self) -> Parsed<Choice> {
        let (scope, hidden) = (self.scope, format!("subject of case {}", self.sites));
        let (mut subject, mut arms) = (None, Vec::new());
        if !self.is_at(&["when"]) {
            let value = self.expression(&["when"])?;
            subject = Some((self.declare_given(&hidden), value));
        }
        while self.eat("when") {
            let text = self.until(&["then"])?;
            let condition = match subject {
                Some(_) => self.selecting(&format!("\"{hidden}\" IN ({text})"))?,
                None => self.selecting(text)?,
            };
            self.expect("then")?;
            arms.push((condition, self.steps()?));
        }
        self.scope = scope;
        Ok(Choice {
            is_case: true,
            subject,
            arms,
            otherwise: self.otherwise("case")?,
        })
    }

    fn otherwise(&mut self, construct: &str) -> Parsed<Option<Vec<Step>>> {
        let steps = self.eat("else").then(|| self.steps()).transpose()?;
        self.expect("end")?;
        self.expect(construct).map(|()| steps)
    }

    pub(super) fn repetition(&mut self, label: Option<String>) -> Parsed<Loop> {
        let enclosure = Enclosure {
            label: label.clone(),
            is_loop: true,
        };
        self.enclosed(enclosure, |reader| {
            let over = if reader.eat("while") {
                Over::While(reader.expression(&["loop"])?)
            } else if reader.eat("foreach") {
                reader.over_elements()?
            } else if reader.eat("for") {
                reader.over_range_or_rows()?
            } else {
                Over::Nothing
            };
            reader.expect("loop")?;
            let body = reader.steps()?;
            reader.expect("end")?;
            reader.expect("loop")?;
            reader.end_label(label.as_deref())?;
            Ok(Loop { label, over, body })
        })
    }

    fn over_elements(&mut self) -> Parsed<Over> {
        let (targets, mut slice) = (self.targets()?, 0);
        if self.eat("slice") {
            slice = self.peek().parse().map_err(|_| self.unexpected())?;
            self.next += 1;
        }
        self.expect("in")?;
        self.expect("array")?;
        Ok(Over::Elements(targets, slice, self.expression(&["loop"])?))
    }

    /// Only what follows IN tells whether the loop declares its variable.
    fn over_range_or_rows(&mut self) -> Parsed<Over> {
        let start = self.next;
        let name = self.name()?;
        if !self.is_at(&["in"]) {
            self.until(&["in"])?;
        }
        let is_single = self.next == start + 1;
        self.expect("in")?;
        if is_single && let Some(cursor) = self.eat_bound_cursor() {
            let arguments = self.cursor_arguments(cursor)?;
            return Ok(Over::Cursor {
                row: self.declare_given(&name),
                cursor,
                arguments,
            });
        }
        let command = if self.eat("execute") {
            self.dynamic(&["loop"])?
        } else {
            let is_reversed = self.eat("reverse");
            let first = self.until(&["..", "loop"])?;
            if is_single && self.eat("..") {
                let (from, to) = (self.selecting(first)?, self.expression(&["by", "loop"])?);
                let by = self.expression_after("by", &["loop"])?;
                return Ok(Over::Range(Box::new(Range {
                    counter: self.declare_given(&name),
                    from,
                    to,
                    by,
                    is_reversed,
                })));
            }
            if is_reversed {
                return Err(syntax_error("cannot specify REVERSE in query FOR loop"));
            }
            Command::Static(self.sql(first.to_owned())?)
        };
        let end = std::mem::replace(&mut self.next, start);
        let targets = self.targets()?;
        self.expect("in")?;
        self.next = end;
        Ok(Over::Rows(targets, command))
    }

    /// What follows EXIT or CONTINUE.
    pub(super) fn jump(&mut self, is_exit: bool) -> Parsed<Jump> {
        let label = (!self.is_at(&["when", ";"]))
            .then(|| self.name())
            .transpose()?;
        let is_meant = |it: &&Enclosure| {
            if label.is_some() {
                it.label == label
            } else {
                it.is_loop
            }
        };
        let problem = match (self.around.iter().rev().find(is_meant), &label) {
            (Some(it), _) if it.is_loop || is_exit => {
                return Ok(Jump {
                    label,
                    condition: self.expression_after("when", &[";"])?,
                });
            }
            (Some(_), Some(label)) => format!("block label \"{label}\" cannot be used in CONTINUE"),
            (None, Some(label)) => format!(
                "there is no label \"{label}\" attached to any block or loop enclosing this statement"
            ),
            _ if is_exit => "EXIT cannot be used outside a loop, unless it has a label".to_owned(),
            _ => "CONTINUE cannot be used outside a loop".to_owned(),
        };
        Err(syntax_error(problem))
    }
}
