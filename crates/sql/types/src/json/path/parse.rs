//! Reads a path, by precedence climbing. Predicates and values are apart: each operator takes only one kind.

use std::mem;

use super::tokens::{self, Token, syntax_error};
use super::{
    Head, LAST_LEVEL, MAX_DEPTH, METHODS, OPERATORS, Operator, Path, Precedence, Step, Term,
    predicate,
};
use crate::json::jsonb::{Jsonb, Node};
use crate::{Locale, SqlError, SqlState, Type};

pub(super) const EFFORT_FOR_A_BYTE: usize = 32;
/// The tree takes up to a hundred times the room of its text.
const MAX_TEXT_BYTES: usize = 256 << 10;

type Parsed<T = Term> = Result<T, SqlError>;

pub(super) fn parse(text: &str) -> Parsed<Path> {
    if text.len() > MAX_TEXT_BYTES {
        let message = format!("a jsonpath takes more than {MAX_TEXT_BYTES} bytes");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let mut rest = text;
    let mut parser = Parser {
        next: tokens::take(&mut rest)?,
        from_next: text,
        rest,
        nesting: 0,
        filters: 0,
        subscripts: 0,
    };
    if parser.next == Token::End {
        return Err(Type::JsonPath.invalid_syntax(text));
    }
    let is_strict = !parser.accept("lax")? && parser.accept("strict")?;
    let term = parser.above(Precedence::Lowest)?;
    parser.require(parser.next == Token::End)?;
    Ok(Path { is_strict, term })
}

fn check_depth(depth: usize) -> Parsed<usize> {
    if depth <= MAX_DEPTH {
        return Ok(depth);
    }
    let message = format!("a jsonpath is nested more than {MAX_DEPTH} levels deep");
    Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message))
}

impl Term {
    fn new(head: Head) -> Parsed {
        let below = match &head {
            Head::Binary(left, _, right) => left.depth.max(right.depth),
            Head::Sign(_, it)
            | Head::Not(it)
            | Head::IsUnknown(it)
            | Head::Exists(it)
            | Head::LikeRegex(it, ..) => it.depth,
            _ => 0,
        };
        let (steps, depth) = (Vec::new(), check_depth(below + 1)?);
        Ok(Self { head, steps, depth })
    }

    fn literal(node: Node) -> Parsed {
        Self::new(Head::Literal(Jsonb::new(node)?))
    }

    /// A sign before a number becomes part of it.
    fn signed(self, sign: Operator) -> Parsed {
        if let (Head::Literal(literal), []) = (&self.head, &self.steps[..])
            && let Node::Number(number) = literal.node()
        {
            return match sign {
                Operator::Minus => Self::literal(Node::Number(number.negate())),
                _ => Ok(self),
            };
        }
        Self::new(Head::Sign(sign, self.into()))
    }

    fn push(&mut self, step: Step) -> Parsed<()> {
        let within = match &step {
            Step::Filter(condition) => condition.depth,
            Step::Subscripts(ranges) => (ranges.iter())
                .flat_map(|(first, last)| last.iter().chain([first]))
                .fold(0, |deepest, it| it.depth.max(deepest)),
            _ => 0,
        };
        self.steps.push(step);
        self.depth = check_depth(self.depth.max(self.steps.len() + within + 1))?;
        Ok(())
    }

    fn is_predicate(&self) -> bool {
        self.steps.is_empty() && self.head.is_predicate()
    }
}

struct Parser<'a> {
    next: Token,
    /// The text from `next` on, and that after it.
    from_next: &'a str,
    rest: &'a str,
    /// How many operands, filters and subscripts are open.
    nesting: usize,
    filters: usize,
    subscripts: usize,
}

