//! DROP, of whole objects and of their parts, along with whatever depends on them.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Form, Object, Relation, Source, Table};
use parser::ast::QualifiedName;
use parser::ast::definition::{Behavior, Drop, Kind};
use types::identifier::quote;
use types::{SqlError, SqlState};

use super::column::forget;
use super::dependency::{Dependency, Part, Piece, Tie, dependencies};
use super::editor::{Editor, kind_of};
use crate::Bound;

/// An error lists no more than this many of the things that are in the way.
pub const MAX_LISTED: usize = 100;

impl Editor<'_> {
    pub fn drop(&mut self, drop: &Drop) -> Bound<()> {
        if drop.is_concurrent && (drop.names.len() > 1 || drop.behavior == Behavior::Cascade) {
            let feature = "DROP INDEX CONCURRENTLY with CASCADE or with several indexes";
            return Err(SqlError::unsupported(feature));
        }
        if drop.kind == Kind::Role {
            self.require_createrole("permission denied to drop role")?;
            return drop.names.iter().try_for_each(|name| {
                let found = self.find(Kind::Role, name);
                let found = self.excuse(drop.if_exists, found)?;
                found.map_or(Ok(()), |role| self.drop_role(role))
            });
        }
        let mut targets = Vec::new();
        for name in &drop.names {
            let target = self.target(drop.kind, name);
            targets.extend(self.excuse(drop.if_exists, target)?);
        }
        match (drop.kind, &targets[..]) {
            (_, []) => Ok(()),
            (Kind::Database, [database]) => self.drop_database(database.object),
            _ => self.drop_parts(&targets, drop.behavior),
        }
    }

    fn target(&self, kind: Kind, name: &QualifiedName) -> Bound<Part> {
        let oid = self.find(kind, name).map_err(|mut error| {
            if error.state == SqlState::UNDEFINED_TABLE {
                error.message = format!("{} \"{}\" does not exist", kind.word(), name.name);
                if kind == Kind::Index {
                    error.state = SqlState::UNDEFINED_OBJECT;
                }
            }
            error
        })?;
        // A schema's owner may drop whatever is in it.
        let schema = self.catalog().relation(oid).map(Relation::schema);
        let schema = schema.or_else(|| self.object(oid).schema());
        if schema.is_none_or(|it| self.require_ownership(it).is_err()) {
            self.require_ownership(oid)?;
        }
        Ok(match self.catalog().relation(oid) {
            Some(Relation::Index(table, _)) => Piece::Index(oid).of(table.oid),
            _ => Part::whole(oid),
        })
    }

    pub fn drop_parts(&mut self, targets: &[Part], behavior: Behavior) -> Bound<()> {
        self.cascades |= behavior != Behavior::Restrict;
        let catalog = self.catalog();
        let mut dependents = BTreeMap::<Part, Vec<Dependency>>::new();
        for dependency in catalog.objects().flat_map(|it| dependencies(catalog, it)) {
            dependents
                .entry(dependency.on)
                .or_default()
                .push(dependency);
        }
        let mut doomed = BTreeSet::new();
        let mut blockers = doom(targets, &dependents, &mut doomed);
        let mut all = dependents.values().flatten();
        if let Some(it) = all.find(|it| {
            it.tie == Tie::Belongs && targets.contains(&it.of) && !doomed.contains(&it.on)
        }) {
            let (own, owner) = (self.describe(it.of), self.describe(it.on));
            let message = format!("cannot drop {own} because {owner} requires it");
            let hint = format!("You can drop {owner} instead.");
            return Err(
                SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message).with_hint(hint),
            );
        }
        if behavior == Behavior::Restrict && !blockers.is_empty() {
            return Err(self.in_the_way(targets, &blockers));
        }
        let mut cascaded = Vec::new();
        while !blockers.is_empty() {
            let next = BTreeSet::from_iter(blockers.iter().map(|it| it.of));
            cascaded.extend(next.iter().copied());
            blockers = doom(&Vec::from_iter(next), &dependents, &mut doomed);
        }
        cascaded.retain(|it| it.piece == Piece::Whole || !doomed.contains(&Part::whole(it.object)));
        match cascaded[..] {
            [] => {}
            [only] => self
                .notices
                .push(format!("drop cascades to {}", self.describe(only))),
            _ => self
                .notices
                .push(format!("drop cascades to {} other objects", cascaded.len())),
        }
        doomed
            .into_iter()
            .try_for_each(|part| self.remove_part(part))
    }

    /// A whole sorts before its pieces, and so has gone by the time that they come.
    pub(super) fn remove_part(&mut self, Part { object, piece }: Part) -> Bound<()> {
        if piece == Piece::Whole {
            self.remove(object);
        } else if self.catalog().table_or_facade(object).is_some() {
            self.change_table_or_facade(object, |table| remove_piece(table, piece));
        } else if let Piece::Membership(oid) = piece {
            self.leave_publication(object, oid);
        } else if self.catalog().user_type(object).is_some() {
            let mut named = self.user_type(object);
            match (&mut named.form, piece) {
                (Form::Composite(attributes), Piece::Column(at)) => forget(&mut attributes[at]),
                (Form::Domain(domain), Piece::Constraint(oid)) => {
                    domain.constraints.retain(|it| it.oid != oid)
                }
                _ => unreachable!("a type has no other pieces"),
            }
            self.put(named);
            self.renew_copies_of(object)?;
        }
        Ok(())
    }

    fn in_the_way(&self, targets: &[Part], blockers: &[&Dependency]) -> SqlError {
        let message = match targets {
            [only] => format!(
                "cannot drop {} because other objects depend on it",
                self.describe(*only)
            ),
            _ => "cannot drop desired object(s) because other objects depend on them".to_owned(),
        };
        let mut listed = BTreeSet::new();
        let distinct = blockers.iter().filter(|it| listed.insert(it.of));
        let lines = distinct.take(MAX_LISTED).map(|it| {
            let whole = Part::whole(it.on.object);
            let on = if targets.contains(&whole) {
                whole
            } else {
                it.on
            };
            format!("{} depends on {}", self.describe(it.of), self.describe(on))
        });
        SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_detail(Vec::from_iter(lines).join("\n"))
            .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
    }

    /// As PostgreSQL's messages do, such as `constraint c on table t`.
    fn describe(&self, Part { object, piece }: Part) -> String {
        let catalog = self.catalog();
        let relation = |oid| {
            let it: Relation<'_> = catalog.relation(oid)?;
            Some(format!("{} {}", kind_of(it).word(), quote(it.name())))
        };
        let column = |at: usize| {
            let name = &catalog.table(object)?.columns[at].name;
            Some(format!("column {name} of {}", relation(object)?))
        };
        let described = || match (piece, catalog.object(object)?) {
            (Piece::Whole, Object::Schema(it)) => Some(format!("schema {}", it.name)),
            (Piece::Whole, Object::Extension(it)) => Some(format!("extension {}", it.name)),
            (Piece::Column(at), Object::UserType(it)) => Some(format!(
                "column {} of composite type {}",
                it.attributes()?[at].name,
                quote(&it.name)
            )),
            (_, Object::UserType(it)) => Some(format!("type {}", quote(&it.name))),

            (Piece::Whole, Object::Routine(it)) => Some(format!(
                "function {}",
                pg_catalog::Mirror::new(self.names.clone()).routine_name(&it)
            )),
            (Piece::Trigger(oid), _) => Some(format!(
                "trigger {} on {}",
                catalog.trigger(oid)?.1.name,
                relation(object)?
            )),
            (Piece::RewriteRule(oid), _) => Some(format!(
                "rule {} on {}",
                catalog.rewrite_rule(oid)?.1.name,
                relation(object)?
            )),
            (Piece::Whole, Object::EventTrigger(it)) => Some(format!("event trigger {}", it.name)),
            (Piece::Whole, Object::Publication(it)) => Some(format!("publication {}", it.name)),
            (Piece::Membership(oid), it) => {
                let (_, entry) = catalog.published_tables().find(|it| it.1.oid == oid)?;
                Some(format!(
                    "publication of {} in publication {}",
                    relation(entry.table)?,
                    it.name()
                ))
            }
            (Piece::Whole, _) => relation(object),
            (Piece::Index(oid), _) => relation(oid),
            (Piece::Column(at), _) => column(at),
            (Piece::Default(at), _) => Some(format!("default value for {}", column(at)?)),
            (Piece::Constraint(oid), _) => {
                let name = &catalog.constraint(oid)?.1.name;
                Some(format!("constraint {name} on {}", relation(object)?))
            }
        };
        described().unwrap_or_else(|| format!("object {object}"))
    }
}

