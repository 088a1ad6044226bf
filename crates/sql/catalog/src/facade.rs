//! A view's *facade*: a table with its OID and its columns, which holds its triggers and its rules.
//!
//! It has no key and no rows, and is no object by itself. Through it, whatever defines, shows or fires
//! the triggers of a table serves for those of a view. Its columns store no copy of their domains: a write
//! [settles](Catalog::settle_domains) those as it is bound.

use std::rc::Rc;

use base::TableId;

use crate::{Catalog, Column, Object, Oid, Table, TriggerEvent, TriggerTiming, View};

impl View {
    /// Its facade as that now ought to be. It is bare if the view has needed none.
    pub fn to_facade(&self) -> Table {
        let mut table = Table::new(
            self.oid,
            self.schema,
            &self.name,
            self.owner,
            TableId(self.oid.0.into()),
        );
        let columns = self.columns.iter().zip(1..);
        table.columns = columns
            .map(|(it, number)| Column {
                number,
                modifier: it.modifier,
                collation: it.collation.clone(),
                ..Column::new(&it.name, it.ty)
            })
            .collect();
        if let Some(old) = &self.facade {
            (table.triggers, table.rewrite_rules) =
                (old.triggers.clone(), old.rewrite_rules.clone());
        }
        table
    }

    pub fn set_facade(&mut self, table: Table) {
        let is_bare = table.triggers.is_empty() && table.rewrite_rules.is_empty();
        self.facade = (!is_bare).then(|| table.into());
    }
}

impl Table {
    /// Every table that has been defined in full has a key, if only a hidden one.
    pub fn is_facade(&self) -> bool {
        self.key.is_empty()
    }

    /// Whether it has such a trigger, even one that does not fire.
    pub fn has_trigger_instead_of(&self, event: TriggerEvent) -> bool {
        (self.triggers.iter())
            .any(|it| it.timing == TriggerTiming::InsteadOf && it.events.contains(&event))
    }
}

impl Object {
    pub fn table_or_facade(&self) -> Option<&Rc<Table>> {
        match self {
            Self::Table(table) => Some(table),
            Self::View(view) => view.facade.as_ref(),
            _ => None,
        }
    }
}

impl Catalog {
    pub fn table_or_facade(&self, oid: Oid) -> Option<&Rc<Table>> {
        self.table(oid).or_else(|| self.view(oid)?.facade.as_ref())
    }
}
