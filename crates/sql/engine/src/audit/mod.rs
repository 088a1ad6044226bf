//! The audit log of statements, as `log_statement` and `pgaudit.log` ask for it.
//!
//! A statement is logged before it can take effect, so a coordinator that dies leaves no commit unlogged.
//! There are three ways in, and each costs a session that is not audited one test of a byte:
//!
//! | statement | is logged by | when |
//! |---|---|---|
//! | a client's | `Session::note_begun` | before it runs |
//! | a client's that follows a template | `Session::commit_pipeline` | before its commit is sent, since until then it may be given up |
//! | one in a routine or a trigger | `Nest::run` | before it runs. An audited session's calls follow no templates |
//!
//! [`stats::Activity::is_first_run`] keeps an unseen retry from logging its statements again.

mod kinds;

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use catalog::Use;
use parser::Wording;
use parser::ast::Statement;
use parser::ast::definition::{Command, Definition};
use planner::Plan;
use types::Value;

pub use self::kinds::Kinds;
use crate::{Origin, Prepared, SessionState};

/// A statement's text as the log shows it, which is worked out when it is first audited.
pub struct Text {
    /// Its source, if the statistics keep only a part. Padding must not push a statement out of the log.
    overlong: Option<(Arc<str>, Range<usize>)>,
    bare: OnceCell<Rc<str>>,
}

/// One line of the log, but for who the session is.
#[derive(Hash)]
pub struct Entry {
    kinds: Kinds,
    statement: Rc<str>,
    /// Its text with its literals, if the session logs those.
    original: Option<String>,
    /// Likewise, its parameters.
    parameters: Option<String>,
    /// For a statement in a routine, whose text is not kept: the objects that it names.
    objects: Option<String>,
}

impl Text {
    pub fn of(wording: &Wording) -> Self {
        Self {
            overlong: (wording.overlong.clone()).map(|place| (wording.whole.clone(), place)),
            bare: OnceCell::new(),
        }
    }

    fn bare(&self, counted: &stats::Statement) -> Rc<str> {
        let source = match &self.overlong {
            Some((whole, place)) => &whole[place.clone()],
            None => counted.general(),
        };
        self.bare
            .get_or_init(|| Wording::for_audit(source).into())
            .clone()
    }
}

impl SessionState {
    pub(crate) fn is_audited(&self) -> bool {
        !self.variables.audited().is_empty()
    }

    /// The kinds of `statement`, if it is to be logged. One that could change who is audited always is.
    fn audited_kinds(&self, statement: &Statement) -> Option<Kinds> {
        let kinds = Kinds::of(statement);
        let configures = matches!(statement, Statement::Definition(it) if matches!(it.command, Command::Configure(_)));
        (configures || self.variables.audited().intersects(kinds)).then_some(kinds)
    }

    /// What to log of a client's statement, if anything.
    #[inline]
    pub(crate) fn audit_entry(
        &self,
        prepared: &Prepared,
        origin: Origin<'_>,
        parameters: &[Value],
    ) -> Option<Entry> {
        self.is_audited()
            .then(|| self.describe_for_audit(prepared, origin, parameters))?
    }

    #[cold]
    fn describe_for_audit(
        &self,
        prepared: &Prepared,
        origin: Origin<'_>,
        parameters: &[Value],
    ) -> Option<Entry> {
        let mut entry = Entry {
            kinds: self.audited_kinds(prepared.statement())?,
            statement: prepared.audited.bare(&prepared.counted),
            original: None,
            parameters: None,
            objects: None,
        };
        if let Some(written) =
            (prepared.counted.with_literals()).filter(|_| self.variables.logs_literals())
        {
            if let Origin::Lifted(text) = origin {
                entry.original = Some(text.to_owned());
            } else {
                let shown =
                    Vec::from_iter((1..).zip(parameters).map(|(number, value)| match value {
                        Value::Null => format!("${number} = NULL"),
                        _ => format!("${number} = '{}'", value.to_string().replace('\'', "''")),
                    }));
                entry.original = Some(written.to_owned());
                entry.parameters = (!shown.is_empty()).then(|| shown.join(", "));
            }
        }
        Some(entry)
    }

    /// Logs a statement of a routine or a trigger, in a session that [is audited](Self::is_audited).
    #[cold]
    pub(crate) fn audit_nested(&self, statement: &Statement, plan: &Plan) {
        let Some(kinds) = self.audited_kinds(statement) else {
            return;
        };
        let (command, objects) = match statement {
            Statement::Definition(definition) => (definition.tag, targets(definition)),
            Statement::Call(_) => ("CALL", Vec::new()),
            Statement::Do(_) => ("DO", Vec::new()),
            _ if kinds.contains(Kinds::READ) => ("SELECT", relations(plan)),
            _ => (
                statement.writes().unwrap_or("a utility statement"),
                relations(plan),
            ),
        };
        // Each expression of PL/pgSQL is a query.
        if kinds != Kinds::READ || !objects.is_empty() {
            self.audit(&Entry {
                kinds,
                statement: command.into(),
                original: None,
                parameters: None,
                objects: Some(objects.join(", ")),
            });
        }
    }

    #[cold]
    pub(crate) fn audit(&self, entry: &Entry) {
        let mut digest = xxhash_rust::xxh3::Xxh3Default::new();
        entry.hash(&mut digest);
        if !self.activity.is_first_run(digest.finish()) {
            return;
        }
        tracing::info!(
            target: "statement",
            user = self.login.name,
            role = self.variables.name_of(self.variables.actor().current),
            database = &*self.database,
            from = self.activity.address().map(tracing::field::display),
            connection = self.connection_id,
            kind = entry.kinds.names(),
            statement = &*entry.statement,
            objects = entry.objects.as_deref(),
            original = entry.original.as_deref(),
            parameters = entry.parameters.as_deref(),
            "{}", if entry.objects.is_some() { "nested statement" } else { "statement" }
        );
    }
}

/// The tables, views and sequences on which `plan` needs a privilege.
fn relations(plan: &Plan) -> Vec<String> {
    let catalog = plan.permit.catalog();
    let names = plan
        .permit
        .needs()
        .uses
        .iter()
        .filter_map(|need| match need.what {
            Use::Object(oid, ..) => {
                let relation = catalog.relation(oid)?;
                Some(format!(
                    "{}.{}",
                    catalog.schema(relation.schema())?.name,
                    relation.name()
                ))
            }
            Use::Reserved(name, _) => Some(name.to_owned()),
            Use::OwnersRights { .. } | Use::Unpopulated(_) => None,
        });
    Vec::from_iter(BTreeSet::from_iter(names))
}

/// What a definition creates, changes or drops, as it names them. A change of privileges has a line of its own.
fn targets(definition: &Definition) -> Vec<String> {
    let names = match &definition.command {
        Command::Drop(it) => &it.names[..],
        Command::Truncate(it) => &it.tables,
        Command::Alter(it) => std::slice::from_ref(&it.name),
        Command::CreateTable(it) => std::slice::from_ref(&it.name),
        Command::CreateView(it) => std::slice::from_ref(&it.name),
        Command::CreateMaterializedView(it) => std::slice::from_ref(&it.view.name),
        Command::CreateSequence(it) => std::slice::from_ref(&it.name),
        Command::Configure(it) => return Vec::from_iter(it.variable.clone()),
        _ => &[],
    };
    names.iter().map(ToString::to_string).collect()
}
