//! A function, a procedure or an aggregate that a user has defined.
//!
//! A body is kept as text. As in PostgreSQL, the names in a quoted one are looked up when it runs,
//! and those in any other keep the meanings that they had when it was made.

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use types::signature::Pattern;
use types::{Expr, Modifier, Type};

use crate::{Acl, Bindings, Oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Routine {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    /// `None` until a GRANT or a REVOKE names it.
    pub acl: Option<Acl>,
    pub kind: RoutineKind,
    pub parameters: Vec<Parameter>,
    /// If it has several outputs, or is a procedure with any, this is `record`.
    pub returns: RoutineType,
    pub returns_set: bool,
    pub body: Body,
    pub traits: Traits,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoutineKind {
    Function,
    Procedure,
    Aggregate,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// Empty if it has none.
    pub name: String,
    pub mode: ParameterMode,
    pub ty: RoutineType,
    /// With its own type, which matters if the parameter is polymorphic.
    pub default: Option<(Expr, Option<Type>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    Variadic,
    /// A column of `RETURNS TABLE`.
    Table,
}

/// The type of a parameter or of a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoutineType {
    /// It has a modifier only if it is a domain.
    Plain(Type, Option<Modifier>),
    /// `anyelement` or one of its kin, by its OID.
    Polymorphic(u32),
    /// `refcursor`, which is a cursor's name and is passed as text.
    Cursor,
    Trigger,
    EventTrigger,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    PlPgSql(String),
    Sql(String),
    /// `BEGIN ATOMIC .. END` or `RETURN ..`, whose names mean what they did when it was made.
    Standard {
        text: String,
        search_path: Vec<Oid>,
        mentions: Vec<Oid>,
        /// `None` if it was stored below cluster version 7.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        bindings: Option<Rc<Bindings>>,
    },
    Aggregate(Aggregation),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregation {
    pub transition: Support,
    pub state: RoutineType,
    pub initial: Option<String>,
    pub finish: Option<Support>,
}

/// One of the functions that an aggregate is made of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Support {
    Routine(Oid),
    BuiltIn(String),
}

/// What `ALTER FUNCTION` can change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traits {
    pub stability: Stability,
    pub is_strict: bool,
    pub is_security_definer: bool,
    /// The variables that it sets for as long as it runs, with their values.
    pub settings: Vec<(String, String)>,
    // The rest are kept as declared, and change nothing.
    pub is_leakproof: bool,
    /// `None` for `unsafe`.
    pub parallel: Option<String>,
    pub cost: Option<f32>,
    pub rows: Option<f32>,
}

/// PostgreSQL's categories of volatility.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stability {
    Immutable,
    Stable,
    #[default]
    Volatile,
}

impl Routine {
    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|it| it.mode.is_input())
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> + Clone {
        self.parameters.iter().filter(|it| it.mode.is_output())
    }

    /// The names of the columns that its outputs make.
    pub fn output_names(&self) -> impl Iterator<Item = String> {
        self.outputs().zip(1..).map(|(it, number)| match &*it.name {
            "" => format!("column{number}"),
            name => name.to_owned(),
        })
    }

    /// Whether its result is the record of its outputs.
    pub fn returns_outputs(&self) -> bool {
        self.outputs().count() > usize::from(self.kind != RoutineKind::Procedure)
    }

    /// What tells it from others of its name and schema.
    pub fn signature(&self) -> Vec<RoutineType> {
        self.inputs().map(|it| it.ty).collect()
    }

    pub fn takes_a_domain(&self) -> bool {
        self.inputs().any(|it| it.ty.modifier().is_some())
    }

    pub fn is_polymorphic(&self) -> bool {
        self.inputs()
            .any(|it| matches!(it.ty, RoutineType::Polymorphic(_)))
    }

    pub fn is_volatile(&self) -> bool {
        self.traits.stability == Stability::Volatile
    }

    /// Its owner, if a call uses that role's rights. An aggregate uses them to call its functions.
    pub fn lender(&self) -> Option<Oid> {
        let lends = self.traits.is_security_definer || self.kind == RoutineKind::Aggregate;
        lends.then_some(self.owner)
    }

    /// Whether the two differ at most in their comments, and in who may call them.
    pub fn is_like(&self, other: &Self) -> bool {
        let essence = |it: &Self| Self {
            acl: None,
            comment: None,
            body: Body::Sql(String::new()),
            ..it.clone()
        };
        std::ptr::eq(self, other)
            || (self.body.is_like(&other.body) && essence(self) == essence(other))
    }

    /// Every type that its heading names.
    pub fn types(&self) -> impl Iterator<Item = RoutineType> {
        let state = match &self.body {
            Body::Aggregate(it) => Some(it.state),
            _ => None,
        };
        self.parameters
            .iter()
            .map(|it| it.ty)
            .chain([self.returns])
            .chain(state)
    }

    pub fn standard_text(&self) -> Option<&str> {
        match &self.body {
            Body::Standard { text, .. } => Some(text),
            _ => None,
        }
    }

    /// Whether it has a standard body that was stored below cluster version 7, with no bindings.
    pub fn is_unbound(&self) -> bool {
        self.standard_text().is_some() && self.bindings().is_none()
    }

    pub fn bindings(&self) -> Option<&Rc<Bindings>> {
        match &self.body {
            Body::Standard { bindings, .. } => bindings.as_ref(),
            _ => None,
        }
    }

    /// The objects that its body is known to need.
    pub fn mentions(&self) -> Vec<Oid> {
        let oid = |it: &Support| match it {
            Support::Routine(oid) => Some(*oid),
            Support::BuiltIn(_) => None,
        };
        match &self.body {
            Body::Standard { mentions, .. } => mentions.clone(),
            Body::Aggregate(it) => it
                .finish
                .iter()
                .chain([&it.transition])
                .filter_map(oid)
                .collect(),
            Body::PlPgSql(_) | Body::Sql(_) => Vec::new(),
        }
    }
}

