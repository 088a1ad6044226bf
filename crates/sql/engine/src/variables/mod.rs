//! The values of one session's variables. As in PostgreSQL, a SET is undone by a rollback.
//!
//! A running statement may read and set them, so they are changed through a shared reference.

mod identity;
mod routine;
mod rule;
mod sharing;
mod table;

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use catalog::ReplicationRole;
use parser::ast::{Access, IsolationLevel, SetScope};
use pg_catalog::Setting;
use types::time::{DateOrder, IntervalStyle, Style};
use types::wire::Encoding;
use types::{SqlError, SqlState, Vintage};

pub use identity::Identity;
pub use sharing::RecentLogins;
pub use table::{
    DEFAULT_DEFERRABLE, DEFAULT_ISOLATION, DEFAULT_READ_ONLY, DEFERRABLE, ISOLATION, READ_ONLY,
};

use crate::POSTGRES_VERSION;
use crate::audit::Kinds;
use rule::Rule;
use rule::Variable;

/// The most that a session's variables may hold, names included. More is refused with 54000.
const MAX_BYTES: usize = 1 << 20;
/// About what a variable, or a schema of the search path, costs in memory beyond its text.
const ENTRY_BYTES: usize = 64;

/// How grave a message to the client is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    Debug,
    Log,
    Notice,
    Warning,
    Error,
    /// It is mild, but is sent whatever the client has asked for.
    Info,
    Fatal,
}

/// How far the transaction has got, which decides whether its mode can still change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Moment {
    BeforeQuery,
    AfterQuery,
}

/// One value for each variable. Those that statements need are kept ready to use.
#[derive(Clone, Default)]
struct Values {
    /// Those that have been set. Each checkpoint and savepoint may keep a version.
    texts: imbl::OrdMap<Rc<str>, Rc<str>>,
    size_bytes: usize,
    actor: catalog::Actor,
    are_superusers: [bool; 2],
    /// The name of the current role, inside a `SECURITY DEFINER` routine.
    definer: Option<Rc<str>>,
    /// Stands for the `SET` clauses of the routines that are running.
    clauses_hash: u64,
    search_path: Rc<[String]>,
    path_hash: u64,
    slow_statement: Option<Duration>,
    /// The statements that the session's own settings have logged.
    audited: Kinds,
    /// Those that the stored settings of its role and its database did at its login. No `SET` lessens these.
    always_audited: Kinds,
    logs_literals: bool,
    style: Rc<Style>,
    style_name: Arc<str>,
    encoding: Encoding,
    timeouts: Timeouts,
    vintage: Vintage,
    replication_role: ReplicationRole,
    /// Those with which a block begins. `None` until any variable is set.
    modes: Option<(Access, IsolationLevel)>,
    /// Whether the level among them was asked for.
    is_isolation_named: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Timeouts {
    pub statement: Option<Duration>,
    pub lock: Option<Duration>,
    pub idle_session: Option<Duration>,
    pub idle_in_transaction: Option<Duration>,
}

impl Values {
    fn held_bytes(&self) -> usize {
        self.size_bytes + ENTRY_BYTES * (self.texts.len() + self.search_path.len())
    }

    /// Zero turns a timeout off.
    fn timeout(&self, variable: &Variable) -> Option<Duration> {
        rule::span(self.get(variable)).filter(|span| !span.is_zero())
    }

    /// Of two `parameters` with the same name, the later wins.
    fn new(parameters: &[(String, String)]) -> Result<Self, SqlError> {
        let mut values = Self::default();
        let release = env!("CARGO_PKG_VERSION");
        let version = format!("{POSTGRES_VERSION} (Ledgerline {release})");
        values.set(table::SERVER_VERSION.name, &version)?;
        values.set(table::SEARCH_PATH.name, table::SEARCH_PATH.default)?;
        values.set(table::TIME_ZONE.name, table::TIME_ZONE.default)?;
        for (name, text) in parameters {
            let (name, text) = accept(name, text)?;
            if [READ_ONLY.name, ISOLATION.name, DEFERRABLE.name].contains(&&*name) {
                let feature = format!("setting \"{name}\" at login");
                let hint = format!("Set default_{name}.");
                return Err(SqlError::unsupported(feature).with_hint(hint));
            }
            if name == table::DATE_STYLE.name {
                // As in PostgreSQL, a client's style does not build on its role's or its database's.
                values.set(&name, table::DATE_STYLE.default)?;
            }
            values.set(&name, &text)?;
        }
        Ok(values)
    }

