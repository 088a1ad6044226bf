//! Follows a path through a document, depth first, handing each item that it ends at to a sink.
//!
//! In lax mode a step that wants no array is taken from each element of one, a step that wants an
//! array takes anything else for an array of one, and what is not there is passed over.

use super::item::{Item, misapplied};
use super::{Head, LAST_LEVEL, Method, Operator, Path, Step, Term};
use crate::effort::Held;
use crate::json::jsonb::{Jsonb, Node};
use crate::numeric::Rounding;
use crate::time::{Timestamp, Zone};
use crate::{Locale, Numeric, SqlError, SqlState};

pub(super) const EFFORT_FOR_A_STEP: usize = 64;
const EFFORT_FOR_A_FAILURE: usize = 256;

/// A path, and all that it is evaluated against.
pub(crate) struct Query<'a> {
    pub path: &'a Path,
    pub root: &'a Jsonb,
    /// An object. The operators have none.
    pub variables: Option<&'a Jsonb>,
    /// Whether an error in the data only ends the evaluation.
    pub is_silent: bool,
    /// The session's zone and the present, if times with a zone may be compared with those without.
    pub clock: Option<(Zone, Timestamp)>,
    pub locale: Locale,
}

/// Why an evaluation ended early.
pub(super) enum Stop {
    /// One item was all that was wanted.
    Found,
    /// The data does not suit the path. A predicate takes that for unknown.
    Failed(SqlError),
    /// Nothing suppresses this.
    Fatal(SqlError),
}

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Self {
        Self::Fatal(error)
    }
}

pub(super) type Outcome<T = ()> = Result<T, Stop>;
type Sink<'a> = &'a mut dyn FnMut(Item) -> Outcome;

pub(super) fn failure(state: SqlState, message: impl Into<String>) -> Stop {
    base::effort::spend(EFFORT_FOR_A_FAILURE);
    Stop::Failed(SqlError::new(state, message))
}

/// Nothing, if the data did not suit the path.
pub(super) fn suppress<T>(outcome: Outcome<T>) -> Result<Option<T>, SqlError> {
    match outcome {
        Err(Stop::Fatal(error)) => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    /// What `@` and `last` stand for.
    current: Option<&'a Item>,
    last: i64,
    /// In lax mode, and after `.**`.
    ignores_structure: bool,
    /// Whether all that matters is that there is an item.
    is_probe: bool,
    /// Whether an error in the data goes unreported, as in a silent query or a predicate.
    is_quiet: bool,
}

impl Scope<'_> {
    pub(super) fn quiet(self) -> Self {
        let is_quiet = true;
        Self { is_quiet, ..self }
    }

    /// The document has not the shape that a step asks for.
    fn mismatch(self, error: impl FnOnce() -> Stop) -> Outcome {
        self.ignores_structure.then_some(()).ok_or_else(error)
    }

    fn wrong_kind(self, state: SqlState, accessor: &str, wanted: &str) -> Outcome {
        let message = || format!("jsonpath {accessor} accessor can only be applied to an {wanted}");
        self.mismatch(|| failure(state, message()))
    }
}

