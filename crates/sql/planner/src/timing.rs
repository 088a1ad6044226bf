//! Tells when it matters at what moment an expression is evaluated, though it is not volatile.
//!
//! A stable call is usually hoisted out of its rows, or made for a batch of them ahead of their turn.
//! That shows if the session changes between two rows, as here, where `tenant()` reads the setting:
//!
//! ```sql
//! SELECT set_config('app.tenant', name, true), tenant() FROM tenants
//! ```
//!
//! The change may also come from a routine that the statement calls, from its table's trigger, or from the
//! body of a `FOR` loop over it. Every expression that reads the session is then *timed*: it stays at the
//! coordinator, and is evaluated for one row at a time. As in PostgreSQL, a subquery that is not
//! correlated still runs once, and so does what an index is searched for.
//!
//! A quoted body is bound only as it runs, so this goes by its words. A false alarm costs only speed.

use std::collections::BTreeSet;

use binder::algebra::{CommonTableBody, Nested, Relation};
use binder::{BoundStatement, Work};
use catalog::{Body, Catalog, Namespace, Oid, RoutineKind, Stability, TriggerTiming};
use types::{Expr, Operation, Service, Volatility};

use crate::expr::never_fails;
use crate::hidden_calls::{may_call_volatile, named_in, used_by, words_of};

const SEQUENCE_FUNCTIONS: [&str; 4] = ["currval", "lastval", "nextval", "setval"];
const WRITING_WORDS: [&str; 5] = ["insert", "update", "delete", "merge", "truncate"];
/// How a string begins with which `EXECUTE` changes a setting.
const QUOTED_SETTERS: [&str; 4] = ["'set ", "$set ", "'reset ", "$reset "];

#[derive(Clone, Copy, Default)]
pub struct Timing {
    /// True if the statement reads the session, and that may change between its rows.
    pub session_may_change: bool,
    /// True if whatever may fail is timed too. See [`binder::BetweenRows::defers_errors`].
    defers_errors: bool,
    /// True if a routine that takes its rows one by one could tell that later ones had been worked out
    /// already. Row locks and errors are not counted.
    pub shows_reading_ahead: bool,
}

impl Timing {
    pub(crate) fn of(statement: &mut BoundStatement, catalog: &Catalog) -> Self {
        let Calls { services, triggers } = Calls::of(statement, catalog);
        let routines = |wanted: fn(&types::RoutineCall) -> bool| {
            let calls = services
                .iter()
                .filter_map(|it| Operation::Service(*it).routine());
            Vec::from_iter(calls.filter(wanted).map(|it| Oid(it.oid)))
        };
        let (between_rows, steady) = (
            statement.between_rows.as_ref(),
            routines(|it| !it.is_volatile),
        );
        let changes_itself = || {
            let sets = |text: &str| changes_a_setting(text) || mentions(text, &["execute"]);
            services.contains(&Service::SetVariable)
                || reaches(
                    [routines(|it| it.is_volatile), triggers].concat(),
                    catalog,
                    sets,
                )
                || reaches(steady.clone(), catalog, |text| {
                    changes_a_setting(text) || mentions(text, &SEQUENCE_FUNCTIONS)
                })
        };
        let is_changed_by = |code: &str| {
            changes_a_setting(code)
                || steady.iter().any(|it| may_call_volatile(*it, catalog))
                || named_in(code, &[], catalog).is_none_or(|mut named| {
                    named.extend(run_by(code, catalog));
                    reaches(named, catalog, changes_a_setting)
                })
        };
        let session_may_change = services.iter().any(|it| reads_session(*it, catalog))
            && (changes_itself() || between_rows.is_some_and(|it| is_changed_by(&it.code)));
        Self {
            session_may_change,
            defers_errors: between_rows.is_some_and(|it| it.defers_errors),
            shows_reading_ahead: session_may_change
                || services.iter().any(|it| shows_when_called(*it)),
        }
    }

    /// Whether any expression can be timed.
    pub(crate) fn applies(self) -> bool {
        self.session_may_change || self.defers_errors
    }

    /// Whether `expr` is timed.
    pub(crate) fn applies_to(self, expr: &Expr, catalog: &Catalog) -> bool {
        self.session_may_change && expr.contains(&|it| self.sees_changes(it, catalog))
            || self.defers_errors && !never_fails(expr)
    }