    fn get(&self, variable: &Variable) -> &str {
        let text = self.texts.get(variable.name);
        text.map_or(variable.default, |text| text)
    }

    fn set(&mut self, name: &str, text: &str) -> Result<(), SqlError> {
        if (name, text) == (table::DATE_STYLE.name, rule::SAME_ORDER) {
            return Ok(());
        }
        let size_of = |text: &str| name.len() + text.len();
        let replaced = self.texts.get(name).map_or(0, |text| size_of(text));
        let size_bytes = self.size_bytes - replaced + size_of(text);
        if size_bytes > MAX_BYTES {
            let message = "the variables of this connection are too large";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.size_bytes = size_bytes;
        self.texts.insert(name.into(), text.into());
        self.timeouts = Timeouts {
            statement: self.timeout(&table::STATEMENT_TIMEOUT),
            lock: self.timeout(&table::LOCK_TIMEOUT),
            idle_session: self.timeout(&table::IDLE_SESSION_TIMEOUT),
            idle_in_transaction: self.timeout(&table::IDLE_IN_TRANSACTION_TIMEOUT),
        };
        self.vintage = match self.get(&table::CHECK_FUNCTION_BODIES) == on_or_off(true) {
            true => Vintage::New,
            false => Vintage::Restored,
        };
        self.slow_statement = rule::span(self.get(&table::SLOW_STATEMENT));
        if catalog::Setting::is_reserved(name) {
            self.audited = Kinds::of_level(self.get(&table::LOG_STATEMENT))
                | Kinds::of_list(self.get(&table::AUDITED_KINDS)).expect("it was accepted");
            self.logs_literals = self.get(&table::LOG_LITERALS) == on_or_off(true);
        }
        self.is_isolation_named |= name == DEFAULT_ISOLATION.name;
        self.modes = Some((
            rule::access(self.get(&DEFAULT_READ_ONLY)),
            rule::isolation(self.get(&DEFAULT_ISOLATION)),
        ));
        if [table::SEARCH_PATH.name, table::ROLE.name].contains(&name) {
            let user = self.role_name();
            let names = rule::names(self.get(&table::SEARCH_PATH))
                .into_iter()
                .flatten();
            self.search_path = pg_catalog::path_for_user(names, user);
            self.path_hash = xxhash_rust::xxh3::xxh3_64(self.search_path.join(",").as_bytes());
        }
        if name == table::REPLICATION_ROLE.name {
            self.replication_role = match text {
                "replica" => ReplicationRole::Replica,
                _ => ReplicationRole::Origin,
            };
        }
        if name == table::ENCODING.name {
            self.encoding = Encoding::named(text).unwrap_or_default();
        }
        if [
            table::TIME_ZONE.name,
            table::INTERVAL_STYLE.name,
            table::DATE_STYLE.name,
        ]
        .contains(&name)
        {
            self.restyle()?;
        }
        Ok(())
    }

    fn restyle(&mut self) -> Result<(), SqlError> {
        let dates = match self.get(&table::DATE_STYLE) {
            rule::DAY_FIRST => DateOrder::DayFirst,
            _ => DateOrder::MonthFirst,
        };
        let intervals = match self.get(&table::INTERVAL_STYLE) {
            "iso_8601" => IntervalStyle::Iso8601,
            _ => IntervalStyle::Postgres,
        };
        self.style_name = Style::name(self.get(&table::TIME_ZONE), intervals, dates).into();
        self.style = Style::named(&self.style_name)?.into();
        Ok(())
    }
}

/// The values of which a client has been told. At first there are none.
#[derive(Default)]
pub struct Reported(Option<Rc<Values>>);

/// Cheap to clone: the values are copied on write.
#[derive(Clone)]
pub struct Variables {
    /// What RESET goes back to.
    initial: Rc<Values>,
    /// What a rollback goes back to.
    committed: RefCell<Rc<Values>>,
    /// What a commit keeps: all but the effects of SET LOCAL.
    lasting: RefCell<Rc<Values>>,
    current: RefCell<Rc<Values>>,
    /// The open block's. Meaningless while idle.
    access: Cell<Access>,
    isolation: Cell<IsolationLevel>,
    is_isolation_named: Cell<bool>,
    /// `None` unless the block has set it.
    is_deferrable: Cell<Option<bool>>,
}

impl Variables {
    fn starting_from(values: Values) -> Self {
        let values = Rc::new(values);
        Self {
            initial: values.clone(),
            committed: values.clone().into(),
            lasting: values.clone().into(),
            current: values.into(),
            access: Access::ReadWrite.into(),
            isolation: IsolationLevel::RepeatableRead.into(),
            is_isolation_named: Cell::default(),
            is_deferrable: Cell::default(),
        }
    }