impl Query<'_> {
    /// If silent, those that were found before any error.
    pub fn items(&self) -> Result<Vec<Jsonb>, SqlError> {
        let mut items = Vec::new();
        self.report(self.gather(&self.path.term, self.scope()?, false, &mut items))?;
        items.into_iter().map(Item::into_jsonb).collect()
    }

    pub fn exists(&self) -> Result<Option<bool>, SqlError> {
        self.report(self.has_item(&self.path.term, self.scope()?))
    }

    pub fn matches(&self) -> Result<Option<bool>, SqlError> {
        let items = self.items()?;
        match items.first().filter(|_| items.len() == 1).map(Jsonb::node) {
            Some(Node::Boolean(truth)) => Ok(Some(*truth)),
            Some(Node::Null) => Ok(None),
            _ => self.report(Err(failure(
                SqlState::SINGLETON_SQL_JSON_ITEM_REQUIRED,
                "single boolean result is expected",
            ))),
        }
    }

    fn report<T>(&self, outcome: Outcome<T>) -> Result<Option<T>, SqlError> {
        match outcome {
            Err(Stop::Failed(error)) if !self.is_silent => Err(error),
            outcome => suppress(outcome),
        }
    }

    fn scope(&self) -> Result<Scope<'static>, SqlError> {
        if self
            .variables
            .is_some_and(|it| !matches!(it.node(), Node::Object(_)))
        {
            return Err(SqlError::invalid_parameter(
                "\"vars\" argument is not an object",
            ));
        }
        Ok(Scope {
            current: None,
            last: 0,
            ignores_structure: self.is_lax(),
            is_probe: false,
            is_quiet: self.is_silent,
        })
    }

    pub(super) fn is_lax(&self) -> bool {
        !self.path.is_strict
    }

    /// Strict mode goes on to the end, where an error may wait.
    pub(super) fn has_item(&self, term: &Term, scope: Scope<'_>) -> Outcome<bool> {
        let (is_probe, mut has_item) = (self.is_lax(), false);
        let outcome = self.term(term, Scope { is_probe, ..scope }, &mut |_| {
            has_item = true;
            if is_probe { Err(Stop::Found) } else { Ok(()) }
        });
        match outcome {
            Ok(()) | Err(Stop::Found) => Ok(has_item),
            Err(stop) => Err(stop),
        }
    }

    /// The items of an operand. With `unwraps`, an array stands for its elements.
    pub(super) fn operand(
        &self,
        term: &Term,
        scope: Scope<'_>,
        unwraps: bool,
    ) -> Outcome<Vec<Item>> {
        let mut items = Vec::new();
        self.gather(term, scope, unwraps, &mut items)
            .map(|()| items)
    }

    fn gather(
        &self,
        term: &Term,
        scope: Scope<'_>,
        unwraps: bool,
        items: &mut Vec<Item>,
    ) -> Outcome {
        let mut held = Held::default();
        let mut keep = |item: Item| {
            base::effort::spend(EFFORT_FOR_A_STEP);
            // Only a number can be both large and newly made.
            let digits = item.number().map_or(0, Numeric::heap_bytes);
            held.add(size_of::<Item>() + size_of::<Node>() + digits)?;
            items.push(item);
            Ok(())
        };
        let scope = Scope {
            is_probe: false,
            ..scope
        };
        self.term(term, scope, &mut |item| match item.array_length() {
            Some(_) if unwraps => item.children().try_for_each(&mut keep),
            _ => keep(item),
        })
    }

    fn term(&self, term: &Term, scope: Scope<'_>, sink: Sink<'_>) -> Outcome {
        let item = match &term.head {
            Head::Literal(literal) => Ok(Item::Json(literal.clone(), 0)),
            Head::Root => Ok(Item::Json(self.root.clone(), 0)),
            Head::Current => scope
                .current
                .cloned()
                .ok_or_else(|| SqlError::ill_typed().into()),
            Head::Last => Item::scalar(integer(scope.last)),
            Head::Variable(name) => self.variable(name),
            Head::Sign(sign, operand) => {
                return self.signed(*sign, operand, &term.steps, scope, sink);
            }
            Head::Binary(left, operator, right) if !term.head.is_predicate() => {
                self.arithmetic(left, *operator, right, scope)
            }
            predicate => Item::scalar(
                self.truth(predicate, scope)?
                    .map_or(Node::Null, Node::Boolean),
            ),
        };
        self.follow(item?, &term.steps, scope, sink)
    }

    fn variable(&self, name: &str) -> Outcome<Item> {
        let variables = self.variables.map(|it| Item::Json(it.clone(), 1));
        variables.and_then(|it| it.member(name)).ok_or_else(|| {
            let message = format!("could not find jsonpath variable \"{name}\"");
            SqlError::new(SqlState::UNDEFINED_OBJECT, message).into()
        })
    }

    fn signed(
        &self,
        sign: Operator,
        operand: &Term,
        steps: &[Step],
        scope: Scope<'_>,
        sink: Sink<'_>,
    ) -> Outcome {
        for item in self.operand(operand, scope, self.is_lax())? {
            let signed = match item.number() {
                Some(it) if sign == Operator::Minus => Item::scalar(Node::Number(it.negate()))?,
                Some(_) => item,
                None if scope.is_probe && steps.is_empty() => continue,
                None => {
                    let sign = sign.symbol();
                    let message =
                        format!("operand of unary jsonpath operator {sign} is not a numeric value");
                    return Err(failure(SqlState::SQL_JSON_NUMBER_NOT_FOUND, message));
                }
            };
            self.follow(signed, steps, scope, sink)?;
        }
        Ok(())
    }

    fn arithmetic(
        &self,
        left: &Term,
        operator: Operator,
        right: &Term,
        scope: Scope<'_>,
    ) -> Outcome<Item> {
        let left = self.operand(left, scope, self.is_lax())?;
        let right = self.operand(right, scope, self.is_lax())?;
        let wrong = |side| {
            let operand = format!("{side} operand of jsonpath operator {}", operator.symbol());
            let message = format!("{operand} is not a single numeric value");
            failure(SqlState::SINGLETON_SQL_JSON_ITEM_REQUIRED, message)
        };
        let left = only_number(&left).ok_or_else(|| wrong("left"))?;
        let right = only_number(&right).ok_or_else(|| wrong("right"))?;
        let result = match operator {
            Operator::Plus => left.add(right),
            Operator::Minus => left.add(&right.negate()),
            Operator::Times => left.multiply(right),
            Operator::Divide => left.divide(right),
            _ => left.remainder(right),
        };
        Item::scalar(Node::Number(result.map_err(Stop::Failed)?))
    }

    fn follow(&self, item: Item, steps: &[Step], scope: Scope<'_>, sink: Sink<'_>) -> Outcome {
        let Some((step, rest)) = steps.split_first() else {
            return sink(item);
        };
        let takes_arrays = matches!(
            step,
            Step::Elements
                | Step::Subscripts(_)
                | Step::Descendants(..)
                | Step::Method(Method::Size | Method::Type)
        );
        if self.is_lax() && !takes_arrays && item.array_length().is_some() {
            return item
                .children()
                .try_for_each(|it| self.step(&it, step, rest, scope, sink));
        }
        self.step(&item, step, rest, scope, sink)
    }

    fn step(
        &self,
        item: &Item,
        step: &Step,
        rest: &[Step],
        mut scope: Scope<'_>,
        sink: Sink<'_>,
    ) -> Outcome {
        base::effort::spend(EFFORT_FOR_A_STEP);
        let length = item.array_length().or(self.is_lax().then_some(1));
        match (step, length) {
            (Step::Subscripts(_), Some(length)) => scope.last = length as i64 - 1,
            (Step::Descendants(..), _) => scope.ignores_structure = true,
            _ => {}
        }
        let next: Sink<'_> = &mut |item| self.follow(item, rest, scope, sink);
        let no_array = SqlState::SQL_JSON_ARRAY_NOT_FOUND;
        match step {
            Step::Member(key) => member(item, key, scope, next),
            Step::Members if item.is_object() => item.children().try_for_each(next),
            Step::Members => scope.wrong_kind(
                SqlState::SQL_JSON_OBJECT_NOT_FOUND,
                "wildcard member",
                "object",
            ),
            Step::Elements => match length {
                Some(length) => elements(item, 0..length, next),
                None => scope.wrong_kind(no_array, "wildcard array", "array"),
            },
            Step::Subscripts(_) if length.is_none() => scope.wrong_kind(no_array, "array", "array"),
            Step::Subscripts(ranges) => ranges
                .iter()
                .try_for_each(|it| self.range(item, it, scope, next)),
            Step::Descendants(first, last) => descendants(item, (*first, *last), scope, next),
            Step::Filter(condition) => {
                let current = Some(item);
                match self.truth(&condition.head, Scope { current, ..scope })? {
                    Some(true) => next(item.clone()),
                    _ => Ok(()),
                }
            }
            Step::Method(Method::Size) => match length {
                Some(length) => Item::scalar(integer(length as i64)).and_then(next),
                None => scope.mismatch(|| misapplied(no_array, "size", "an array")),
            },
            Step::Method(Method::Type) => {
                Item::scalar(Node::String(item.type_name().into())).and_then(next)
            }
            Step::Method(Method::KeyValue) => pairs(item, next),
            Step::Method(Method::Double) => item.double().and_then(next),
            Step::Method(method) => item.rounded(*method).and_then(next),
            Step::Datetime(picture) => item.datetime(picture.as_deref()).and_then(next),
        }
    }

    fn range(
        &self,
        item: &Item,
        (first, last): &(Term, Option<Term>),
        scope: Scope<'_>,
        next: Sink<'_>,
    ) -> Outcome {
        let first = self.index(first, scope)?;
        let last = last
            .as_ref()
            .map_or(Ok(first), |it| self.index(it, scope))?;
        if first < 0 || first > last || last > scope.last {
            scope.mismatch(|| bad_subscript("is out of bounds"))?;
        }
        let [start, end] = [first, last + 1].map(|it| it.clamp(0, scope.last + 1) as usize);
        elements(item, start..end, next)
    }

    fn index(&self, term: &Term, scope: Scope<'_>) -> Outcome<i64> {
        let items = self.operand(term, scope, false)?;
        let number =
            only_number(&items).ok_or_else(|| bad_subscript("is not a single numeric value"))?;
        let whole = number.round(0, Rounding::TowardZero)?.to_integer();
        let index = whole.and_then(|it| i32::try_from(it).ok());
        index
            .map(i64::from)
            .ok_or_else(|| bad_subscript("is out of integer range"))
    }
}