impl Parser<'_> {
    fn advance(&mut self) -> Parsed<Token> {
        self.from_next = self.rest;
        Ok(mem::replace(&mut self.next, tokens::take(&mut self.rest)?))
    }

    /// Whether this symbol or keyword is next.
    fn sees(&self, wanted: &str) -> bool {
        match &self.next {
            Token::Symbol(symbol) => *symbol == wanted,
            Token::Word(word) => word.eq_ignore_ascii_case(wanted),
            _ => false,
        }
    }

    fn accept(&mut self, wanted: &str) -> Parsed<bool> {
        let is_next = self.sees(wanted);
        if is_next {
            self.advance()?;
        }
        Ok(is_next)
    }

    fn expect(&mut self, wanted: &str) -> Parsed<()> {
        let was_next = self.accept(wanted)?;
        self.require(was_next)
    }

    fn require(&self, is_valid: bool) -> Parsed<()> {
        is_valid
            .then_some(())
            .ok_or_else(|| syntax_error(self.from_next))
    }

    fn string(&mut self) -> Parsed<String> {
        let near = self.from_next;
        match self.advance()? {
            Token::String(text) => Ok(text),
            _ => Err(syntax_error(near)),
        }
    }

    /// A term whose operators all bind more tightly than `floor`.
    fn above(&mut self, floor: Precedence) -> Parsed {
        let mut left = self.operand()?;
        loop {
            let first_word = |symbol: &'static str| symbol.split(' ').next().unwrap_or(symbol);
            left = match OPERATORS.iter().find(|it| self.sees(first_word(it.1))) {
                Some(&(operator, _, precedence)) if precedence > floor => {
                    self.binary(left, operator)?
                }
                None if floor < Precedence::Comparison && self.sees("like_regex") => {
                    self.like_regex(left)?
                }
                _ => return Ok(left),
            };
        }
    }

    fn binary(&mut self, left: Term, operator: Operator) -> Parsed {
        let is_logical = operator.precedence() < Precedence::Comparison;
        self.require(left.is_predicate() == is_logical)?;
        self.advance()?;
        let right = if operator == Operator::StartsWith {
            self.expect("with")?;
            self.require(matches!(self.next, Token::String(_) | Token::Variable(_)))?;
            self.primary()?
        } else {
            self.above(operator.precedence())?
        };
        self.require(right.is_predicate() == is_logical)?;
        Term::new(Head::Binary(left.into(), operator, right.into()))
    }

    fn like_regex(&mut self, left: Term) -> Parsed {
        self.require(!left.is_predicate())?;
        self.advance()?;
        let pattern = self.string()?;
        let written = self.accept("flag")?.then(|| self.string()).transpose()?;
        let flags = predicate::regex_flags(&written.unwrap_or_default())?;
        predicate::like_regex("", &pattern, &flags, Locale::C)?;
        Term::new(Head::LikeRegex(left.into(), pattern, flags))
    }

    fn value(&mut self) -> Parsed {
        let term = self.above(Precedence::Comparison)?;
        self.require(!term.is_predicate())?;
        Ok(term)
    }

    fn operand(&mut self) -> Parsed {
        self.nesting = check_depth(self.nesting + 1)?;
        let read = match self.next {
            Token::Symbol("+" | "-") => Self::signed,
            Token::Symbol("!") => Self::negation,
            Token::Symbol("(") => Self::group,
            _ if self.sees("exists") => Self::exists,
            _ => |it: &mut Self| it.primary().and_then(|term| it.steps(term)),
        };
        let term = read(self);
        self.nesting -= 1;
        term
    }

    fn signed(&mut self) -> Parsed {
        let sign = match self.advance()? {
            Token::Symbol("-") => Operator::Minus,
            _ => Operator::Plus,
        };
        let operand = self.operand()?;
        self.require(!operand.is_predicate())?;
        operand.signed(sign)
    }

    fn negation(&mut self) -> Parsed {
        self.advance()?;
        let operand = match self.sees("exists") {
            true => self.exists(),
            false => self.condition(),
        };
        Term::new(Head::Not(operand?.into()))
    }

    fn exists(&mut self) -> Parsed {
        self.advance()?;
        let operand = self.parenthesized()?;
        self.require(!operand.is_predicate())?;
        Term::new(Head::Exists(operand.into()))
    }

    fn parenthesized(&mut self) -> Parsed {
        self.expect("(")?;
        let term = self.above(Precedence::Lowest)?;
        self.expect(")")?;
        Ok(term)
    }

    fn condition(&mut self) -> Parsed {
        let term = self.parenthesized()?;
        self.require(term.is_predicate())?;
        Ok(term)
    }

    fn group(&mut self) -> Parsed {
        let term = self.parenthesized()?;
        if term.is_predicate() && self.accept("is")? {
            self.expect("unknown")?;
            return Term::new(Head::IsUnknown(term.into()));
        }
        self.steps(term)
    }

    fn primary(&mut self) -> Parsed {
        let misplaced = |message| Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        let (near, is_last) = (self.from_next, self.sees("last"));
        match self.advance()? {
            Token::Symbol("$") => Term::new(Head::Root),
            Token::Symbol("@") if self.filters > 0 => Term::new(Head::Current),
            Token::Symbol("@") => misplaced("@ is not allowed in root expressions"),
            _ if is_last && self.subscripts > 0 => Term::new(Head::Last),
            _ if is_last => misplaced("LAST is allowed only in array subscripts"),
            Token::Variable(name) => Term::new(Head::Variable(name)),
            Token::String(text) => Term::literal(Node::String(text.into())),
            Token::Number { value, .. } => Term::literal(Node::Number(value)),
            Token::Word(word) if matches!(&*word, "null" | "true" | "false") => {
                Term::new(Head::Literal(word.parse()?))
            }
            _ => Err(syntax_error(near)),
        }
    }

    fn steps(&mut self, mut term: Term) -> Parsed {
        loop {
            let read = match self.next {
                Token::Symbol(".") => Self::after_dot,
                Token::Symbol("[") => Self::subscripts,
                Token::Symbol("?") => Self::filter,
                _ => return Ok(term),
            };
            self.advance()?;
            term.push(read(self)?)?;
        }
    }

    fn filter(&mut self) -> Parsed<Step> {
        self.filters += 1;
        let condition = self.condition()?;
        self.filters -= 1;
        Ok(Step::Filter(condition))
    }

    fn subscripts(&mut self) -> Parsed<Step> {
        if self.accept("*")? {
            return self.expect("]").map(|()| Step::Elements);
        }
        self.subscripts += 1;
        let mut ranges = Vec::new();
        while ranges.is_empty() || self.accept(",")? {
            let first = self.value()?;
            ranges.push((first, self.accept("to")?.then(|| self.value()).transpose()?));
        }
        self.subscripts -= 1;
        self.expect("]").map(|()| Step::Subscripts(ranges))
    }

    fn after_dot(&mut self) -> Parsed<Step> {
        let near = self.from_next;
        match self.advance()? {
            Token::Symbol("*") => Ok(Step::Members),
            Token::Symbol("**") if self.accept("{")? => {
                let first = self.level()?;
                let last = self.accept("to")?.then(|| self.level()).transpose()?;
                self.expect("}")?;
                Ok(Step::Descendants(first, last.unwrap_or(first)))
            }
            Token::Symbol("**") => Ok(Step::Descendants(0, LAST_LEVEL)),
            Token::Word(name) if self.accept("(")? => {
                let step = if name.eq_ignore_ascii_case("datetime") {
                    Step::Datetime((!self.sees(")")).then(|| self.string()).transpose()?)
                } else {
                    let known = METHODS.iter().find(|it| it.1.eq_ignore_ascii_case(&name));
                    Step::Method(known.ok_or_else(|| syntax_error(near))?.0)
                };
                self.expect(")").map(|()| step)
            }
            Token::Word(key) | Token::String(key) => Ok(Step::Member(key)),
            _ => Err(syntax_error(near)),
        }
    }

    fn level(&mut self) -> Parsed<u32> {
        if self.accept("last")? {
            return Ok(LAST_LEVEL);
        }
        let near = self.from_next;
        let Token::Number {
            value,
            is_integer: true,
        } = self.advance()?
        else {
            return Err(syntax_error(near));
        };
        let level = value.to_integer().and_then(|it| i32::try_from(it).ok());
        level
            .map(i32::cast_unsigned)
            .ok_or_else(|| Type::Integer.out_of_range())
    }
}
