//! Notes the privileges that a statement needs, as it is bound. Nothing here refuses anything.

use std::rc::Rc;

use catalog::{Extent, Need, Needs, Oid, Privileges, Use, View};

use crate::ResultColumn;
use crate::query::Views;
use crate::relation::Named;
use crate::scope::Scope;

impl Scope<'_> {
    /// Notes a need of the text that is being bound. That of a view is its owner's to meet.
    pub fn need(&mut self, privilege: Privileges, object: Oid, extent: Extent) {
        self.need_use(Use::Object(object, privilege, extent));
    }

    /// Notes a call of `routine`. Even through a view, it is the current role that must be allowed it.
    pub fn need_to_execute(&mut self, routine: Oid) {
        let what = Use::Object(routine, Privileges::EXECUTE, Extent::Whole);
        self.needs.uses.insert(Need { via: None, what });
    }

    fn need_use(&mut self, what: Use) {
        let via = match &self.views {
            Views::Expanding(view) => Some(view.oid),
            Views::Outside | Views::Defining(_) | Views::Running(_) => None,
        };
        self.needs.uses.insert(Need { via, what });
    }

    /// Notes that `found` was looked up by name. A definition's sources were, when it was made.
    pub fn need_to_find(&mut self, found: &Named) {
        let relation = found.oid().and_then(|oid| self.resolver.relation(oid));
        if let Some(schema) = relation.map(|it| it.schema())
            && self.views.referents().is_none()
        {
            self.need(Privileges::USAGE, schema, Extent::Whole);
        }
    }

    /// Notes that FROM reads `found`, and whether FOR UPDATE or its kin covers it.
    pub fn need_rows(&mut self, found: &Named, is_locked: bool) {
        let oid = match found {
            Named::Table(table) if table.is_unpopulated() => {
                self.need_use(Use::Unpopulated(table.oid));
                table.oid
            }
            Named::Table(table) => table.oid,
            Named::View(view) => view.oid,
            Named::Sequence(it) => return self.need(Privileges::SELECT, it.oid, Extent::Whole),
            Named::System(relation) => {
                let reserved = relation
                    .reserved_for()
                    .map(|role| Use::Reserved(relation.name(), role));
                return reserved.into_iter().for_each(|it| self.need_use(it));
            }
        };
        self.need(Privileges::SELECT, oid, Extent::AnyColumn);
        if is_locked {
            self.need(Privileges::UPDATE, oid, Extent::AnyColumn);
        }
    }

    /// Notes that an expression reads `column`.
    pub fn need_column(&mut self, column: &ResultColumn) {
        if let Some((relation, number)) = column.origin.filter(|it| it.0 >= Oid::FIRST_FREE) {
            self.need(Privileges::SELECT, relation, Extent::Column(number));
        }
    }

    /// Notes that the statement is bound through this definition of a view.
    pub fn need_view(&mut self, view: &Rc<View>) {
        if self.needs.views.iter().all(|it| it.oid != view.oid) {
            self.needs.views.push(view.clone());
        }
    }

    /// All that it has noted, and all that the resolver has found.
    pub fn take_needs(&mut self) -> Needs {
        if let Some(owner) = self.looked_up_by {
            let is_met = |it: &Need| matches!(it.what, Use::Object(schema, Privileges::USAGE, _) if self.resolver.is_open_to(schema, owner));
            let unmet = self.needs.uses.iter().filter(|it| !is_met(it));
            self.needs.uses = unmet.copied().collect();
        }
        Needs {
            resolved: self.resolver.record(),
            labels: self.resolver.label_use(),
            ..std::mem::take(&mut self.needs)
        }
    }

    /// Notes a write to these columns of `relation`. If that is a view, the write reaches each
    /// relation beneath it with the privileges of the owner of the view above.
    pub fn need_to_write(
        &mut self,
        privilege: Privileges,
        mut relation: Oid,
        mut extents: Vec<Extent>,
    ) {
        let mut via = None;
        loop {
            let uses = extents
                .iter()
                .map(|it| Use::Object(relation, privilege, *it));
            self.needs.uses.extend(uses.map(|what| Need { via, what }));
            let view = self.resolver.view(relation);
            let Some((view, base)) = view.and_then(|it| Some((it, it.base?))) else {
                return;
            };
            for extent in &mut extents {
                if let Extent::Column(number) = *extent {
                    let column = view.columns[number as usize - 1].base_column;
                    *extent = column.map_or(Extent::Whole, Extent::Column);
                }
            }
            (via, relation) = (Some(view.oid), base);
        }
    }
}