    /// States that the connection is encrypted. Nothing may have been set yet.
    pub fn state_encrypted(&mut self) -> Result<(), SqlError> {
        Rc::make_mut(&mut self.initial).set("ssl", "on")?;
        self.reset_all();
        self.commit();
        Ok(())
    }

    /// About how much memory its values take, leaving out those that it shares with `other`.
    pub fn bytes_apart_from(&self, other: Option<&Self>) -> usize {
        let current = self.current.borrow();
        let is_current = |it: &RefCell<Rc<Values>>| Rc::ptr_eq(&it.borrow(), &current);
        if other.is_none() && is_current(&self.committed) && is_current(&self.lasting) {
            return current.held_bytes();
        }
        let (own, theirs) = (self.versions(), other.map(Self::versions));
        let is_new = |(place, values): &(usize, &Rc<Values>)| {
            let mut counted = own[..*place].iter().chain(theirs.iter().flatten());
            !counted.any(|it| Rc::ptr_eq(it, values))
        };
        let new = own.iter().enumerate().filter(is_new);
        new.map(|(_, values)| values.held_bytes()).sum()
    }

    pub fn add_to_footprint(&self, footprint: &mut base::prefetch::Footprint) {
        footprint.add_shared(&*self.current.borrow());
    }

    fn versions(&self) -> [Rc<Values>; 3] {
        [&self.committed, &self.lasting, &self.current].map(|it| it.borrow().clone())
    }

    /// States how many clients this coordinator takes. Nothing may have been set yet.
    pub fn state_max_connections(&mut self, count: usize) -> Result<(), SqlError> {
        Rc::make_mut(&mut self.initial).set(table::MAX_CONNECTIONS.name, &count.to_string())?;
        self.reset_all();
        self.commit();
        Ok(())
    }

    fn get(&self, variable: &Variable) -> Ref<'_, str> {
        Ref::map(self.current.borrow(), |values| values.get(variable))
    }

    /// A variable's value, as SHOW prints it.
    pub fn show(&self, name: &str) -> Result<String, SqlError> {
        match table::find(name) {
            Some(variable) => Ok(self.shown(variable)),
            None => (self.current.borrow().texts)
                .get(&*name.to_ascii_lowercase())
                .map(|text| text.to_string())
                .ok_or_else(|| table::unrecognized(name)),
        }
    }

    /// A variable that only a `SET` brings into being. `name` is in lower case.
    pub fn custom<T: std::str::FromStr>(&self, name: &str) -> Option<T> {
        self.current.borrow().texts.get(name)?.parse().ok()
    }

    fn shown(&self, variable: &Variable) -> String {
        if variable.name == READ_ONLY.name {
            return read_only_text(self.access()).to_owned();
        }
        if variable.name == ISOLATION.name {
            return self.isolation().name().to_owned();
        }
        if variable.name == DEFERRABLE.name {
            let committed = self.committed.borrow();
            let default = committed.get(&DEFAULT_DEFERRABLE);
            return self
                .deferrable()
                .map_or(default, |it| on_or_off(it))
                .to_owned();
        }
        self.get(variable).to_owned()
    }

