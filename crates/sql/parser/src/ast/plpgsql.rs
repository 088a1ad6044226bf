//! A body in PL/pgSQL. Its variables have been numbered, and the SQL within it has been parsed.

use std::rc::Rc;

use catalog::{Routine, RoutineKind, RoutineType};
use types::SqlState;

use super::definition::TypeReference;
use super::{QualifiedName, Statement};

/// A variable's place in its routine's frame. The parameters come first, then `FOUND`, then a
/// trigger's [own](TRIGGER_VARIABLES).
pub type Slot = usize;

pub const TRIGGER_VARIABLES: [&str; 12] = [
    "old",
    "new",
    "tg_name",
    "tg_when",
    "tg_level",
    "tg_op",
    "tg_relid",
    "tg_relname",
    "tg_table_name",
    "tg_table_schema",
    "tg_nargs",
    "tg_argv",
];

/// What reading a body needs to know of its routine.
pub struct Heading<'a> {
    pub name: &'a str,
    pub parameters: Vec<&'a str>,
    pub returns: Returns,
    pub returns_set: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Returns {
    Value,
    Trigger,
    EventTrigger,
    Outputs,
    Void,
    FromProcedure,
}

#[derive(Debug)]
pub struct Program {
    pub body: Block,
    /// By slot.
    pub variables: Vec<Variable>,
    pub names: Vec<Name>,
    pub precedence: Precedence,
    /// How many [`Sql`]s it has.
    pub sites: usize,
    /// False if it certainly reads neither `FOUND` nor `ROW_COUNT`.
    pub may_read_row_count: bool,
}

/// What a name means if both a variable and a column have it: `#variable_conflict`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Precedence {
    #[default]
    Neither,
    Variable,
    Column,
}

/// One link of the chain of names that are in scope somewhere.
#[derive(Debug)]
pub struct Name {
    /// That of its block, its loop or its routine, by which it can be qualified.
    pub label: Option<String>,
    pub name: String,
    pub slot: Slot,
    pub outer: Option<usize>,
}

#[derive(Debug, Default)]
pub struct Variable {
    pub name: String,
    pub ty: DeclaredType,
    pub is_constant: bool,
    pub is_not_null: bool,
    pub default: Option<Sql>,
    /// If it is a bound cursor: its parameters, and its query.
    pub cursor: Option<(Vec<Slot>, Sql)>,
}

#[derive(Debug, Default)]
pub enum DeclaredType {
    /// Whoever first gives it a value gives it a type.
    #[default]
    Given,
    Named(TypeReference),
    /// `variable%TYPE`, or `variable.field%TYPE`.
    Like(Slot, Option<String>),
    /// `relation%ROWTYPE`
    RowOf(QualifiedName),
}

/// A statement of SQL. An expression is held as the query that selects it.
#[derive(Debug)]
pub struct Sql {
    pub text: String,
    pub statement: Rc<Statement>,
    pub is_expression: bool,
    /// The innermost of the names that it can see.
    pub scope: Option<usize>,
    /// Its number within its program.
    pub site: usize,
}

impl Sql {
    /// Its text, if it selects just one string literal.
    pub fn literal(&self) -> Option<&str> {
        use super::{Expression, Literal, Output, QueryBody};
        if let Statement::Select(query) = &*self.statement
            && let QueryBody::Select(select) = &query.body
            && let [Output::Expression { expression, .. }] = &select.outputs[..]
            && let Expression::Literal(Literal::String(text)) = expression
        {
            return Some(text);
        }
        None
    }
}

#[derive(Debug)]
pub struct Block {
    pub line: usize,
    pub label: Option<String>,
    pub declared: Vec<Slot>,
    pub body: Vec<Step>,
    pub handlers: Vec<Handler>,
    /// Those of `SQLSTATE` and `SQLERRM`, if it has handlers.
    pub error_variables: [Slot; 2],
}

#[derive(Debug)]
pub struct Handler {
    /// `None` for `OTHERS`.
    pub conditions: Vec<Option<SqlState>>,
    pub body: Vec<Step>,
}

#[derive(Debug)]
pub struct Step {
    pub line: usize,
    pub action: Action,
}

#[derive(Debug)]
pub enum Action {
    Block(Block),
    Assign(Target, Sql),
    /// IF, or CASE.
    Choose(Choice),
    Loop(Loop),
    Exit(Jump),
    Continue(Jump),
    Return(Option<Sql>),
    ReturnNext(Option<Sql>),
    ReturnQuery(Command),
    Raise(Raise),
    /// A bare RAISE.
    Reraise,
    Assert(Sql, Option<Sql>),
    Perform(Sql),
    Run(Command, Option<Into>),
    Diagnose {
        is_stacked: bool,
        items: Vec<(Target, Diagnostic)>,
    },
    Open(Slot, Opening),
    /// With no targets, it is MOVE.
    Fetch(Slot, Direction, Vec<Target>),
    Close(Slot),
    End {
        commits: bool,
        chains: bool,
    },
}

#[derive(Debug)]
pub struct Choice {
    pub is_case: bool,
    /// The subject of a simple CASE, and the hidden variable by which the conditions read it.
    pub subject: Option<(Slot, Sql)>,
    pub arms: Vec<(Sql, Vec<Step>)>,
    pub otherwise: Option<Vec<Step>>,
}

#[derive(Debug)]
pub struct Loop {
    pub label: Option<String>,
    pub over: Over,
    pub body: Vec<Step>,
}