fn integer(integer: i64) -> Node {
    Node::Number(i128::from(integer).into())
}

fn only_number(items: &[Item]) -> Option<&Numeric> {
    items.first().filter(|_| items.len() == 1)?.number()
}

fn bad_subscript(fault: &str) -> Stop {
    let message = format!("jsonpath array subscript {fault}");
    failure(SqlState::INVALID_SQL_JSON_SUBSCRIPT, message)
}

fn member(item: &Item, key: &str, scope: Scope<'_>, next: Sink<'_>) -> Outcome {
    base::effort::spend(key.len());
    let state = SqlState::SQL_JSON_MEMBER_NOT_FOUND;
    match item.member(key) {
        Some(member) => next(member),
        None if !item.is_object() => scope.wrong_kind(state, "member", "object"),
        None => {
            scope.mismatch(|| failure(state, format!("JSON object does not contain key \"{key}\"")))
        }
    }
}

/// What is no array is its own only element.
fn elements(item: &Item, mut places: std::ops::Range<usize>, next: Sink<'_>) -> Outcome {
    places.try_for_each(|place| {
        base::effort::spend(EFFORT_FOR_A_STEP);
        let element = item.array_length().and_then(|_| item.child(place));
        next(element.unwrap_or_else(|| item.clone()))
    })
}