    /// Every variable but the application's own, by name.
    pub fn settings(&self) -> Vec<Setting> {
        let setting = |variable: &Variable| {
            let shown = self.shown(variable);
            Setting {
                name: variable.name,
                kind: match variable.rule {
                    Rule::Fact if shown.parse::<u32>().is_ok() => "integer",
                    rule => rule.kind(),
                },
                unit: variable.rule.unit(),
                is_settable: !matches!(variable.rule, Rule::Fact),
                current: variable.rule.in_unit(&shown),
                initial: variable.rule.in_unit(self.initial.get(variable)),
                default: variable.default,
                shown,
            }
        };
        let mut settings: Vec<_> = table::all().map(setting).collect();
        settings.sort_by_key(|setting| setting.name.to_ascii_lowercase());
        settings
    }

    /// The schemas that `search_path` names, whether or not they exist.
    pub fn search_path(&self) -> Rc<[String]> {
        self.current.borrow().search_path.clone()
    }

    /// How dates and times are shown.
    pub fn style(&self) -> Rc<Style> {
        self.current.borrow().style.clone()
    }

    pub fn encoding(&self) -> Encoding {
        self.current.borrow().encoding
    }

    /// See [`Style::name`].
    pub fn style_name(&self) -> Arc<str> {
        self.current.borrow().style_name.clone()
    }

    pub fn access(&self) -> Access {
        self.access.get()
    }

    pub fn default_access(&self) -> Access {
        (self.current.borrow().modes).map_or(Access::ReadWrite, |(access, _)| access)
    }

    pub fn isolation(&self) -> IsolationLevel {
        self.isolation.get()
    }

    /// The open block's level, if its client asked for one. A client that asked for none may have
    /// been written for PostgreSQL's default, which is READ COMMITTED.
    pub fn named_isolation(&self) -> Option<IsolationLevel> {
        self.is_isolation_named.get().then(|| self.isolation())
    }

    /// The level that the next block will have, if its client has asked for one.
    pub fn named_default_isolation(&self) -> Option<IsolationLevel> {
        let level = self.default_isolation();
        (self.current.borrow().is_isolation_named || level == IsolationLevel::Serializable)
            .then_some(level)
    }

    fn default_isolation(&self) -> IsolationLevel {
        (self.current.borrow().modes).map_or(IsolationLevel::RepeatableRead, |(_, level)| level)
    }

    /// Whether the open block is deferrable, if its client has said.
    pub fn deferrable(&self) -> Option<bool> {
        self.is_deferrable.get()
    }

    pub fn timeouts(&self) -> Timeouts {
        self.current.borrow().timeouts
    }

    /// How long a change feed's consumer may stay silent. `None` for no limit.
    pub fn wal_sender_timeout(&self) -> Option<Duration> {
        self.current.borrow().timeout(&table::WAL_SENDER_TIMEOUT)
    }

    pub fn replication_role(&self) -> ReplicationRole {
        self.current.borrow().replication_role
    }

    /// That of what the session stores.
    pub fn vintage(&self) -> Vintage {
        self.current.borrow().vintage
    }

    /// What the statistics count a statement under, and how long it may take before it is logged.
    pub fn scope(&self, database: catalog::Oid) -> (stats::Scope, Option<stats::SlowLog>) {
        let values = self.current.borrow();
        let (role, database, path) = (values.actor.current.0, database.0, values.path_hash);
        (
            stats::Scope {
                role,
                database,
                path,
            },
            values.slow_statement.map(|threshold| stats::SlowLog {
                threshold,
                shows_literals: values.logs_literals,
            }),
        )
    }

    /// The kinds of statement that go to the audit log.
    pub(crate) fn audited(&self) -> Kinds {
        let values = self.current.borrow();
        values.audited | values.always_audited
    }

    pub fn logs_literals(&self) -> bool {
        self.current.borrow().logs_literals
    }

    pub fn least_severity(&self) -> Severity {
        match &*self.get(&table::LEAST_SEVERITY) {
            "error" => Severity::Error,
            "warning" => Severity::Warning,
            "notice" | "info" => Severity::Notice,
            "log" => Severity::Log,
            _ => Severity::Debug,
        }
    }