impl Body {
    /// Whether the two are equal, or one is the other with its bindings stored at last.
    fn is_like(&self, other: &Self) -> bool {
        let is_bound_form = |unbound: &Self, bound: &Self| {
            matches!((unbound, bound), (
                Self::Standard { text, search_path, mentions, bindings: None },
                Self::Standard { text: same, search_path: path, mentions: all, bindings: Some(_) },
            ) if text == same
                && path.iter().all(|it| search_path.contains(it))
                && mentions.iter().all(|it| all.contains(it)))
        };
        self == other || is_bound_form(self, other) || is_bound_form(other, self)
    }
}

impl RoutineKind {
    pub fn word(self) -> &'static str {
        match self {
            Self::Function => "function",
            Self::Procedure => "procedure",
            Self::Aggregate => "aggregate",
        }
    }
}

impl ParameterMode {
    pub fn is_input(self) -> bool {
        matches!(self, Self::In | Self::InOut | Self::Variadic)
    }

    pub fn is_output(self) -> bool {
        matches!(self, Self::Out | Self::InOut | Self::Table)
    }
}

impl RoutineType {
    pub const VOID: Self = Self::Plain(Type::Void, None);
    pub const RECORD: Self = Self::Plain(Type::Record, None);

    /// The pseudo-type of this name, unless it is a [`Type`].
    pub fn pseudo(name: &str) -> Option<Self> {
        match name {
            "trigger" => Some(Self::Trigger),
            "event_trigger" => Some(Self::EventTrigger),
            "refcursor" => Some(Self::Cursor),
            _ => Pattern::polymorphic(name).map(|it| Self::Polymorphic(it.oid())),
        }
    }

    pub fn is_trigger(self) -> bool {
        matches!(self, Self::Trigger | Self::EventTrigger)
    }

    pub fn pattern(self) -> Pattern {
        match self {
            Self::Plain(ty, _) => Pattern::Exactly(ty),
            Self::Polymorphic(oid) => (Pattern::pseudo_type_name(oid)
                .and_then(Pattern::polymorphic))
            .unwrap_or(Pattern::AnyElement),
            Self::Cursor => Pattern::Exactly(Type::Text),
            Self::EventTrigger => Pattern::Exactly(Type::Void),
            Self::Trigger => Pattern::Exactly(Type::Record),
        }
    }

    pub fn modifier(self) -> Option<Modifier> {
        match self {
            Self::Plain(_, modifier) => modifier,
            _ => None,
        }
    }
}

impl crate::Catalog {
    /// The objects that `routine` cannot do without.
    pub fn used_by(&self, routine: &Routine) -> impl Iterator<Item = Oid> {
        let types = routine.types().filter_map(|it| match it {
            RoutineType::Plain(ty, modifier) => self.type_owner(ty, modifier),
            _ => None,
        });
        let defaults = routine.parameters.iter().flat_map(|it| &it.default);
        types
            .chain(defaults.flat_map(|it| self.mentions(&it.0)))
            .chain(routine.mentions())
    }
}
