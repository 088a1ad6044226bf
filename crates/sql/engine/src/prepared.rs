//! Parsed statements and their plans, shared by all of a coordinator's connections.

use std::rc::Rc;
use std::sync::Arc;

use base::{HashMap, SharedCell};
use catalog_store::Plans;
use types::{SqlError, Type, Value};

use crate::lift::Lifted;
use crate::track_record::TrackRecord;
use crate::{Charge, Memory, Origin};
use binder::Inference;
use parser::ast::Statement;
use parser::{Census, Wording, is_inflated, parse, parse_with_wordings};
use planner::Plan;

/// The cache holds two generations, each of about this fraction of the coordinator's memory.
const GENERATIONS_IN_MEMORY: usize = 32;
/// What an entry counts for besides its statements, which also bounds the number of entries.
const ENTRY_BYTES: usize = 256;
/// What a statement that is kept is taken to cost. `journal/size-limits.md` has the measurements.
const BYTES_FOR_A_STATEMENT: usize = 1024;
const BYTES_FOR_A_TOKEN: usize = 350;
const COPIES_OF_TEXT: usize = 3;

/// A parsed statement, shared by every connection that sends the same text and parameter types.
pub struct Prepared {
    statement: Statement,
    pub(crate) declared: Vec<Option<Type>>,
    pub(crate) inference: Inference,
    pub(crate) plans: Rc<SharedCell<Plans>>,
    pub(crate) track_record: Rc<TrackRecord>,
    pub(crate) counted: Rc<stats::Statement>,
    /// Its text as the audit log shows it.
    pub(crate) audited: Rc<str>,
    /// The same for its runs before it had a snapshot.
    pub(crate) early_record: TrackRecord,
    /// The address of the tailored plan that it last ran.
    last_plan: std::cell::Cell<usize>,
    /// For all the statements of its text.
    charge: Rc<Charge>,
}

/// About how much memory a text's trees and their plans take, for as long as they are kept.
pub fn kept_bytes(
    text: &str,
    census: Census,
    statements: &[Statement],
    declared: &[Option<Type>],
) -> usize {
    let statement_bytes = BYTES_FOR_A_STATEMENT + size_of_val(declared);
    COPIES_OF_TEXT * text.len()
        + BYTES_FOR_A_TOKEN * census.tokens
        + statement_bytes * statements.len()
}

impl Prepared {
    pub fn statement(&self) -> &Statement {
        &self.statement
    }

    /// Whether no view or log may show its constants.
    pub fn is_secret(&self) -> bool {
        self.counted.with_literals().is_none()
    }

    pub fn is_spelled(&self, text: &str) -> bool {
        self.counted.is_spelled(text)
    }

    /// Notes that it runs `plan`, and says whether it last ran another.
    pub(crate) fn turns_to(&self, plan: &Rc<Plan>) -> bool {
        let address = Rc::as_ptr(plan).addr();
        self.last_plan.replace(address) != address
    }

    /// About how much memory it takes, with any others of its text.
    pub(crate) fn size_bytes(&self) -> usize {
        self.charge.bytes()
    }
}

/// One statement of a simple query, which may share its plan with others of the same shape.
pub struct SimpleStatement {
    pub prepared: Rc<Prepared>,
    pub literals: Arc<[Value]>,
    /// Its text, if any literals were lifted out of it.
    original: Option<Box<str>>,
}

impl SimpleStatement {
    pub(crate) fn plain(prepared: &Rc<Prepared>) -> Self {
        Self {
            prepared: prepared.clone(),
            literals: Arc::default(),
            original: None,
        }
    }

    fn lifted(script: &Script, literals: Vec<Value>, original: &str) -> Option<Self> {
        match &**script {
            // SELECT INTO is a definition, which can have no parameters.
            [prepared] if matches!(prepared.statement, Statement::Definition(_)) => None,
            [prepared] if literals.is_empty() => Some(Self::plain(prepared)),
            [prepared] => Some(Self {
                prepared: prepared.clone(),
                literals: literals.into(),
                original: Some(original.into()),
            }),
            _ => None,
        }
    }

    pub fn origin(&self) -> Origin<'_> {
        let original = self.original.as_deref();
        original.map_or(Origin::Nowhere, Origin::Lifted)
    }
}

type Script = Rc<[Rc<Prepared>]>;
type Generation = HashMap<Key, Script>;
type Key = (String, Vec<Option<Type>>, Inference);

/// The statements used lately. When the young generation fills it becomes the old one, and
/// whatever is not used again before that next happens is forgotten.
pub struct StatementCache {
    memory: Memory,
    young: Generation,
    young_bytes: usize,
    old: Generation,
}

impl StatementCache {
    pub fn new(memory: Memory) -> Self {
        Self {
            memory,
            young: Generation::default(),
            young_bytes: 0,
            old: Generation::default(),
        }
    }

