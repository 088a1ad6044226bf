//! Every operator, function and aggregate, each declared on the line that computes it.
//!
//! ```text
//! library.function("bit_length(text) -> int4", |a| Ok(8 * a.text(0)?.len() as i64));
//! ```
//!
//! [`declaration`] gives the notation. A family lives in a file of its own, whose `define` is
//! listed in [`FAMILIES`]. Which overload a call means is up to [`crate::signature`].

mod aggregates;
mod arguments;
mod arrays;
pub(crate) mod bits;
mod bytes;
mod catalog;
mod comparisons;
pub(crate) mod declaration;
mod documents;
mod domains;
mod enums;
mod event_triggers;
pub(crate) mod extensions;
mod formatting;
mod function;
mod json_paths;
mod like;
mod locks;
mod mathematics;
mod networks;
mod notifications;
mod numbers;
mod pictures;
pub(crate) mod placement;
mod records;
pub(crate) mod regex;
mod replication;
mod sequences;
mod sets;
mod snapshots;
mod statistics;
mod strings;
mod text_search;
mod times;

use std::sync::{Arc, LazyLock};

use base::{ClusterVersion, HashMap};

pub(crate) use self::arguments::Arguments;
use self::declaration::Declaration;
pub use self::function::{Function, Rows};
use crate::{AggregateFunction, Operation, Service, SqlError, Type, Value};

type Define = fn(&mut Library);

const FAMILIES: &[Define] = &[
    aggregates::define,
    arrays::define,
    bits::define,
    bytes::define,
    catalog::define,
    comparisons::define,
    documents::define,
    domains::define,
    enums::define,
    formatting::define,
    like::define,
    locks::define,
    mathematics::define,
    networks::define,
    numbers::define,
    pictures::define,
    placement::define,
    records::define,
    regex::define,
    replication::define,
    sequences::define,
    sets::define,
    statistics::define,
    strings::define,
    times::define,
    extensions::define,
];

/// Those that a node which runs an earlier version could not decode. They come last, so that the others keep their OIDs.
const LATER_FAMILIES: &[(ClusterVersion, Define)] = &[
    (ClusterVersion::V8, notifications::define),
    (ClusterVersion::V8, json_paths::define),
    (ClusterVersion::V8, text_search::define),
    (ClusterVersion::V8, event_triggers::define),
    (ClusterVersion::V8, snapshots::define),
];

/// The longest text that an expression may build, so that a short query cannot exhaust a shard.
const MAX_BUILT_BYTES: usize = 16 << 20;

static LIBRARY: LazyLock<Library> = LazyLock::new(|| {
    let mut library = Library::default();
    FAMILIES.iter().for_each(|define| define(&mut library));
    for (version, define) in LATER_FAMILIES {
        library.since = Some(*version);
        define(&mut library);
    }
    library.add_twins();
    library
});

type Answer<T = Value> = Result<T, SqlError>;
type Compute<T> = Arc<dyn Fn(&Arguments<'_>) -> Answer<T> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Library {
    definitions: Vec<Definition>,
    /// From each function that depends on a locale to its twin for C.UTF-8, which has no name to find it by.
    twins: HashMap<Function, Function>,
    by_name: HashMap<String, Vec<Function>>,
    by_fingerprint: HashMap<u32, Function>,
    /// What is said of each function that is declared from now on.
    extension: Option<&'static str>,
    implied: Vec<crate::Expr>,
    since: Option<ClusterVersion>,
    former_answer: Option<Value>,
}

struct Definition {
    declaration: Declaration,
    body: Body,
}

