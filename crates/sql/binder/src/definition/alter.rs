//! ALTER: which action suits which kind of object, and those that suit most kinds.

use std::rc::Rc;

use catalog::{Object, Oid, Persistence, Privileges, Relation, Sequence, View};
use parser::ast::definition::{Action, Alter, ColumnAction, Kind};
use types::{SqlError, SqlState};

use super::column::check_column_name;
use super::comment::view_column;
use super::constraint::constraint_place;
use super::dependency::Piece;
use super::editor::{Editor, kind_of};
use super::enumeration::named_by;
use super::index::index_mut;
use super::partition::Reach;
use super::{options, refuse};
use crate::Bound;
use crate::relation::target_column;

impl Editor<'_> {
    pub fn alter(&mut self, alter: &Alter) -> Bound<()> {
        // ALTER TABLE serves for any relation, and so does ALTER INDEX to rename one.
        let is_loose = alter.kind == Kind::Table
            || (alter.kind == Kind::Index && matches!(alter.actions[..], [Action::Rename(_)]));
        let found = match is_loose {
            true => (self.relation(&alter.name)).map(|it| (kind_of(it), it.oid())),
            false => self
                .find(alter.kind, &alter.name)
                .map(|it| (alter.kind, it)),
        };
        let Some((kind, oid)) = self.excuse(alter.if_exists, found)? else {
            return Ok(());
        };
        if let (Kind::Role, [Action::Rename(name)]) = (kind, &alter.actions[..]) {
            return self.rename_role(oid, name);
        }
        self.require_ownership(oid)?;
        self.touched.insert(match self.catalog().relation(oid) {
            Some(Relation::Index(table, _)) => table.oid,
            _ => oid,
        });
        let reach = Reach::new(alter.is_only);
        let mut actions: Vec<Action> = alter.actions.clone();
        while let Some(next) = (0..actions.len()).min_by_key(|&it| pass(&actions[it])) {
            let action = actions.remove(next);
            match (kind, &action) {
                (
                    Kind::Table,
                    Action::AddColumn {
                        column,
                        if_not_exists,
                    },
                ) => {
                    let checked = check_column_name(&self.table(oid), &column.name);
                    if self.excuse(*if_not_exists, checked)?.is_some() {
                        self.add_column_with_partitions(oid, column, reach)?;
                        let constraints = column.constraints.iter().cloned();
                        actions.splice(next..next, constraints.map(Action::AddConstraint));
                    }
                }
                _ => self.act(kind, oid, &action, reach)?,
            }
        }
        Ok(())
    }

    fn act(&mut self, kind: Kind, oid: Oid, action: &Action, reach: Reach) -> Bound<()> {
        match (kind, action) {
            (Kind::Index, _) => self.alter_index(oid, action),
            (Kind::Domain | Kind::Type, Action::Rename(name)) => self
                .relocate(oid, None, Some(name))
                .and_then(|()| self.renew_copies_of(oid)),
            (_, Action::Rename(name)) => self.relocate(oid, None, Some(name)),
            (_, Action::SetSchema(schema)) => {
                self.relocate(oid, Some(self.schema_named(schema)?), None)
            }
            (_, Action::SetOwner(role)) => self.set_owner(oid, self.role(role)?),
            (Kind::Table, Action::Attach(name, Some(bound))) => {
                self.attach_partition(oid, self.find(Kind::Table, name)?, bound, false)
            }
            (Kind::Table, Action::Detach(name)) => self.detach_partition(oid, name),
            (Kind::Table, _) => self.alter_with_partitions(oid, action, reach),
            (
                Kind::MaterializedView,
                Action::Column(_, ColumnAction::Rename(_))
                | Action::SetOptions(_)
                | Action::ResetOptions(_),
            ) => self.alter_table(oid, action),
            (Kind::Sequence, Action::Sequence(options)) => {
                self.configure_sequence(self.sequence(oid), options)
            }
            (Kind::Sequence, Action::SetPersistence(persistence)) => {
                self.set_persistence(self.sequence(oid), *persistence);
                Ok(())
            }
            (Kind::View, Action::Column(from, ColumnAction::Rename(to))) => {
                self.rename_view_column(oid, from, to)
            }
            (Kind::View, Action::Column(_, ColumnAction::SetDefault(_))) => {
                Err(SqlError::unsupported("a default on a column of a view"))
            }
            (Kind::EventTrigger, Action::SetFiring(_, it)) => self.enable_event_trigger(oid, *it),
            (Kind::Domain, _) => self.alter_domain(oid, action),
            (Kind::Type, _) if !self.user_type(oid).form.is_enum() => {
                self.alter_composite(oid, action)
            }
            (Kind::Type, Action::RenameLabel(from, to)) => self.rename_label(oid, from, to),
            (
                Kind::Type,
                Action::AddLabel {
                    label,
                    place,
                    if_not_exists,
                },
            ) => {
                let added = self.add_label(oid, label, place);
                self.excuse(*if_not_exists, added).map(drop)
            }
            _ => Err(unsuited(kind)),
        }
    }

    /// For that table alone.
    pub(super) fn alter_table(&mut self, oid: Oid, action: &Action) -> Bound<()> {
        let table = self.table(oid);
        let (piece, if_exists, behavior) = match action {
            Action::DropColumn {
                name,
                if_exists,
                behavior,
            } => (
                target_column(&table, name).map(Piece::Column),
                if_exists,
                behavior,
            ),
            Action::DropConstraint {
                name,
                if_exists,
                behavior,
            } => {
                let piece = |place: usize| Piece::Constraint(table.constraints[place].oid);
                (
                    constraint_place(&table, name).map(piece),
                    if_exists,
                    behavior,
                )
            }
            Action::Column(name, action) => {
                let at = target_column(&table, name)?;
                if let ColumnAction::SetType { .. } = action {
                    super::trigger::check_retypable(&table, at)?;
                    self.check_column_unpublished(oid, at)?;
                }
                return self.alter_column(oid, at, action);
            }
            Action::AddConstraint(constraint) => return self.add_constraint(oid, constraint),
            Action::RenameConstraint(from, to) => return self.rename_constraint(oid, from, to),
            Action::SetRuleFiring(name, it) => return self.set_rule_firing(&table, name, *it),
            Action::ValidateConstraint(name) => return self.validate_constraint(oid, name),
            Action::DeferConstraint(name, deferral) => {
                return self.defer_constraint(oid, name, *deferral);
            }
            Action::SetReplicaIdentity(it) => return self.set_replica_identity(&table, it),
            Action::SetPersistence(it) => return self.set_table_persistence(&table, *it),
            _ => {
                return self.change_table(oid, |_, it| {
                    alter_options(Kind::Table, &mut it.options, action)
                });
            }
        };
        match self.excuse(*if_exists, piece)? {
            Some(piece) => self.drop_parts(&[piece.of(oid)], *behavior),
            None => Ok(()),
        }
    }

    fn alter_index(&mut self, oid: Oid, action: &Action) -> Bound<()> {
        let Some(Relation::Index(table, _)) = self.catalog().relation(oid) else {
            unreachable!("it was found as an index")
        };
        match action {
            Action::Rename(name) => self.rename_index(table.oid, oid, name),
            Action::Attach(name, _) => self.attach_index_partition(table.oid, oid, name),
            Action::SetOwner(_) => {
                (self.notices).push("an index always has its table's owner".to_owned());
                Ok(())
            }
            _ => self.change_table(table.oid, |_, table| {
                let index = index_mut(table, oid);
                alter_options(Kind::Index, &mut index.options, action)?;
                super::placement::check_unmoved(index)
            }),
        }
    }

    /// Gives an object another schema or another name.
    pub(super) fn relocate(
        &mut self,
        oid: Oid,
        schema: Option<Oid>,
        name: Option<&str>,
    ) -> Bound<()> {
        let mut object = self.catalog().object(oid).expect("it was found");
        if schema.is_some() && schema == object.schema() {
            return Ok(());
        }
        let name = name.unwrap_or(object.name()).to_owned();
        match (&object, schema.or(object.schema())) {
            (Object::Database(_), _) => self.require_createdb("rename")?,
            (Object::UserType(_), _) if schema.is_none() => {}
            (_, within) => self.require(
                Privileges::CREATE,
                within.unwrap_or(self.catalog().database()),
            )?,
        }
        self.check_relocation(&object, schema, &name)?;
        let place = |own_schema: &mut Oid, own_name: &mut String| {
            (*own_schema, *own_name) = (schema.unwrap_or(*own_schema), name.clone());
        };
        match &mut object {
            Object::Database(it) => Rc::make_mut(it).name.clone_from(&name),
            Object::Schema(it) => Rc::make_mut(it).name.clone_from(&name),
            Object::Publication(it) => Rc::make_mut(it).name.clone_from(&name),
            Object::EventTrigger(it) => Rc::make_mut(it).name.clone_from(&name),
            Object::Extension(it) => Rc::make_mut(it).schema = schema,
            Object::Role(_) | Object::Setting(_) | Object::DefaultAcl(_) => {
                unreachable!("it has no owner")
            }
            Object::Routine(it) => {
                let it = Rc::make_mut(it);
                place(&mut it.schema, &mut it.name);
            }
            Object::View(it) => {
                let it = Rc::make_mut(it);
                place(&mut it.schema, &mut it.name);
            }
            Object::Sequence(it) => {
                let it = Rc::make_mut(it);
                place(&mut it.schema, &mut it.name);
            }
            Object::UserType(it) => {
                let it = Rc::make_mut(it);
                place(&mut it.schema, &mut it.name);
            }
            Object::Table(_) => {
                self.change_table(oid, |_, it| place(&mut it.schema, &mut it.name));
                for mut sequence in self.sequences_of(oid) {
                    sequence.schema = schema.unwrap_or(sequence.schema);
                    self.put(sequence);
                }
                return Ok(());
            }
        }
        self.put(object);
        Ok(())
    }

    fn check_relocation(&self, object: &Object, to: Option<Oid>, name: &str) -> Bound<()> {
        // A view's sources are found by their `Oid`s, but any other name in its text by spelling.
        let catalog = self.catalog();
        let is_spelled = |view: &View, oid: Oid| {
            let schema = catalog.object(oid).and_then(|it| it.schema());
            oid == object.oid()
                || (schema == Some(object.oid()) && view.query.contains(object.name()))
        };
        if let Some(view) = catalog
            .queries()
            .find(|view| view.mentions.iter().any(|it| is_spelled(view, *it)))
        {
            return Err(named_by("an object", "view", &view.name));
        }
        let Some(schema) = to.or(object.schema()) else {
            return match object {
                Object::Database(it) if it.oid == catalog.database() => {
                    Err(SqlError::unsupported("renaming the current database"))
                }
                Object::Database(_) => self.check_database_name(name),
                Object::Publication(_) => self.check_publication_name(name),
                Object::EventTrigger(_) => self.check_event_trigger_name(name),
                _ => self.check_schema_name(name),
            };
        };
        match object {
            Object::Routine(it) => return self.check_routine_name(it, schema, name),
            Object::UserType(_) | Object::Extension(_) => {
                return self.check_type_name(schema, name);
            }
            Object::Sequence(it) if to.is_some() && it.owned_by.is_some() => {
                return Err(SqlError::unsupported(
                    "moving an owned sequence into another schema",
                ));
            }
            Object::Sequence(_) => return self.check_relation_name(schema, name),
            Object::Table(table) if to.is_some() => {
                let sequences = self.sequences_of(table.oid);
                let indexes = table.all_indexes().map(|it| &it.name);
                (indexes.chain(sequences.iter().map(|it| &it.name)))
                    .try_for_each(|name| self.check_relation_name(schema, name))?;
            }
            _ => {}
        }
        self.check_relation_name(schema, name)?;
        self.check_type_name(schema, name)
    }

    fn set_table_persistence(
        &mut self,
        table: &catalog::Table,
        persistence: Persistence,
    ) -> Bound<()> {
        if table.oid.is_temporary() {
            let message = format!(
                "cannot change logged status of table \"{}\" because it is temporary",
                table.name
            );
            return refuse(SqlState::INVALID_TABLE_DEFINITION, message);
        }
        self.check_may_be_unlogged(table, persistence)?;
        self.change_table(table.oid, |_, table| table.persistence = persistence);
        for sequence in self.sequences_of(table.oid) {
            self.set_persistence(sequence, persistence);
        }
        Ok(())
    }

    fn set_persistence(&mut self, sequence: Sequence, persistence: Persistence) {
        self.put(Sequence {
            persistence,
            ..sequence
        });
    }

    fn rename_view_column(&mut self, oid: Oid, from: &str, to: &str) -> Bound<()> {
        let mut view = View::clone(self.catalog().view(oid).expect("it was found"));
        let at = view_column(&view, from)?;
        if view_column(&view, to).is_ok() {
            let message = format!(
                "column \"{to}\" of relation \"{}\" already exists",
                view.name
            );
            return refuse(SqlState::DUPLICATE_COLUMN, message);
        }
        view.columns[at].name = to.to_owned();
        self.put(view);
        Ok(())
    }
}