#[derive(Debug)]
pub enum Over {
    Nothing,
    While(Sql),
    Range(Box<Range>),
    Rows(Vec<Target>, Command),
    Cursor {
        row: Slot,
        cursor: Slot,
        arguments: Vec<Sql>,
    },
    /// FOREACH, with the number of dimensions in each slice.
    Elements(Vec<Target>, usize, Sql),
}

#[derive(Debug)]
pub struct Range {
    pub counter: Slot,
    pub from: Sql,
    pub to: Sql,
    pub by: Option<Sql>,
    pub is_reversed: bool,
}

#[derive(Debug)]
pub struct Jump {
    pub label: Option<String>,
    pub condition: Option<Sql>,
}

#[derive(Debug)]
pub enum Command {
    Static(Sql),
    /// `EXECUTE text USING ..`
    Dynamic(Sql, Vec<Sql>),
}

#[derive(Debug)]
pub struct Into {
    pub targets: Vec<Target>,
    pub is_strict: bool,
}

/// A variable, or a part of one.
#[derive(Debug)]
pub struct Target {
    pub slot: Slot,
    pub path: Vec<Part>,
}

#[derive(Debug)]
pub enum Part {
    Field(String),
    Element(Vec<Sql>),
}

#[derive(Debug)]
pub struct Raise {
    pub level: Level,
    /// With the name or the code by which it was written.
    pub condition: Option<(SqlState, String)>,
    /// The pieces of the message. An argument goes between each and the next.
    pub format: Vec<String>,
    pub arguments: Vec<Sql>,
    pub options: Vec<(Diagnostic, Sql)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    Debug,
    Log,
    Info,
    Notice,
    Warning,
    Exception,
}

/// What GET DIAGNOSTICS can read. RAISE can set those from `State` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Diagnostic {
    RowCount,
    Context,
    ErrorContext,
    State,
    Message,
    Detail,
    Hint,
    Column,
    Constraint,
    DataType,
    Table,
    Schema,
}

#[derive(Debug)]
pub enum Opening {
    /// A bound cursor, with an argument for each of its parameters.
    Bound(Vec<Sql>),
    For(Command),
}

#[derive(Debug)]
pub enum Direction {
    Absolute(Sql),
    Relative(Sql),
    /// Over this many rows, or with `None` over all.
    Forward(Option<Sql>),
    Backward(Option<Sql>),
}

impl Name {
    /// The names in scope at `innermost`, from there outwards.
    pub fn chain(all: &[Self], innermost: Option<usize>) -> impl Iterator<Item = &Self> {
        std::iter::successors(innermost.map(|it| &all[it]), |it| Some(&all[it.outer?]))
    }
}

impl Action {
    /// What an error's context calls it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Block(_) => "statement block",
            Self::Assign(..) => "assignment",
            Self::Choose(it) if it.is_case => "CASE",
            Self::Choose(_) => "IF",
            Self::Loop(it) => match it.over {
                Over::Nothing => "LOOP",
                Over::While(_) => "WHILE",
                Over::Range(_) => "FOR with integer loop variable",
                Over::Rows(_, Command::Static(_)) => "FOR over SELECT rows",
                Over::Rows(..) => "FOR over EXECUTE statement",
                Over::Cursor { .. } => "FOR over cursor",
                Over::Elements(..) => "FOREACH over array",
            },
            Self::Exit(_) => "EXIT",
            Self::Continue(_) => "CONTINUE",
            Self::Return(_) => "RETURN",
            Self::ReturnNext(_) => "RETURN NEXT",
            Self::ReturnQuery(_) => "RETURN QUERY",
            Self::Raise(_) | Self::Reraise => "RAISE",
            Self::Assert(..) => "ASSERT",
            Self::Perform(_) => "PERFORM",
            Self::Run(Command::Dynamic(..), _) => "EXECUTE",
            Self::Run(Command::Static(it), _) if matches!(*it.statement, Statement::Call(_)) => {
                "CALL"
            }
            Self::Run(..) => "SQL statement",
            Self::Diagnose {
                is_stacked: true, ..
            } => "GET STACKED DIAGNOSTICS",
            Self::Diagnose { .. } => "GET DIAGNOSTICS",
            Self::Open(..) => "OPEN",
            Self::Fetch(.., targets) if targets.is_empty() => "MOVE",
            Self::Fetch(..) => "FETCH",
            Self::Close(_) => "CLOSE",
            Self::End { commits: true, .. } => "COMMIT",
            Self::End { .. } => "ROLLBACK",
        }
    }
}

impl<'a> Heading<'a> {
    /// That of a DO.
    pub const ANONYMOUS: Self = Self {
        name: "inline_code_block",
        parameters: Vec::new(),
        returns: Returns::Void,
        returns_set: false,
    };

    pub fn of(routine: &'a Routine) -> Self {
        let returns = match routine.returns {
            _ if routine.kind == RoutineKind::Procedure => Returns::FromProcedure,
            _ if routine.outputs().next().is_some() => Returns::Outputs,
            RoutineType::Trigger => Returns::Trigger,
            RoutineType::EventTrigger => Returns::EventTrigger,
            RoutineType::VOID => Returns::Void,
            _ => Returns::Value,
        };
        Self {
            name: &routine.name,
            parameters: routine.parameters.iter().map(|it| &*it.name).collect(),
            returns,
            returns_set: routine.returns_set,
        }
    }
}