    /// Whether `operation` reads a session that may change between rows.
    pub(crate) fn sees_changes(self, operation: Operation, catalog: &Catalog) -> bool {
        self.session_may_change
            && matches!(operation, Operation::Service(it) if reads_session(it, catalog))
    }

    /// Has each correlated subquery that sees such changes run for each outer row, and never as a join.
    pub(crate) fn mark_subqueries(self, nested: &mut Nested, catalog: &Catalog) {
        let mut has_marked = self.session_may_change;
        while std::mem::take(&mut has_marked) {
            let all = nested.subqueries.iter();
            let runs_each_time =
                Vec::from_iter(all.map(|it| it.has_effects && !it.slots.is_empty()));
            let unmarked = nested.subqueries.iter_mut();
            for subquery in unmarked.filter(|it| !it.has_effects && !it.slots.is_empty()) {
                each_operation(vec![&mut subquery.relation], Vec::new(), |operation| {
                    subquery.has_effects |= self.sees_changes(operation, catalog)
                        || matches!(operation, Operation::Subquery(index) if runs_each_time[index]);
                });
                has_marked |= subquery.has_effects;
            }
        }
    }
}

/// [Inlines](binder::inline_calls) its simple SQL functions, unless the session may change between their calls.
/// A body that had become a subquery would then run only once.
pub fn inline_calls(mut statement: BoundStatement, names: &Namespace) -> BoundStatement {
    match Timing::of(&mut statement, &names.catalog).session_may_change {
        true => statement,
        false => binder::inline_calls(statement, names),
    }
}

/// What one statement calls directly.
struct Calls {
    services: Vec<Service>,
    /// The functions of the triggers that may fire before its last row.
    triggers: Vec<Oid>,
}

impl Calls {
    fn of(statement: &mut BoundStatement, catalog: &Catalog) -> Self {
        let (mut queries, mut writes) = (Vec::new(), Vec::new());
        match &mut statement.work {
            Work::Write(write) => writes.push(write),
            other => queries.extend(other.relation_mut()),
        }
        queries.extend(
            statement
                .nested
                .subqueries
                .iter_mut()
                .map(|it| &mut it.relation),
        );
        for table in &mut statement.nested.common_tables {
            match &mut table.body {
                CommonTableBody::Query(query) => queries.push(query),
                CommonTableBody::Write(write) => writes.push(write),
            }
        }
        let (mut services, mut seen, mut triggers) =
            (Vec::new(), base::HashSet::default(), Vec::new());
        let mut note = |operation| match operation {
            Operation::Service(service) if seen.insert(service) => services.push(service),
            _ => {}
        };
        for write in writes {
            for table in catalog.with_descendants(&write.table) {
                let early = table
                    .triggers
                    .iter()
                    .filter(|it| it.timing != TriggerTiming::After);
                triggers.extend(early.map(|it| it.function));
            }
            each_operation(Vec::new(), write.exprs_mut(), &mut note);
            queries.push(write.source_mut());
        }
        each_operation(queries, Vec::new(), note);
        Self { services, triggers }
    }
}

/// Visits the operations of `exprs`, and those of `relations` at any depth, but not those of subqueries.
fn each_operation(
    mut relations: Vec<&mut Relation>,
    exprs: Vec<&mut Expr>,
    mut visit: impl FnMut(Operation),
) {
    let mut visit_all = |exprs: Vec<&mut Expr>| {
        let mut unseen = Vec::from_iter(exprs.into_iter().map(|it| &*it));
        while let Some(expr) = unseen.pop() {
            if let Expr::Apply(operation, operands) = expr {
                visit(*operation);
                unseen.extend(operands);
            }
        }
    };
    visit_all(exprs);
    while let Some(relation) = relations.pop() {
        visit_all(relation.exprs_mut());
        relations.extend(relation.inputs_mut());
    }
}

/// Whether its answer may depend on a setting, the current role or the session's sequences.
fn reads_session(service: Service, catalog: &Catalog) -> bool {
    match service {
        Service::Variable | Service::ChangingVariable | Service::TimeZone => true,
        Service::User | Service::SessionUser | Service::Reference(_) | Service::Catalog(_) => true,
        Service::Routine(call) => (catalog.routine(Oid(call.oid)))
            .is_some_and(|it| it.traits.stability == Stability::Stable),
        _ => false,
    }
}

