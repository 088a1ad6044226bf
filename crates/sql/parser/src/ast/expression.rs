//! Expressions as they were written.

use super::{Location, OrderBy, Over, QualifiedName, Subquery};

#[derive(Clone, Debug, PartialEq)]
pub enum Expression {
    Literal(Literal),
    /// Counted from zero, so `$1` is 0.
    Parameter(usize),
    Column(ColumnName),
    /// `table.*` where one value is wanted.
    WholeRow(QualifiedName, Location),
    Subquery(Box<Subquery>),
    /// `GROUPING(...)`.
    Grouping(Vec<Expression>),
    /// The keyword, which means something only as a whole value in INSERT or UPDATE.
    Default,
    /// One operand for a prefix operator, otherwise two.
    Operator(String, Vec<Expression>),
    /// `left operator ANY (array)`, or `ALL`.
    Quantified(String, Quantifier, Box<[Expression; 2]>),
    Call(Box<Call>),
    Cast(Box<Expression>, Box<TypeName>),
    Collate(Box<Expression>, String),
    Array(Vec<Expression>),
    Row(Vec<Expression>),
    Subscript(Box<Expression>, Vec<Subscript>),
    /// `(record).name` or, with `None`, `(record).*`.
    Field(Box<Expression>, Option<String>),
    And(Vec<Expression>),
    Or(Vec<Expression>),
    Not(Box<Expression>),
    IsNull(Box<Expression>),
    /// Of a row, it is not the opposite of IS NULL.
    IsNotNull(Box<Expression>),
    /// IS TRUE, IS FALSE or, with `None`, IS UNKNOWN.
    IsTruth(Box<Expression>, Option<bool>),
    IsDistinct(Box<[Expression; 2]>),
    In(Box<Expression>, Vec<Expression>),
    /// The subject, then its lower and upper bounds.
    Between(Box<[Expression; 3]>),
    /// BETWEEN SYMMETRIC, whose bounds may come in either order.
    BetweenEither(Box<[Expression; 3]>),
    Case(Box<Case>),
    Coalesce(Vec<Expression>),
    NullIf(Box<[Expression; 2]>),
    Greatest(Vec<Expression>),
    Least(Vec<Expression>),
}

impl Expression {
    /// Whether it is `table.*` or `(record).*`, which in a list of values stands for several.
    pub fn is_star(&self) -> bool {
        matches!(self, Self::WholeRow(..) | Self::Field(_, None))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Literal {
    Null,
    Boolean(bool),
    Integer(i32),
    /// Too large for `Integer`, or not whole.
    Number(String),
    /// Its digits, after a `b` or an `x`.
    Bits(String),
    /// Quoted, so its type depends on where it stands.
    String(String),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Quantifier {
    Any,
    All,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Subscript {
    One(Expression),
    /// `[lower:upper]`, where either may be left out.
    Slice(Option<Expression>, Option<Expression>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct ColumnName {
    pub table: Option<QualifiedName>,
    pub name: String,
    pub location: Location,
}

impl ColumnName {
    /// One that stands nowhere in the text.
    pub fn new(table: Option<QualifiedName>, name: String) -> Self {
        let location = Location::default();
        Self {
            table,
            name,
            location,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    pub function: QualifiedName,
    pub arguments: CallArguments,
    /// Those of the last arguments, if they are written `name => value`.
    pub names: Vec<String>,
    /// Whether the last argument is an array that stands for several.
    pub is_variadic: bool,
    /// An aggregate's `ORDER BY`, after its arguments or in `WITHIN GROUP`.
    pub order: Vec<OrderBy>,
    pub within_group: bool,
    /// An aggregate's `FILTER (WHERE ...)`.
    pub filter: Option<Box<Expression>>,
    pub over: Option<Box<Over>>,
}

impl Call {
    /// One that has nothing but positional arguments.
    pub fn plain(function: QualifiedName, arguments: Vec<Expression>) -> Self {
        Self {
            function,
            arguments: CallArguments::All(arguments),
            names: Vec::new(),
            is_variadic: false,
            order: Vec::new(),
            within_group: false,
            filter: None,
            over: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum CallArguments {
    Star,
    All(Vec<Expression>),
    Distinct(Vec<Expression>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Case {
    /// If present, each arm's first half is a value to compare with this, not a condition.
    pub subject: Option<Expression>,
    pub arms: Vec<(Expression, Expression)>,
    pub otherwise: Option<Expression>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct TypeName {
    pub schema: Option<String>,
    /// As PostgreSQL's catalog spells it: `int8`, not `bigint`.
    pub name: String,
    /// The 10 and 2 of `numeric(10, 2)`.
    pub modifiers: Vec<i32>,
    pub is_array: bool,
}

impl TypeName {
    /// `None` unless `pg_catalog` has the type under a name of its own.
    pub fn built_in(ty: types::Type) -> Option<Self> {
        (types::Type::built_in(ty.catalog_name()) == Some(ty)).then(|| Self {
            schema: Some("pg_catalog".to_owned()),
            name: ty.catalog_name().to_owned(),
            modifiers: Vec::new(),
            is_array: false,
        })
    }
}
