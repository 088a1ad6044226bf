//! Calls of window functions, and the operators that compute them.

use parser::ast::{self, Call, CallArguments, Expression, Over};
use types::{Expr, SortKey, SqlError, SqlState, Type, Value, signature};

use super::Deferred;
use super::deferred::Windowed;
use super::order::{Ordering, check_ordered};
use super::output::check_width;
use super::rewrite::{columns_of, place, replace};
use super::sets::{holds_set, misplaced_set};
use crate::Bound;
use crate::algebra::{Frame, FrameEdge, Relation, Window, WindowCall, WindowFunction};
use crate::collation::Derivation;
use crate::routine::Reading;
use crate::scope::{Clause, Scope, Typed};

const FUNCTIONS: [&str; 11] = [
    "row_number",
    "rank",
    "dense_rank",
    "percent_rank",
    "cume_dist",
    "ntile",
    "lag",
    "lead",
    "first_value",
    "last_value",
    "nth_value",
];

pub fn is_window_function(name: &str) -> bool {
    FUNCTIONS.contains(&name)
}

pub fn windowing_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::WINDOWING_ERROR, message)
}

impl Scope<'_> {
    /// See [`aggregate_call`](Self::aggregate_call) for `users`.
    pub(crate) fn window_call(
        &mut self,
        call: &Call,
        over: &Over,
        users: Option<&Reading>,
    ) -> Bound<Typed> {
        let (function, (ty, modifier), collation) = self.window_function(call, users)?;
        if self.clause() != Clause::Results {
            let place = self.clause().name();
            return Err(windowing_error(format!(
                "window functions are not allowed in {place}"
            )));
        }
        let named = self.level().windows.clone();
        let window = match over {
            Over::Named(name) => Ok(find_window(name, &named)?),
            Over::Window(window) => inherit(window, &named),
        };
        let (partition, order, frame) = match window.and_then(|window| self.window(&window)) {
            Ok(parts) => parts,
            Err(error) => {
                self.level_mut().window_error.get_or_insert(error);
                (Vec::new(), Vec::new(), self.frame(None, &mut [])?)
            }
        };
        let mut call = Deferred::Window(Box::new(Windowed {
            partition,
            order,
            call: WindowCall { function, frame },
        }));
        if call.exprs_mut().iter().any(|it| holds_set(it)) {
            return Err(misplaced_set("the arguments of window functions"));
        }
        if call.exprs_mut().iter().any(|it| self.holds_window(it)) {
            return Err(windowing_error("window function calls cannot be nested"));
        }
        Ok(Typed {
            modifier,
            ..Typed::new(self.defer(call)?, ty).deriving(collation)
        })
    }

    /// Checks the named windows, used or not, and gives the expressions in them.
    pub(super) fn check_windows(&mut self) -> Bound<Vec<Expr>> {
        let (named, mut exprs) = (self.level().windows.clone(), Vec::new());
        self.budget.spend(named.len())?;
        for (index, (name, window)) in named.iter().enumerate() {
            if named[..index].iter().any(|(earlier, _)| earlier == name) {
                return Err(windowing_error(format!(
                    "window \"{name}\" is already defined"
                )));
            }
            let (partition, order, _) = self.window(&inherit(window, &named[..index])?)?;
            exprs.extend(
                partition
                    .into_iter()
                    .chain(order.into_iter().map(|it| it.value)),
            );
        }
        self.level_mut().window_error.take().map_or(Ok(exprs), Err)
    }

    fn window(&mut self, window: &ast::Window) -> Bound<(Vec<Expr>, Vec<Ordering>, Frame)> {
        check_width(window.partition_by.len() + window.order_by.len())?;
        let mut order = Vec::new();
        for by in &window.order_by {
            let (value, ty) = self.window_key(&by.expression)?;
            let SortKey {
                direction, nulls, ..
            } = by.key(0);
            order.push(Ordering {
                value,
                ty,
                direction,
                nulls,
            });
        }
        let partition = (window.partition_by.iter()).map(|key| Ok(self.window_key(key)?.0));
        let partition = partition.collect::<Bound<_>>()?;
        let frame = self.frame(window.frame.as_ref(), &mut order)?;
        Ok((partition, order, frame))
    }

    fn window_key(&mut self, key: &Expression) -> Bound<(Expr, Type)> {
        let typed = self.within(Clause::Window, |scope| scope.bind(key))?;
        typed.collation.check_sortable()?;
        let (value, ty) = self.settle(typed)?;
        check_ordered(ty).map(|()| (value, ty))
    }

    fn window_function(
        &mut self,
        call: &Call,
        users: Option<&Reading>,
    ) -> Bound<(WindowFunction, catalog::FullType, Derivation)> {
        let name: &str = &match call.function.schema.as_deref() {
            None | Some("pg_catalog") => call.function.name.clone(),
            Some(_) => (self.extension_function(&call.function))
                .unwrap_or_else(|| call.function.to_string()),
        };
        if signature::is_aggregate(name) {
            let (aggregate, ty, collation) = self.aggregate_call(call, users)?;
            if matches!(call.arguments, CallArguments::Distinct(_)) || !aggregate.order.is_empty() {
                return Err(SqlError::unsupported(
                    "DISTINCT or ORDER BY inside a window function",
                ));
            }
            return Ok((WindowFunction::Aggregate(aggregate), ty, collation));
        }
        if !call.names.is_empty() || !call.order.is_empty() {
            return Err(SqlError::unsupported(
                "a named argument or ORDER BY inside a window function",
            ));
        }
        let arguments = match &call.arguments {
            CallArguments::All(arguments) if call.filter.is_none() => self.bind_all(arguments)?,
            CallArguments::Star if call.filter.is_none() => Vec::new(),
            _ => {
                return Err(SqlError::unsupported(
                    "DISTINCT or FILTER in a window function that is no aggregate",
                ));
            }
        };
        let types: Vec<_> = arguments.iter().map(|argument| argument.ty).collect();
        let collation = Derivation::among(&arguments)?;
        // `lag` takes a value, a distance and a default. Its kin take the first one or two of those.
        let (value, distance) = (signature::Pattern::AnyCompatible, signature::Pattern::Any);
        let domain = self
            .domain_among(value, &[value, distance, value], &arguments)
            .filter(|_| name != "ntile");
        if let Some((function, ty)) = self.positional_function(name, arguments)? {
            return Ok((function, (ty, domain), collation));
        }
        signature::function(name, &types)?;
        let message = format!(
            "OVER specified, but {name} is not a window function nor an aggregate function"
        );
        Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message))
    }

    /// `None` if no window function has this name and takes these arguments.
    fn positional_function(
        &mut self,
        name: &str,
        mut arguments: Vec<Typed>,
    ) -> Bound<Option<(WindowFunction, Type)>> {
        use WindowFunction as Function;
        let is_count = |it: &Typed| matches!(it.ty, None | Some(Type::SmallInt | Type::Integer));
        let counts = arguments
            .get(usize::from(name != "ntile"))
            .is_none_or(is_count);
        Ok(Some(match (name, arguments.len()) {
            _ if !counts => return Ok(None),
            ("row_number", 0) => (Function::RowNumber, Type::BigInt),
            ("rank", 0) => (Function::Rank, Type::BigInt),
            ("dense_rank", 0) => (Function::DenseRank, Type::BigInt),
            ("percent_rank", 0) => (Function::PercentRank, Type::Double),
            ("cume_dist", 0) => (Function::CumulativeDistribution, Type::Double),
            ("ntile", 1) => {
                let buckets = self.convert(arguments.remove(0), Type::Integer)?;
                (Function::Tile(buckets), Type::Integer)
            }
            ("lag" | "lead", 1..=3) | ("first_value" | "last_value", 1) | ("nth_value", 2) => {
                return self.value_function(name, arguments);
            }
            _ => return Ok(None),
        }))
    }

    /// One that gives its first argument as of another row.
    fn value_function(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
    ) -> Bound<Option<(WindowFunction, Type)>> {
        let mut arguments = arguments.into_iter();
        let (value, count, default) = (arguments.next(), arguments.next(), arguments.next());
        let values: Vec<Typed> = value.into_iter().chain(default).collect();
        if let [Typed { ty: None, .. }] = values[..] {
            let message = "could not determine polymorphic type because input has type unknown";
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let types: Vec<_> = values.iter().map(|value| value.ty).collect();
        if signature::common_type(name, &types).is_err() {
            return Ok(None);
        }
        let count = count
            .map(|it| self.convert(it, Type::Integer))
            .transpose()?;
        let count = count.unwrap_or(Expr::Constant(1.into()));
        let (mut values, ty) = self.unify(name, values)?;
        let value = values.remove(0);
        let default = values.pop().unwrap_or(Expr::Constant(Value::Null));
        let function = match name {
            "lag" => WindowFunction::Lag([value, count, default]),
            "lead" => WindowFunction::Lead([value, count, default]),
            "first_value" => WindowFunction::FirstValue(value),
            "last_value" => WindowFunction::LastValue(value),
            _ => WindowFunction::NthValue([value, count]),
        };
        Ok(Some((function, ty)))
    }

    /// Adds an operator for each of the level's windows, and makes `readers` read their columns.
    pub(super) fn stack_windows(
        &mut self,
        mut input: Relation,
        readers: &mut [Expr],
    ) -> Bound<Relation> {
        let deferred = std::mem::take(&mut self.level_mut().deferred);
        let mut columns = vec![None; deferred.len()];
        let mut waiting: Vec<(usize, Box<Windowed>)> = (deferred.into_iter().enumerate())
            .filter_map(|(index, call)| match call {
                Deferred::Window(window) => Some((index, window)),
                _ => None,
            })
            .collect();
        input = self.draw_keys(input, waiting.iter_mut().map(|it| &mut *it.1), readers);
        while let Some((_, first)) = waiting.first().cloned() {
            self.budget.spend(1)?;
            let mut row = columns_of(&input);
            let partition = first.partition.iter().map(|it| place(&mut row, it.clone()));
            let partition = partition.collect();
            let order = first.order.iter().map(|by| SortKey {
                column: place(&mut row, by.value.clone()),
                direction: by.direction,
                nulls: by.nulls,
            });
            let order = order.collect();
            let shares = |it: &Windowed| it.partition == first.partition && it.order == first.order;
            let mut calls = Vec::new();
            for (index, window) in waiting.extract_if(.., |(_, window)| shares(window)) {
                columns[index] = Some(Expr::Column(row.len() + calls.len()));
                calls.push(window.call);
            }
            input = Relation::Window(Box::new(Window {
                input: input.project(row),
                partition,
                order,
                calls,
            }));
        }
        for reader in readers {
            replace(reader, &mut |part| columns[Deferred::index(part)?].clone());
        }
        Ok(input)
    }

    /// Adds a column for each key of `windows` that has effects. As in PostgreSQL, it has one value
    /// in all of them, at the edges of their frames, and in the first output that repeats it.
    fn draw_keys<'w>(
        &self,
        input: Relation,
        windows: impl Iterator<Item = &'w mut Windowed>,
        outputs: &mut [Expr],
    ) -> Relation {
        let mut row = columns_of(&input);
        for window in windows {
            let order = window.order.iter_mut().map(|by| &mut by.value);
            for key in (window.partition.iter_mut().chain(order)).filter(|it| self.has_effects(it))
            {
                let column = Expr::Column(place(&mut row, key.clone()));
                for edge in [&mut window.call.frame.start, &mut window.call.frame.end] {
                    if let FrameEdge::Preceding(it) | FrameEdge::Following(it) = edge
                        && let Some(moved) = &mut it.key_at_edge
                    {
                        replace(moved, &mut |part| (part == key).then(|| column.clone()));
                    }
                }
                *key = column;
            }
        }
        for (column, key) in row.iter().enumerate().skip(input.width()) {
            if let Some(output) = outputs.iter_mut().find(|it| *it == key) {
                *output = Expr::Column(column);
            }
        }
        input.project(row)
    }
}