#[derive(Clone)]
enum Body {
    Strict(Compute<Value>),
    Lenient(Compute<Value>),
    Rows(Compute<Rows>),
    Operation(Arc<dyn Fn(Type) -> Operation + Send + Sync>),
    Aggregate(AggregateFunction),
    Fold(fn(&Value, &Value) -> Answer),
    Collect(fn(&[Arguments<'_>]) -> Answer),
}

impl Library {
    /// A function that gives null, without being called, whenever an argument is null.
    pub fn function<T: Into<Value> + 'static>(
        &mut self,
        declaration: &str,
        body: impl Fn(&Arguments<'_>) -> Answer<T> + Send + Sync + 'static,
    ) {
        let body = move |arguments: &Arguments<'_>| body(arguments).map(Into::into);
        self.add(declaration, &Body::Strict(Arc::new(body)));
    }

    /// A function that is called with nulls too.
    pub fn lenient<T: Into<Value> + 'static>(
        &mut self,
        declaration: &str,
        body: impl Fn(&Arguments<'_>) -> Answer<T> + Send + Sync + 'static,
    ) {
        let body = move |arguments: &Arguments<'_>| body(arguments).map(Into::into);
        self.add(declaration, &Body::Lenient(Arc::new(body)));
    }

    /// A function that returns a set, which is empty if an argument is null. Each item is a row
    /// with the declared columns.
    pub fn rows<I: IntoIterator<Item = Answer<Vec<Value>>, IntoIter: Send> + Send + 'static>(
        &mut self,
        declaration: &str,
        body: impl Fn(&Arguments<'_>) -> Answer<I> + Send + Sync + 'static,
    ) {
        let body = move |it: &Arguments<'_>| match it.iter().any(Value::is_null) {
            true => Ok(None),
            false => body(it).map(Some),
        };
        self.lenient_rows(declaration, move |it| Ok(body(it)?.into_iter().flatten()));
    }

    /// A function that returns a set, and is called with nulls too.
    pub fn lenient_rows<
        I: IntoIterator<Item = Answer<Vec<Value>>, IntoIter: Send> + Send + 'static,
    >(
        &mut self,
        declaration: &str,
        body: impl Fn(&Arguments<'_>) -> Answer<I> + Send + Sync + 'static,
    ) {
        let body = move |it: &Arguments<'_>| Ok(Box::new(body(it)?.into_iter()) as Rows);
        self.add(declaration, &Body::Rows(Arc::new(body)));
    }

    /// A function that the coordinator answers.
    pub fn service(&mut self, declaration: &str, service: Service) {
        self.operation(declaration, move |_| Operation::Service(service));
    }

    /// A service that was a constant function. See [`Declaration::former_answer`].
    pub fn former_constant(&mut self, declaration: &str, answer: Value, service: Service) {
        self.former_answer = Some(answer);
        self.service(declaration, service);
        self.former_answer = None;
    }

    /// What the evaluator does by itself, given the type of the result.
    pub fn operation(
        &mut self,
        declaration: &str,
        operation: impl Fn(Type) -> Operation + Send + Sync + 'static,
    ) {
        self.add(declaration, &Body::Operation(Arc::new(operation)));
    }

    /// An aggregate with a state of its own.
    pub fn aggregate(&mut self, declaration: &str, function: AggregateFunction) {
        self.add(declaration, &Body::Aggregate(function));
    }

    /// An aggregate that combines the values that are not null two at a time, in any order.
    pub fn fold(&mut self, declaration: &str, combine: fn(&Value, &Value) -> Answer) {
        self.add(declaration, &Body::Fold(combine));
    }

    /// An aggregate that is given the arguments of all its rows at once, nulls too, in order.
    /// With no rows it is null.
    pub fn collect(&mut self, declaration: &str, finish: fn(&[Arguments<'_>]) -> Answer) {
        self.add(declaration, &Body::Collect(finish));
    }

    /// What `define` declares belongs to an extension, and is [named](Function::named) `extension.function`.
    pub fn extension(&mut self, name: &'static str, define: fn(&mut Self)) {
        self.extension = Some(name);
        define(self);
        self.extension = None;
    }

    /// What `define` declares is given `operands` too, after those that are written.
    pub fn implying(&mut self, operands: Vec<crate::Expr>, define: impl FnOnce(&mut Self)) {
        self.implied = operands;
        define(self);
        self.implied.clear();
    }

    fn add(&mut self, text: &str, body: &Body) {
        for mut declaration in declaration::parse(text) {
            (declaration.extension, declaration.implied) = (self.extension, self.implied.clone());
            declaration.since = self.since;
            declaration.former_answer.clone_from(&self.former_answer);
            let name = declaration.name.clone();
            let function = self.register(declaration, body.clone());
            let qualified = self.extension.map(|it| format!("{it}.{name}"));
            // Operators, and the overloads for `citext`, compete with those that are built in.
            let is_open = !name.starts_with(char::is_alphabetic)
                || matches!(self.extension, None | Some("citext"));
            for name in qualified.into_iter().chain(is_open.then_some(name)) {
                self.by_name.entry(name).or_default().push(function);
            }
        }
    }

    fn add_twins(&mut self) {
        for place in 0..self.definitions.len() {
            let Definition { declaration, body } = &self.definitions[place];
            if let Some(twin) = declaration.twin() {
                let twin = self.register(twin, body.clone());
                self.twins.insert(Function::at(place), twin);
            }
        }
    }

    fn register(&mut self, declaration: Declaration, body: Body) -> Function {
        let function = Function::at(self.definitions.len());
        let rival = (self.by_fingerprint).insert(declaration.fingerprint, function);
        assert!(rival.is_none(), "{} is declared twice", declaration.name);
        self.definitions.push(Definition { declaration, body });
        function
    }
}

/// Refuses to build a string of this many bytes, if that is too many.
pub(crate) fn check_size(bytes: usize) -> Answer<()> {
    if bytes <= MAX_BUILT_BYTES {
        base::effort::foresee(crate::effort::BYTE * bytes);
        return Ok(());
    }
    let state = crate::SqlState::PROGRAM_LIMIT_EXCEEDED;
    let detail = format!("An expression may build {MAX_BUILT_BYTES} bytes of text.");
    Err(SqlError::new(state, "requested length too large").with_detail(detail))
}
