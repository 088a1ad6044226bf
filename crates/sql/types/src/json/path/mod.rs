//! The SQL/JSON path language, as PostgreSQL 15 has it: `strict $.entries[*] ? (@.amount > $least).id`.
//!
//! A `jsonpath` value is the path's canonical text. [`parse`] reads that into a [`Path`], [`print`]
//! writes it, and [`evaluate`] follows it through a [`Jsonb`].

mod evaluate;
mod item;
mod parse;
mod predicate;
mod print;
mod tokens;

use std::cell::RefCell;
use std::rc::Rc;

pub(crate) use self::evaluate::Query;
use super::Jsonb;
use crate::SqlError;

/// How deeply operators and accessors may nest. Reading, printing and evaluating all recurse.
const MAX_DEPTH: usize = 200;
/// How many parsed paths each thread keeps, and how long the text of each may be.
const MAX_REMEMBERED: usize = 16;
const MAX_REMEMBERED_BYTES: usize = 4096;

thread_local! {
    static REMEMBERED: RefCell<Vec<(String, Rc<Path>)>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Path {
    is_strict: bool,
    term: Term,
}

/// Something that gives items, and the steps that are then taken from each.
struct Term {
    head: Head,
    steps: Vec<Step>,
    depth: usize,
}

enum Head {
    Literal(Jsonb),
    Root,
    Current,
    Last,
    Variable(String),
    /// `+` or `-`.
    Sign(Operator, Box<Term>),
    Binary(Box<Term>, Operator, Box<Term>),
    Not(Box<Term>),
    IsUnknown(Box<Term>),
    Exists(Box<Term>),
    /// With its pattern and its flags.
    LikeRegex(Box<Term>, String, String),
}

enum Step {
    Member(String),
    Members,
    Elements,
    /// Each is an index, or the first and last of a range.
    Subscripts(Vec<(Term, Option<Term>)>),
    /// `.**`, from one level to another. [`LAST_LEVEL`] stands for `last`.
    Descendants(u32, u32),
    Filter(Term),
    Method(Method),
    /// With its picture.
    Datetime(Option<String>),
}

const LAST_LEVEL: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Method {
    Abs,
    Ceiling,
    Double,
    Floor,
    KeyValue,
    Size,
    Type,
}

const METHODS: [(Method, &str); 7] = [
    (Method::Abs, "abs"),
    (Method::Ceiling, "ceiling"),
    (Method::Double, "double"),
    (Method::Floor, "floor"),
    (Method::KeyValue, "keyvalue"),
    (Method::Size, "size"),
    (Method::Type, "type"),
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operator {
    Or,
    And,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    StartsWith,
    Plus,
    Minus,
    Times,
    Divide,
    Modulo,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Lowest,
    Or,
    And,
    Comparison,
    Sum,
    Product,
    Sign,
    Primary,
}

/// In the order of the variants, as [`METHODS`] is.
const OPERATORS: [(Operator, &str, Precedence); 14] = [
    (Operator::Or, "||", Precedence::Or),
    (Operator::And, "&&", Precedence::And),
    (Operator::Equal, "==", Precedence::Comparison),
    (Operator::NotEqual, "!=", Precedence::Comparison),
    (Operator::Less, "<", Precedence::Comparison),
    (Operator::LessOrEqual, "<=", Precedence::Comparison),
    (Operator::Greater, ">", Precedence::Comparison),
    (Operator::GreaterOrEqual, ">=", Precedence::Comparison),
    (Operator::StartsWith, "starts with", Precedence::Comparison),
    (Operator::Plus, "+", Precedence::Sum),
    (Operator::Minus, "-", Precedence::Sum),
    (Operator::Times, "*", Precedence::Product),
    (Operator::Divide, "/", Precedence::Product),
    (Operator::Modulo, "%", Precedence::Product),
];

impl Method {
    fn name(self) -> &'static str {
        METHODS[self as usize].1
    }
}

impl Operator {
    fn symbol(self) -> &'static str {
        OPERATORS[self as usize].1
    }

    fn precedence(self) -> Precedence {
        OPERATORS[self as usize].2
    }
}

impl Head {
    fn is_predicate(&self) -> bool {
        match self {
            Self::Binary(_, operator, _) => operator.precedence() <= Precedence::Comparison,
            Self::Not(_) | Self::IsUnknown(_) | Self::Exists(_) | Self::LikeRegex(..) => true,
            _ => false,
        }
    }
}

impl Path {
    /// The text that a `jsonpath` holds, for the text that was written.
    pub fn canonical(written: &str) -> Result<String, SqlError> {
        let text = parse::parse(written)?.to_string();
        // It has more parentheses, and so may nest too deeply to be read again.
        Self::get(&text)?;
        Ok(text)
    }

    /// Parses `text`, unless this thread has done so lately.
    pub fn get(text: &str) -> Result<Rc<Self>, SqlError> {
        let known = REMEMBERED.with_borrow(|remembered| {
            let found = remembered.iter().find(|(it, _)| it == text);
            found.map(|(_, path)| path.clone())
        });
        // The price is the same either way, so that no answer depends on what a thread did before.
        base::effort::spend(parse::EFFORT_FOR_A_BYTE * text.len());
        if let Some(path) = known {
            return Ok(path);
        }
        let path = Rc::new(parse::parse(text)?);
        if text.len() <= MAX_REMEMBERED_BYTES {
            REMEMBERED.with_borrow_mut(|remembered| {
                remembered.truncate(MAX_REMEMBERED - 1);
                remembered.insert(0, (text.to_owned(), path.clone()));
            });
        }
        Ok(path)
    }
}