/// `.**{last}` gives the scalars at every level but the top.
/// `.**`. As in PostgreSQL, a container that fails quietly at level 0 still has its children visited.
fn descendants(item: &Item, levels: (u32, u32), scope: Scope<'_>, next: Sink<'_>) -> Outcome {
    let is_container = item.is_object() || item.array_length().is_some();
    let mut is_forgiven = scope.is_quiet && is_container && levels.0 == 0;
    descend(
        item,
        0,
        levels,
        &mut |it| match (std::mem::take(&mut is_forgiven), next(it)) {
            (true, Err(Stop::Failed(_))) => Ok(()),
            (_, outcome) => outcome,
        },
    )
}

fn descend(item: &Item, level: u32, (first, last): (u32, u32), next: Sink<'_>) -> Outcome {
    base::effort::spend(EFFORT_FOR_A_STEP);
    let is_leaf = level > 0 && !item.is_object() && item.array_length().is_none();
    if level >= first || ((first, last) == (LAST_LEVEL, LAST_LEVEL) && is_leaf) {
        next(item.clone())?;
    }
    let mut below = item.children().take_while(|_| level < last);
    below.try_for_each(|it| descend(&it, level + 1, (first, last), next))
}

/// `.keyvalue()`.
fn pairs(item: &Item, next: Sink<'_>) -> Outcome {
    const EFFORT_FOR_A_PAIR: usize = 1024;
    let Some(Node::Object(members)) = item.node() else {
        return Err(misapplied(
            SqlState::SQL_JSON_OBJECT_NOT_FOUND,
            "keyvalue",
            "an object",
        ));
    };
    let id = Jsonb::new(integer(item.id().cast_signed()))?;
    for (place, (key, value)) in members.iter().enumerate() {
        base::effort::spend(EFFORT_FOR_A_PAIR);
        let pair = Jsonb::object(vec![
            ("id".into(), id.clone()),
            ("key".into(), Jsonb::new(Node::String(key.clone()))?),
            ("value".into(), value.clone()),
        ])?;
        next(item.part(&place.to_le_bytes(), &pair))?;
    }
    Ok(())
}
