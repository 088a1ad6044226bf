//! Keeps the indexes on users' routines true through a definition. See [`crate::indexed`].
//!
//! PostgreSQL leaves such an index wrong when its function changes. Here that would strand its entries.

use base::ClusterVersion;
use catalog::{Index, IndexState, Oid, calls_a_routine};
use types::Expr;

use crate::definition::authority::may_read;
use crate::definition::editor::Editor;
use crate::definition::index::index_mut;
use crate::indexed::{Reach, Reaches};

impl Editor<'_> {
    pub fn rebuild_outdated_indexes(&mut self, is_revocation: bool) {
        let is_temporary = |oid: &Oid| {
            oid.is_temporary() || (self.catalog().object(*oid)).is_some_and(|it| it.is_temporary())
        };
        if self.touched.iter().all(is_temporary) {
            return;
        }
        let (after, touched) = (self.catalog().clone(), Vec::from_iter(self.touched.clone()));
        let (mut earlier, mut later) = (Reaches::new(self.before()), Reaches::new(&after));
        let before = self.before();
        let has_gained = |role: Oid| {
            let both = before.cluster().role(role).zip(after.cluster().role(role));
            both.is_some_and(|(old, new)| {
                (&old.member_of, old.is_superuser) != (&new.member_of, new.is_superuser)
            })
        };
        // Its routine may have failed only for want of a right.
        let may_be_mended = |index: &Index, reach: &Reach| {
            let matters = |oid: &Oid| reach.touches(*oid) || has_gained(*oid);
            index.state == IndexState::Unreadable && !is_revocation && touched.iter().any(matters)
        };
        for table in after.tables() {
            for index in table.indexes_on_routines() {
                let now = later.of(table, index);
                let Some(then) = earlier.of_earlier(index) else {
                    // A dump has its grants last, and they will build it again if it must wait for them.
                    if self.given.vintage == types::Vintage::Restored
                        && now.lacks_usage(table, &after)
                    {
                        self.outdated.insert(index.oid);
                    }
                    continue;
                };

                if now.outdates(&then, index, is_revocation)
                    || may_be_mended(index, &now) && may_read(self.given.names, table)
                {
                    // If its own expressions have gained a domain's check, a row that breaks that fails the command.
                    let is_revised = matches!(before.relation(index.oid),
                        Some(catalog::Relation::Index(_, old)) if !old.expressions().eq(index.expressions()));
                    self.outdated.extend((!is_revised).then_some(index.oid));
                    self.change_table(table.oid, |editor, table| {
                        let storage = editor.new_storage(table.schema);
                        let index = index_mut(table, index.oid);
                        (index.id, index.state) = (storage, IndexState::Ready);
                    });
                }
            }
        }
    }

    /// The time zone for a new index or generated column to record, if its expressions call a routine.
    ///
    /// PostgreSQL uses each writer's zone, and so strands entries where writers differ. The zone of the
    /// definition gives the same values wherever one zone is in use throughout.
    pub fn zone_for<'e>(&self, expressions: impl IntoIterator<Item = &'e Expr>) -> Option<String> {
        let is_recorded = self.names.cluster_version >= ClusterVersion::V9
            && expressions.into_iter().any(calls_a_routine);
        self.names.zone.name_unless_utc().filter(|_| is_recorded)
    }

    /// Gives each index that has new storage its [`personal_schemas`](Index::personal_schemas).
    pub fn record_personal_schemas(&mut self) {
        let (before, after) = (self.before(), self.catalog().clone());
        let mut reaches = Reaches::new(&after);
        for table in self
            .touched
            .clone()
            .into_iter()
            .filter_map(|it| after.table(it))
        {
            let old = before.table(table.oid).map_or(&[][..], |it| &it.indexes);
            let is_new = |index: &&Index| old.iter().all(|it| it.id != index.id);
            for index in table.indexes_on_routines().filter(is_new) {
                let schemas = Some(reaches.of(table, index).personal_schemas().clone());
                self.change_table(table.oid, |_, table| {
                    index_mut(table, index.oid).personal_schemas = schemas;
                });
            }
        }
    }
}