    /// Sets a variable to `text`, or back to its initial value. If a client has chosen `name`, a catalog
    /// must [have allowed it](catalog::Setting::check_setter).
    pub fn set(
        &self,
        name: &str,
        text: Option<&str>,
        scope: SetScope,
        moment: Moment,
    ) -> Result<(), SqlError> {
        let initial = match table::find(name) {
            Some(variable) if variable.name == READ_ONLY.name => {
                read_only_text(self.default_access())
            }
            Some(variable) if variable.name == ISOLATION.name => self.default_isolation().name(),
            Some(variable) => self.initial.get(variable),
            None => (self.initial.texts.get(&*name.to_ascii_lowercase())).map_or("", |text| text),
        };
        let is_reset = text.is_none();
        let (name, text) = accept(name, text.unwrap_or(initial))?;
        if name == READ_ONLY.name {
            return self.set_access(rule::access(&text), moment);
        }
        if name == ISOLATION.name {
            // A reset asks for the session's default, which names a level only if its client has.
            let is_named = !is_reset || self.current.borrow().is_isolation_named;
            return self.set_isolation(rule::isolation(&text), is_named, moment);
        }
        if name == DEFERRABLE.name {
            if !is_reset && moment == Moment::AfterQuery && *text != *self.get(&DEFERRABLE) {
                let message = "SET TRANSACTION [NOT] DEFERRABLE must be called before any query";
                return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
            }
            (self.is_deferrable).set((!is_reset).then(|| text == on_or_off(true)));
            return Ok(());
        }
        let set_in = |values: &mut Rc<Values>| {
            let values = Rc::make_mut(values);
            values.set(&name, &text)?;
            if is_reset && name == DEFAULT_ISOLATION.name {
                values.is_isolation_named = self.initial.is_isolation_named;
            }
            Ok(())
        };
        if scope == SetScope::Session {
            set_in(&mut self.lasting.borrow_mut())?;
        } else if !self.lasting.borrow().texts.contains_key(&*name) && table::is_custom(&name) {
            // As in PostgreSQL, the variable outlives its value.
            let was_unchanged = self.has_no_lasting_change();
            Rc::make_mut(&mut self.lasting.borrow_mut()).set(&name, "")?;
            if was_unchanged {
                self.committed.replace(self.lasting.borrow().clone());
            }
        }
        set_in(&mut self.current.borrow_mut())
    }