/// A named window, with all that it has from those before it.
fn find_window(name: &str, named: &[(String, ast::Window)]) -> Bound<ast::Window> {
    let Some(index) = named.iter().position(|(known, _)| known == name) else {
        let message = format!("window \"{name}\" does not exist");
        return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
    };
    inherit(&named[index].1, &named[..index])
}

fn inherit(window: &ast::Window, mut named: &[(String, ast::Window)]) -> Bound<ast::Window> {
    let mut window = window.clone();
    while let Some(name) = window.base.take() {
        let Some(index) = named.iter().position(|(known, _)| *known == name) else {
            return find_window(&name, &[]);
        };
        let base = &named[index].1;
        let problem = if !window.partition_by.is_empty() {
            "override the PARTITION BY clause of"
        } else if !window.order_by.is_empty() && !base.order_by.is_empty() {
            "override the ORDER BY clause of"
        } else if base.frame.is_some() {
            "copy the frame clause of"
        } else {
            window.base.clone_from(&base.base);
            window.partition_by.clone_from(&base.partition_by);
            window.order_by.extend(base.order_by.iter().cloned());
            named = &named[..index];
            continue;
        };
        return Err(windowing_error(format!(
            "cannot {problem} window \"{name}\""
        )));
    }
    Ok(window)
}