    /// `None` if the text, though short, is too costly to parse on this thread.
    pub fn prepare(
        &mut self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Option<Result<Script, SqlError>> {
        let key = (text.to_owned(), declared.to_vec(), Inference::FirstUse);
        self.get_or_parse(key, text, parse_with_wordings)
            .transpose()
    }

    /// What [`prepare`](Self::prepare) has given lately. This parses nothing, so it needs little stack.
    pub fn recall(&self, text: &str, declared: &[Option<Type>]) -> Option<Script> {
        let key = (text.to_owned(), declared.to_vec(), Inference::FirstUse);
        self.young.get(&key).cloned()
    }

    /// Likewise, for [`prepare_lifted`](Self::prepare_lifted).
    pub fn recall_lifted(&self, lifted: Lifted<'_>) -> Option<SimpleStatement> {
        let key = (lifted.shape, lifted.declared, Inference::EachUse);
        SimpleStatement::lifted(self.young.get(&key)?, lifted.literals, lifted.original)
    }

    /// `None` if the statement must be parsed as it was written.
    pub fn prepare_lifted(&mut self, lifted: Lifted<'_>) -> Option<SimpleStatement> {
        let original = lifted.original;
        let parse_shape = |shape: &str| {
            // The grammar allows a parameter in a few places where it allows no literal.
            parse(original)?;
            // A shape that does not parse is remembered too, as an empty script.
            Ok(parse_with_wordings(shape).unwrap_or_default())
        };
        let key = (lifted.shape, lifted.declared, Inference::EachUse);
        let script = self.get_or_parse(key, original, parse_shape).ok()??;
        SimpleStatement::lifted(&script, lifted.literals, original)
    }

    /// `None` if it is not cached, and its `original` text is too costly to parse on this thread.
    fn get_or_parse(
        &mut self,
        key: Key,
        original: &str,
        parse: impl FnOnce(&str) -> Result<(Vec<Statement>, Vec<Wording>), SqlError>,
    ) -> Result<Option<Script>, SqlError> {
        if let Some(script) = self.young.get(&key) {
            return Ok(Some(script.clone()));
        }
        let (text, declared, inference) = &key;
        let script = match self.old.remove(&key) {
            Some(script) => script,
            None if is_inflated(original) => return Ok(None),
            None => {
                let ((statements, wordings), mut charge) = (parse(text)?, self.memory.charge());
                charge.try_set(kept_bytes(text, Census::of(text), &statements, declared))?;
                script(statements, wordings, declared, *inference, charge)
            }
        };
        if self.young_bytes >= self.memory.limit_bytes() / GENERATIONS_IN_MEMORY {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        let script_bytes = script.first().map_or(0, |first| first.size_bytes());
        self.young_bytes += ENTRY_BYTES + text.len() + size_of_val(&declared[..]) + script_bytes;
        self.young.insert(key, script.clone());
        Ok(Some(script))
    }
}

/// The longest text of a query that `current_query` can give.
const MAX_KEPT_QUERY_BYTES: usize = 1024;

pub fn script(
    statements: Vec<Statement>,
    wordings: Vec<Wording>,
    declared: &[Option<Type>],
    inference: Inference,
    charge: Charge,
) -> Script {
    let charge = Rc::new(charge);
    let prepared = |(statement, text): (_, Wording)| {
        // A query's long text is mostly data, and is not worth a copy.
        let is_kept = text.whole.len() <= MAX_KEPT_QUERY_BYTES
            || matches!(statement, Statement::Definition(_) | Statement::Do(_));
        let mut counted =
            stats::Statement::new(text.written, text.general, text.fingerprint, text.is_secret);
        counted.whole = is_kept.then_some(text.whole);
        Rc::new(Prepared {
            statement,
            declared: declared.to_vec(),
            inference,
            plans: Rc::default(),
            track_record: Rc::default(),
            counted: counted.into(),
            audited: text.bare.into(),
            early_record: TrackRecord::default(),
            last_plan: 0.into(),
            charge: charge.clone(),
        })
    };
    statements.into_iter().zip(wordings).map(prepared).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMORY_BYTES: usize = 16 << 20;

    fn cache() -> StatementCache {
        StatementCache::new(Memory::new(MEMORY_BYTES))
    }

    #[test]
    fn a_statement_in_use_outlives_a_flood_of_others() {
        let mut cache = cache();
        let often = cache.prepare("SELECT 'often'", &[]).unwrap().unwrap();
        let once = cache.prepare("SELECT 'once'", &[]).unwrap().unwrap();
        for number in 0..3 * MEMORY_BYTES / GENERATIONS_IN_MEMORY / ENTRY_BYTES {
            cache
                .prepare(&format!("SELECT {number}"), &[])
                .unwrap()
                .unwrap();
            assert!(Rc::ptr_eq(
                &often,
                &cache.prepare("SELECT 'often'", &[]).unwrap().unwrap()
            ));
        }
        assert_eq!(Rc::strong_count(&once), 1);
    }

    #[test]
    fn a_shape_is_not_used_if_only_the_shape_would_parse() {
        let text = "SELECT a FROM t WHERE extract(1 FROM a) = 1";
        let lifted = crate::lift::lift(text).unwrap().remove(0);
        assert!(parse(&lifted.shape).is_ok() && parse(text).is_err());
        assert!(cache().prepare_lifted(lifted).is_none());
    }

    #[test]
    fn declared_types_make_a_statement_another_one() {
        let mut cache = cache();
        let text = cache
            .prepare("SELECT $1", &[Some(Type::Text)])
            .unwrap()
            .unwrap();
        let number = cache
            .prepare("SELECT $1", &[Some(Type::BigInt)])
            .unwrap()
            .unwrap();
        assert!(!Rc::ptr_eq(&text, &number));
    }
}
