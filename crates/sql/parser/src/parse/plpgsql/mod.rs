//! From the text of a PL/pgSQL body to a [`Program`].
//!
//! PostgreSQL's lexer makes the tokens, and its grammar reads every expression and statement of SQL.
//! Only the frame around those is read here, by recursive descent: `pg_query` also has PostgreSQL's
//! grammar for that, but its tree lacks the types of variables (`journal/functions-and-triggers.md`).

mod control;
mod cursors;
mod declarations;
mod messages;
mod statements;
mod tokens;

use pg_query::protobuf::ScanToken;

use super::{Parsed, check_cost, parse_stored, spelling, syntax_error};
use crate::ast::plpgsql::{
    Heading, Name, Precedence, Program, Returns, Slot, Sql, TRIGGER_VARIABLES, Variable,
};

struct Reader<'a> {
    text: &'a str,
    heading: &'a Heading<'a>,
    tokens: Vec<ScanToken>,
    /// The place of the next token.
    next: usize,
    /// An offset in the text, and its line.
    counted: (usize, usize),
    variables: Vec<Variable>,
    names: Vec<Name>,
    scope: Option<usize>,
    /// The blocks and loops around the next token, outermost first.
    around: Vec<Enclosure>,
    depth: usize,
    sites: usize,
}

struct Enclosure {
    label: Option<String>,
    is_loop: bool,
}

pub fn parse_plpgsql(text: &str, heading: &Heading<'_>) -> Parsed<Program> {
    check_cost(text)?;
    let mut reader = Reader {
        text,
        heading,
        tokens: spelling::tokens(text)?,
        next: 0,
        counted: (0, 1),
        variables: Vec::new(),
        names: Vec::new(),
        scope: None,
        around: vec![Enclosure {
            label: Some(heading.name.to_owned()),
            is_loop: false,
        }],
        depth: 0,
        sites: 0,
    };
    let of_trigger: &[&str] = match heading.returns {
        Returns::Trigger => &TRIGGER_VARIABLES,
        Returns::EventTrigger => &["tg_event", "tg_tag"],
        _ => &[],
    };
    for name in heading
        .parameters
        .iter()
        .chain(&["found"])
        .chain(of_trigger)
    {
        reader.declare_given(name);
    }
    let precedence = reader.directives()?;
    let label = reader.label()?;
    let body = reader.block(label)?;
    reader.eat(";");
    if !reader.peek().is_empty() {
        return Err(reader.unexpected());
    }
    // A name that is spelled with escapes could be either.
    let folded = text.to_ascii_lowercase();
    let may_read_row_count = ["found", "row_count", "u&\""]
        .iter()
        .any(|it| folded.contains(it));
    Ok(Program {
        may_read_row_count,
        body,
        variables: reader.variables,
        names: reader.names,
        precedence,
        sites: reader.sites,
    })
}

impl Reader<'_> {
    fn directives(&mut self) -> Parsed<Precedence> {
        let mut precedence = Precedence::Neither;
        while self.eat("#") {
            // It would only add to the detail of an error.
            if self.eat("print_strict_params") && (self.eat("on") || self.eat("off")) {
                continue;
            }
            if !self.eat("variable_conflict") {
                return Err(types::SqlError::unsupported(format!("#{}", self.peek())));
            }
            let choices = [
                ("error", Precedence::Neither),
                ("use_variable", Precedence::Variable),
                ("use_column", Precedence::Column),
            ];
            precedence = self.choose(&choices).ok_or_else(|| self.unexpected())?;
        }
        Ok(precedence)
    }

    fn declare(&mut self, variable: Variable) -> Slot {
        let slot = self.variables.len();
        self.add_name(variable.name.clone(), slot);
        self.variables.push(variable);
        slot
    }

    fn declare_given(&mut self, name: &str) -> Slot {
        self.declare(Variable {
            name: name.to_owned(),
            ..Variable::default()
        })
    }

    fn add_name(&mut self, name: String, slot: Slot) {
        let label = self.around.last().and_then(|it| it.label.clone());
        let outer = self.scope.replace(self.names.len());
        self.names.push(Name {
            label,
            name,
            slot,
            outer,
        });
    }

    /// The variable that a dotted name begins with, and how many of its words name that.
    fn look_up(&self, words: &[String]) -> Option<(Slot, usize)> {
        base::effort::progress(self.names.len());
        if let Some(Ok(number)) = words.first()?.strip_prefix('$').map(str::parse::<usize>) {
            return (1..=self.heading.parameters.len())
                .contains(&number)
                .then(|| (number - 1, 1));
        }
        Name::chain(&self.names, self.scope).find_map(|it| match words {
            [label, name, ..] if it.label.as_ref() == Some(label) && it.name == *name => {
                Some((it.slot, 2))
            }
            _ => (it.name == words[0]).then_some((it.slot, 1)),
        })
    }

    /// Reads a block or a loop. The names that it declares end with it.
    fn enclosed<T>(
        &mut self,
        enclosure: Enclosure,
        read: impl FnOnce(&mut Self) -> Parsed<T>,
    ) -> Parsed<T> {
        let scope = self.scope;
        self.around.push(enclosure);
        let read = read(self)?;
        self.around.pop();
        self.scope = scope;
        Ok(read)
    }

    fn sql(&mut self, text: String) -> Parsed<Sql> {
        base::effort::pause();
        let Ok([statement]) = <[_; 1]>::try_from(parse_stored(&text)?) else {
            return Err(syntax_error("missing SQL statement"));
        };
        self.sites += 1;
        Ok(Sql {
            text,
            statement: statement.into(),
            is_expression: false,
            scope: self.scope,
            site: self.sites - 1,
        })
    }

    fn selecting(&mut self, expression: &str) -> Parsed<Sql> {
        let query = self.sql(format!("SELECT {expression}"))?;
        match *query.statement {
            crate::ast::Statement::Select(_) => Ok(Sql {
                text: expression.to_owned(),
                is_expression: true,
                ..query
            }),
            _ => Err(syntax_error("syntax error at or near \"INTO\"")),
        }
    }

    /// The expression that reaches up to one of `ends`.
    fn expression(&mut self, ends: &[&str]) -> Parsed<Sql> {
        let text = self.until(ends)?;
        self.selecting(text)
    }

    /// Likewise, if `word` comes first.
    fn expression_after(&mut self, word: &str, ends: &[&str]) -> Parsed<Option<Sql>> {
        self.eat(word).then(|| self.expression(ends)).transpose()
    }
}