    fn set_access(&self, access: Access, moment: Moment) -> Result<(), SqlError> {
        let is_widened = (self.access(), access) == (Access::ReadOnly, Access::ReadWrite);
        if is_widened && moment == Moment::AfterQuery {
            let message = "transaction read-write mode must be set before any query";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.access.set(access);
        Ok(())
    }

    fn set_isolation(
        &self,
        level: IsolationLevel,
        is_named: bool,
        moment: Moment,
    ) -> Result<(), SqlError> {
        if level != self.isolation() && moment == Moment::AfterQuery {
            let message = "SET TRANSACTION ISOLATION LEVEL must be called before any query";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.isolation.set(level);
        self.is_isolation_named.set(is_named);
        Ok(())
    }

    /// A read-only mode that was set under a savepoint ends with it, even if that is released.
    pub fn restore_access(&self, earlier: &Self) {
        self.access.set(earlier.access());
    }

    pub fn reset_all(&self) {
        self.lasting.replace(self.initial.clone());
        self.keep_custom_names();
    }

    /// Goes back to the lasting values.
    fn keep_custom_names(&self) {
        let (mut lasting, mut current) = (self.lasting.borrow_mut(), self.current.borrow_mut());
        add_custom_names(&mut lasting, &current);
        current.clone_from(&lasting);
    }

    /// Leaves no trace of what has been set since `earlier`.
    pub fn become_again(&self, earlier: &Self) {
        let Self {
            initial: _,
            committed,
            lasting,
            current,
            access,
            isolation,
            is_isolation_named,
            is_deferrable,
        } = earlier.clone();
        self.committed.swap(&committed);
        self.lasting.swap(&lasting);
        self.current.swap(&current);
        self.access.swap(&access);
        self.isolation.swap(&isolation);
        self.is_isolation_named.swap(&is_isolation_named);
        self.is_deferrable.swap(&is_deferrable);
    }

    /// Undoes all that has been set since `earlier`.
    pub fn go_back_to(&self, earlier: &Self) {
        let undone = self.current.borrow().clone();
        self.become_again(earlier);
        if !Rc::ptr_eq(&undone, &self.current.borrow()) {
            add_custom_names(&mut self.lasting.borrow_mut(), &undone);
            add_custom_names(&mut self.current.borrow_mut(), &undone);
        }
    }

    pub fn open_block(&self) {
        self.access.set(self.default_access());
        self.isolation.set(self.default_isolation());
        self.is_deferrable.set(None);
        (self.is_isolation_named).set(self.current.borrow().is_isolation_named);
    }

    /// Puts the open block at the level of one whose client has named none.
    pub fn unname_isolation(&self) {
        self.isolation.set(IsolationLevel::RepeatableRead);
        self.is_isolation_named.set(false);
    }

    /// Whether a commit would surely keep the values that a rollback would go back to.
    pub fn has_no_lasting_change(&self) -> bool {
        Rc::ptr_eq(&self.lasting.borrow(), &self.committed.borrow())
    }

    pub fn commit(&self) {
        let lasting = self.lasting.borrow();
        self.committed.replace(lasting.clone());
        self.current.replace(lasting.clone());
    }

    pub fn roll_back(&self) {
        self.lasting.replace(self.committed.borrow().clone());
        self.keep_custom_names();
        self.commit();
    }

    /// Whether there is surely nothing to [`report`](Self::report).
    pub fn has_reported(&self, Reported(reported): &Reported) -> bool {
        (reported.as_ref()).is_some_and(|known| Rc::ptr_eq(known, &self.current.borrow()))
    }

    pub fn report(&self, Reported(reported): &mut Reported, mut report: impl FnMut(&str, &str)) {
        let current = self.current.borrow();
        let known = reported.replace(current.clone());
        if (known.as_ref()).is_some_and(|known| Rc::ptr_eq(known, &current)) {
            return;
        }
        for variable in table::REPORTED {
            let text = current.get(variable);
            if (known.as_ref()).is_none_or(|known| known.get(variable) != text) {
                report(variable.name, text);
            }
        }
    }
}

/// As in PostgreSQL, an application's own variable outlives its value, and is then empty.
fn add_custom_names(values: &mut Rc<Values>, undone: &Rc<Values>) {
    if Rc::ptr_eq(values, undone) {
        return;
    }
    for name in undone.texts.keys().filter(|it| table::is_custom(it)) {
        if !values.texts.contains_key(name) {
            // One that there is no room for is forgotten.
            let _ = Rc::make_mut(values).set(name, "");
        }
    }
}

/// The name and the value to keep for `ALTER DATABASE` or `ALTER ROLE` with `SET`.
pub fn accept_stored(name: &str, items: &[String]) -> Result<(String, String), SqlError> {
    if name == table::ROLE.name {
        return Ok((name.to_owned(), items.join(", ")));
    }
    let setting = accept(name, &join(name, items))?;
    // A setting that a login refuses would lock everybody out.
    Values::new(std::slice::from_ref(&setting))?;
    Ok(setting)
}

/// A variable's name and value as they are kept, if it may have that value.
fn accept(name: &str, text: &str) -> Result<(String, String), SqlError> {
    match table::find(name) {
        Some(variable) => Ok((variable.name.to_owned(), variable.accept(text)?)),
        None if table::is_custom(name) => Ok((name.to_ascii_lowercase(), text.to_owned())),
        None => Err(table::unrecognized(name)),
    }
}

/// The name of the column in which SHOW prints a variable.
pub fn spelling(name: &str) -> Result<&str, SqlError> {
    match table::find(name) {
        Some(variable) => Ok(variable.name),
        None if table::is_custom(name) => Ok(name),
        None => Err(table::unrecognized(name)),
    }
}

/// The items that SET gives a variable, as one text.
pub fn join(name: &str, items: &[String]) -> String {
    match table::find(name).map(|variable| variable.rule) {
        Some(Rule::Names) => {
            let quoted: Vec<_> = (items.iter().map(|it| types::identifier::quote(it))).collect();
            quoted.join(", ")
        }
        _ => items.join(", "),
    }
}

pub fn read_only_text(access: Access) -> &'static str {
    on_or_off(access == Access::ReadOnly)
}

pub fn on_or_off(is_on: bool) -> &'static str {
    if is_on { "on" } else { "off" }
}