/// Whether a call has an effect, or can see one. Nobody can tell when a random value was drawn.
fn shows_when_called(service: Service) -> bool {
    use Service::{Random, RandomBytes, RandomUuid};
    service.volatility() == Volatility::Volatile
        && !matches!(service, Random | RandomBytes | RandomUuid)
}

/// Whether the text of any of these routines passes `test`, or that of anything which they may use.
fn reaches(mut unseen: Vec<Oid>, catalog: &Catalog, test: impl Fn(&str) -> bool) -> bool {
    let mut seen = BTreeSet::new();
    while let Some(oid) = unseen.pop() {
        if !seen.insert(oid) {
            continue;
        }
        let text = match (catalog.routine(oid).map(|it| &it.body), catalog.view(oid)) {
            (Some(Body::PlPgSql(text) | Body::Sql(text) | Body::Standard { text, .. }), _) => text,
            (_, Some(view)) => &view.query,
            _ => "",
        };
        match used_by(oid, &[], catalog) {
            Some(used) if !test(text) => unseen.extend(used),
            _ => return true,
        }
        unseen.extend(run_by(text, catalog));
    }
    false
}

/// The procedures that `text` may call, and the functions of the triggers on the tables that it may write.
fn run_by(text: &str, catalog: &Catalog) -> Vec<Oid> {
    let folded = text.to_ascii_lowercase();
    let words = BTreeSet::from_iter(words_of(&folded).chain(folded.split('"')));
    let is_named = |name: &str| words.contains(&*name.to_ascii_lowercase());
    let mut routines = Vec::new();
    if words.contains("call") {
        let procedures = catalog
            .routines()
            .filter(|it| it.kind == RoutineKind::Procedure);
        routines.extend(procedures.filter(|it| is_named(&it.name)).map(|it| it.oid));
    }
    if WRITING_WORDS.iter().any(|it| words.contains(it)) {
        let tables = catalog
            .tables()
            .filter(|it| !it.triggers.is_empty() && is_named(&it.name));
        routines.extend(tables.flat_map(|it| &it.triggers).map(|it| it.function));
    }
    routines
}

/// Whether any of `words` is in `text`, even in a string.
fn mentions(text: &str, words: &[&str]) -> bool {
    base::effort::progress(text.len());
    words_of(text).any(|word| words.iter().any(|it| it.eq_ignore_ascii_case(word)))
}

/// Whether `text` may itself call `set_config`, or run a `SET` or a `RESET`.
fn changes_a_setting(text: &str) -> bool {
    let folded = text.to_ascii_lowercase();
    if mentions(text, &["set_config"]) || QUOTED_SETTERS.iter().any(|it| folded.contains(it)) {
        return true;
    }
    let Some(words) = parser::words(text) else {
        return true;
    };
    let (mut previous, mut is_in_update) = ("", false);
    for word in &words {
        match &*word.name {
            // A locking clause is followed by no SET of its own.
            "update" => is_in_update = !matches!(previous, "for" | "key"),
            "set" if is_in_update => is_in_update = false,
            "set" | "reset" => return true,
            _ => {}
        }
        previous = &word.name;
    }
    false
}

#[cfg(test)]
mod tests {
    use super::changes_a_setting;

    #[test]
    fn the_set_of_an_update_is_told_from_a_set_statement() {
        for harmless in [
            "UPDATE t SET a = 1; INSERT INTO t VALUES (1) ON CONFLICT (a) DO UPDATE SET a = 2",
            "-- set the total\n total := 1",
        ] {
            assert!(!changes_a_setting(harmless), "{harmless}");
        }
        for setter in [
            "PERFORM pg_catalog.SET_CONFIG('a.b', 'c', true)",
            "UPDATE t SET a = 1; SET LOCAL a.b = 1",
            "PERFORM FROM t FOR UPDATE; SET ROLE r",
            "-- update the tenant\n SET a.b = 1",
            "EXECUTE format('SET a.b = %L', c)",
            "RESET ALL",
        ] {
            assert!(changes_a_setting(setter), "{setter}");
        }
    }
}
