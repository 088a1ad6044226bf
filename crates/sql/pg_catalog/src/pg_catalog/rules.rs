//! Rules: those that users have made, and the one in which PostgreSQL holds each view's query.

use catalog::{Firing, Object, Oid, RewriteRule, Table, TriggerEvent};
use types::identifier::quote;

use super::classes::rule_oid;
use crate::Mirror;
use crate::deparse::Layout;
use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_rewrite 2618, Catalog |mirror| for it in rewrites(mirror) =>
        oid oid = it.oid,
        rulename name = it.name,
        ev_class oid = it.class,
        ev_type char = it.event,
        ev_enabled char = it.firing.letter(),
        is_instead bool = true,
        ev_qual text = it.condition.as_deref().unwrap_or("<>"),
        ev_action text = it.action,
    },
    relation! {
        pg_rules 12023, Catalog |mirror| for (table, it) in mirror.rewrite_rules() =>
        schemaname name = mirror.schema_name(table.schema),
        tablename name = &table.name,
        rulename name = &it.name,
        definition text = mirror.rule_definition(it.oid, Layout::Exact),
    },
];

struct Rewrite<'a> {
    oid: Oid,
    name: &'a str,
    class: Oid,
    event: char,
    firing: Firing,
    condition: Option<String>,
    action: &'a str,
}

fn rewrites(mirror: &Mirror) -> impl Iterator<Item = Rewrite<'_>> {
    let queries = mirror.catalog().queries().map(|view| Rewrite {
        oid: rule_oid(view),
        name: "_RETURN",
        class: view.oid,
        event: '1',
        firing: Firing::Origin,
        condition: None,
        action: &view.query,
    });
    queries.chain(mirror.rewrite_rules().map(|(table, it)| {
        Rewrite {
            oid: it.oid,
            name: &it.name,
            class: table.oid,
            event: match it.event {
                TriggerEvent::Update => '2',
                TriggerEvent::Insert => '3',
                _ => '4',
            },
            firing: it.firing,
            condition: it
                .condition
                .as_ref()
                .map(|it| mirror.condition_on_rows(table, it, Layout::Exact)),
            action: "NOTHING",
        }
    }))
}

impl Mirror {
    pub(crate) fn rewrite_rules(&self) -> impl Iterator<Item = (&Table, &RewriteRule)> {
        let tables = self.catalog().objects().filter_map(Object::table_or_facade);
        tables.flat_map(|table| table.rewrite_rules.iter().map(|it| (&**table, it)))
    }

    pub(crate) fn rule_definition(&self, oid: Oid, layout: Layout) -> Option<String> {
        let relation = |oid| {
            self.class(oid).map(|it| match layout {
                Layout::Exact => self.qualified(it.schema(), it.name()),
                Layout::Pretty => self.class_name(it),
            })
        };
        let Some((table, rule)) = self.catalog().rewrite_rule(oid) else {
            let view = self
                .catalog()
                .query_of(self.catalog().object_behind(oid)?)
                .filter(|it| rule_oid(it) == oid)?;
            let (view, query) = (relation(view.oid)?, self.view_definition(view.oid)?);
            return Some(format!(
                "CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {view} DO INSTEAD {query}"
            ));
        };
        let condition = rule
            .condition
            .as_ref()
            .map(|it| format!("\n   WHERE {}", self.condition_on_rows(table, it, layout)));
        Some(format!(
            "CREATE RULE {} AS\n    ON {} TO {}{} DO INSTEAD NOTHING;",
            quote(&rule.name),
            rule.event.word(),
            relation(table.oid)?,
            condition.unwrap_or_default()
        ))
    }
}
