//! The audit log of statements, as `log_statement` and `pgaudit.log` ask for it.
//!
//! A statement is logged before it can take effect, so a coordinator that dies leaves no commit unlogged.
//! There are four ways in, and each costs a session that is not audited one test of a byte:
//!
//! | statement | is logged by | when |
//! |---|---|---|
//! | a client's | `Session::note_begun` | before it runs |
//! | a client's that follows a template | `Session::commit_pipeline` | before its commit is sent, since until then it may be given up |
//! | one in a routine or a trigger | `Nest::run` | before it runs. An audited session's calls follow no templates |
//! | a definition in a routine or a trigger | `Executor::define` | once it is bound or has failed, and before it changes anything |
//!
//! [`stats::Activity::is_first_run`] keeps an unseen retry from logging its statements again.

mod definition_attempt;
mod kinds;
mod stored_settings;

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::rc::Rc;

use binder::definition::Claim;
use catalog::{Catalog, Oid, Use};
use catalog_store::Settled;
use parser::ast::Statement;
use parser::ast::definition::{Command, Definition};
use planner::Plan;
use types::Value;

pub use self::definition_attempt::DefinitionAttempt;
pub use self::kinds::Kinds;
pub use self::stored_settings::heeded;
use crate::{Origin, Prepared, SessionState};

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

impl Entry {
    pub fn without_literals(self) -> Self {
        Self {
            original: None,
            parameters: None,
            ..self
        }
    }
}

impl SessionState {
    pub(crate) fn is_audited(&self) -> bool {
        !self.variables.audited().is_empty()
    }

    /// The kinds of `statement`, if it is to be logged.
    fn audited_kinds(&self, statement: &Statement) -> Option<Kinds> {
        match statement {
            Statement::Definition(definition) => self.audited_kinds_of_definition(definition),
            _ => Some(Kinds::of(statement)).filter(|it| self.variables.audited().intersects(*it)),
        }
    }

    /// The kinds of `definition`, if it is to be logged. One that could change who is audited always is.
    fn audited_kinds_of_definition(&self, definition: &Definition) -> Option<Kinds> {
        let kinds = Kinds::of_definition(definition);
        let configures = matches!(definition.command, Command::Configure(_));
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
            statement: prepared.audited.clone(),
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
            Statement::Definition(_) => return,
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
            self.audit_objects(kinds, command, &objects);
        }
    }

    /// Logs the query that fills a table or a materialized view, if an audited session's routine defines that.
    pub(crate) fn audit_filling_if_nested(&self, plan: &Plan) {
        let kinds = match plan.written.is_empty() {
            true => Kinds::READ,
            false => Kinds::READ | Kinds::WRITE,
        };
        if self.variables.audited().intersects(kinds) && !self.calls.is_at_top() {
            let objects = relations(plan);
            if !objects.is_empty() {
                self.audit_objects(kinds, "SELECT", &objects);
            }
        }
    }

    fn audit_objects(&self, kinds: Kinds, command: &str, objects: &[String]) {
        self.audit(&Entry {
            kinds,
            statement: command.into(),
            original: None,
            parameters: None,
            objects: Some(objects.join(", ")),
        });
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
            Use::Object(oid, ..) => catalog.relation(oid).and_then(|_| name_of(oid, catalog)),
            Use::Reserved(name, _) => Some(name.to_owned()),
            Use::OwnersRights { .. } | Use::Unpopulated(_) => None,
        });
    Vec::from_iter(BTreeSet::from_iter(names))
}

/// What a definition creates, changes or drops, by its old name and its new, and the relations that it locks or uses.
fn objects_of(definition: &Definition, settled: &Settled) -> Vec<String> {
    let (before, alteration) = (&settled.before, &settled.alteration);
    let used = alteration.claims.keys().filter_map(|claim| match claim {
        Claim::Object(oid) => before.relation(*oid).map(|_| *oid),
        Claim::Name(..) | Claim::Gates(_) => None,
    });
    // The session's temporary schema is made along with its first object.
    let is_incidental = |oid: &Oid| oid.is_temporary() && alteration.catalog.schema(*oid).is_some();
    let changed = alteration.changed.iter().copied();
    let oids = changed.filter(|oid| !is_incidental(oid)).chain(used);
    let names = oids.flat_map(|oid| [before, &alteration.catalog].map(|it| name_of(oid, it)));
    let mut names = BTreeSet::from_iter(names.flatten());
    // A variable is named even if it is given the value that it had.
    if let Command::Configure(configure) = &definition.command {
        names.extend(configure.variable.clone());
    }
    Vec::from_iter(names)
}

/// The name of an object or an index, after that of its schema if it has one.
fn name_of(oid: Oid, catalog: &Catalog) -> Option<String> {
    let (schema, name) = match catalog.relation(oid) {
        Some(relation) => (Some(relation.schema()), relation.name().to_owned()),
        None => (catalog.object(oid)).map(|it| (it.schema(), it.name().to_owned()))?,
    };
    match schema.and_then(|it| catalog.schema(it)) {
        _ if name.is_empty() => None,
        Some(schema) if schema.oid.is_temporary() => Some(format!("pg_temp.{name}")),
        Some(schema) => Some(format!("{}.{name}", schema.name)),
        None => Some(name),
    }
}
