//! Statements about functions, procedures, aggregates and triggers, as they were written.

use catalog::{
    Deferral, ParameterMode, RoutineKind, Stability, TriggerEvent, TriggerLevel, TriggerTiming,
};

use super::{Action, Behavior};
use crate::ast::{Expression, QualifiedName, TypeName};

#[derive(Clone, Debug, PartialEq)]
pub enum RoutineCommand {
    Create(CreateRoutine),
    CreateAggregate(CreateAggregate),
    Configure(RoutineName, Vec<RoutineOption>),
    /// Gives it another name, schema or owner.
    Alter(RoutineName, Action),
    Comment(RoutineName, Option<String>),
    Drop {
        names: Vec<RoutineName>,
        if_exists: bool,
        behavior: Behavior,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct RoutineName {
    /// `None` for `ROUTINE`.
    pub kind: Option<RoutineKind>,
    pub name: QualifiedName,
    /// `None` if there are no parentheses, so that the name must have just one overload.
    pub parameters: Option<Vec<ParameterDefinition>>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateRoutine {
    pub kind: RoutineKind,
    pub name: QualifiedName,
    pub or_replace: bool,
    pub parameters: Vec<ParameterDefinition>,
    pub returns: Option<TypeReference>,
    pub returns_set: bool,
    pub body: RoutineBody,
    pub options: Vec<RoutineOption>,
    /// `check_function_bodies`, which the engine fills in.
    pub checks_body: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoutineBody {
    PlPgSql(String),
    Sql(String),
    /// `BEGIN ATOMIC .. END` or `RETURN ..`.
    Standard(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct ParameterDefinition {
    pub name: String,
    pub mode: ParameterMode,
    pub ty: TypeReference,
    pub default: Option<Expression>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TypeReference {
    Named(TypeName),
    /// `relation.column%TYPE`
    OfColumn(QualifiedName, String),
}

#[derive(Clone, Debug, PartialEq)]
pub enum RoutineOption {
    Stability(Stability),
    Strict(bool),
    SecurityDefiner(bool),
    Leakproof(bool),
    Parallel(String),
    Cost(f32),
    Rows(f32),
    Set(String, Vec<String>),
    /// With the session's value, which the engine fills in.
    SetFromCurrent(String, String),
    Reset(String),
    ResetAll,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateAggregate {
    pub name: QualifiedName,
    pub or_replace: bool,
    pub parameters: Vec<ParameterDefinition>,
    pub transition: QualifiedName,
    pub state: TypeReference,
    pub initial: Option<String>,
    pub finish: Option<QualifiedName>,
    pub options: Vec<RoutineOption>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct TriggerCommand {
    pub table: QualifiedName,
    pub name: String,
    pub action: TriggerAction,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TriggerAction {
    Create(Box<CreateTrigger>),
    Rename(String),
    Comment(Option<String>),
    Drop { if_exists: bool },
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateTrigger {
    pub or_replace: bool,
    pub function: QualifiedName,
    pub arguments: Vec<String>,
    pub timing: TriggerTiming,
    pub level: TriggerLevel,
    pub events: Vec<TriggerEvent>,
    pub columns: Vec<String>,
    pub condition: Option<Expression>,
    /// The old one, and the new.
    pub transition_tables: [Option<String>; 2],
    /// Present if it is a constraint trigger.
    pub deferral: Option<Deferral>,
}

/// What `ENABLE TRIGGER` or `DISABLE TRIGGER` names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Triggers {
    Named(String),
    User,
    /// In PostgreSQL these include the triggers that keep foreign keys.
    All,
}

impl RoutineCommand {
    pub fn tag(&self) -> &'static str {
        let tags = |kind| match kind {
            Some(RoutineKind::Function) => ["CREATE FUNCTION", "ALTER FUNCTION", "DROP FUNCTION"],
            Some(RoutineKind::Procedure) => {
                ["CREATE PROCEDURE", "ALTER PROCEDURE", "DROP PROCEDURE"]
            }
            Some(RoutineKind::Aggregate) => {
                ["CREATE AGGREGATE", "ALTER AGGREGATE", "DROP AGGREGATE"]
            }
            None => ["", "ALTER ROUTINE", "DROP ROUTINE"],
        };
        match self {
            Self::Create(it) => tags(Some(it.kind))[0],
            Self::CreateAggregate(_) => tags(Some(RoutineKind::Aggregate))[0],
            Self::Configure(it, _) | Self::Alter(it, _) => tags(it.kind)[1],
            Self::Comment(..) => "COMMENT",
            Self::Drop { names, .. } => tags(names.first().and_then(|it| it.kind))[2],
        }
    }
}

impl TriggerCommand {
    pub fn tag(&self) -> &'static str {
        match self.action {
            TriggerAction::Create(_) => "CREATE TRIGGER",
            TriggerAction::Rename(_) => "ALTER TRIGGER",
            TriggerAction::Comment(_) => "COMMENT",
            TriggerAction::Drop { .. } => "DROP TRIGGER",
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateEventTrigger {
    pub name: String,
    pub event: catalog::DdlEvent,
    pub tags: Vec<String>,
    pub function: QualifiedName,
}