/// As in PostgreSQL, one statement's actions are taken kind by kind, and only then as written.
fn pass(action: &Action) -> u8 {
    use ColumnAction::{
        DropExpression, DropIdentity, DropNotNull, SetDefault, SetNotNull, SetType,
    };
    use parser::ast::definition::ConstraintKind::{PrimaryKey, Unique};
    match action {
        Action::DropColumn { .. } | Action::DropConstraint { .. } => 0,
        Action::Column(_, DropNotNull | SetDefault(None)) => 0,
        Action::Column(_, DropIdentity { .. } | DropExpression { .. }) => 0,
        Action::Column(_, SetType { .. }) => 1,
        Action::AddColumn { .. } => 2,
        Action::Column(_, SetNotNull) => 3,
        Action::AddConstraint(it) if matches!(it.kind, PrimaryKey(_) | Unique(_)) => 4,
        Action::AddConstraint(_) | Action::Column(..) => 5,
        _ => 6,
    }
}

fn alter_options(kind: Kind, kept: &mut Vec<String>, action: &Action) -> Bound<()> {
    match action {
        Action::SetOptions(given) => options::set(kind, kept, given),
        Action::ResetOptions(names) => {
            names.iter().for_each(|name| options::reset(kept, name));
            Ok(())
        }
        _ => Err(unsuited(kind)),
    }
}

fn unsuited(kind: Kind) -> SqlError {
    let message = format!(
        "this ALTER action cannot be performed on this {}",
        kind.word()
    );
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
}