/// Adds `parts` to `doomed`, with all that follows them, and lists what is then left in the way.
fn doom<'a>(
    parts: &[Part],
    dependents: &'a BTreeMap<Part, Vec<Dependency>>,
    doomed: &mut BTreeSet<Part>,
) -> Vec<&'a Dependency> {
    let (mut ahead, mut blockers) = (parts.to_vec(), Vec::new());
    while let Some(part) = ahead.pop() {
        if !doomed.insert(part) {
            continue;
        }
        for dependency in dependents.get(&part).into_iter().flatten() {
            match dependency.tie {
                Tie::Blocks => blockers.push(dependency),
                Tie::Follows | Tie::Belongs => ahead.push(dependency.of),
            }
        }
    }
    blockers.retain(|it| !doomed.contains(&it.of));
    blockers
}

fn remove_piece(table: &mut Table, piece: Piece) {
    match piece {
        Piece::Whole => unreachable!("a whole is removed from the catalog"),
        Piece::Membership(_) => unreachable!("only a publication has those"),
        Piece::Column(at) => forget(&mut table.columns[at]),
        Piece::Default(at) => table.columns[at].source = Source::Null,
        Piece::RewriteRule(oid) => table.rewrite_rules.retain(|it| it.oid != oid),
        Piece::Trigger(oid) => table.triggers.retain(|it| it.oid != oid),
        Piece::Constraint(oid) => table.constraints.retain(|it| it.oid != oid),
        Piece::Index(oid) => {
            table.indexes.retain(|it| it.oid != oid);
            table.primary_index.take_if(|it| it.oid == oid);
        }
    }
}
