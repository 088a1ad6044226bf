//! Looks foreign keys up again, for checks and actions that were planned before a definition.
//!
//! A trigger may rewrite, detach or drop the other end of a foreign key before its statement ends, and a
//! transaction may do so before its deferred checks. As in PostgreSQL, the constraint then counts as it now is.

use std::rc::Rc;

use base::HashMap;
use catalog::{Catalog, Oid};
use planner::{Departure, Link, Reference};
use types::{Expr, SqlError, Value};

use crate::execute::Context;

/// The foreign keys of one catalog that stand for those of earlier ones.
pub(super) struct PresentKeys<'a> {
    catalog: &'a Rc<Catalog>,
    /// By the earlier constraint and its partitions' copies.
    found: HashMap<(Oid, &'a [Oid]), Vec<Rc<Reference>>>,
}

impl<'a> PresentKeys<'a> {
    pub fn new(catalog: &'a Rc<Catalog>) -> Self {
        let found = HashMap::default();
        Self { catalog, found }
    }

    /// Leaves out the links whose foreign keys have been dropped, and adds those of each partition that has
    /// since been detached from a child.
    pub fn links(
        &mut self,
        links: impl IntoIterator<Item = &'a Link>,
    ) -> Result<Vec<Link>, SqlError> {
        let (catalog, mut present) = (self.catalog, Vec::new());
        for link in links {
            let then = &link.reference;
            let found = self.found.entry((then.oid, &then.copies));
            for now in found.or_insert_with(|| look_up(then, catalog)) {
                present.push(now.link(converted(&link.values, [then, now], catalog)?, link.end));
            }
        }
        Ok(present)
    }

    /// The departures that stand for `alike`, in one group for each foreign key.
    fn departures(&mut self, alike: &'a [Departure]) -> Result<Vec<Vec<Departure>>, SqlError> {
        let mut groups = std::collections::BTreeMap::<Oid, Vec<Departure>>::new();
        for departure in alike {
            for link in self.links([&departure.link])? {
                let references = [&departure.link.reference, &link.reference];
                let successor = (departure.successor.as_ref())
                    .map(|it| converted(it, references, self.catalog))
                    .transpose()?;
                groups
                    .entry(link.reference.oid)
                    .or_default()
                    .push(Departure {
                        link,
                        successor,
                        place: departure.place,
                    });
            }
        }
        Ok(groups.into_values().collect())
    }
}

fn look_up(then: &Reference, catalog: &Rc<Catalog>) -> Vec<Rc<Reference>> {
    let copies = then.copies.iter().filter_map(|it| catalog.constraint(*it));
    let detached = copies.filter(|(child, it)| !child.inherits(it.oid));
    let all = catalog.constraint(then.oid).into_iter().chain(detached);
    (all.filter_map(|(child, it)| Reference::new(child, it, catalog).map(Rc::new))).collect()
}

/// `values`, which suit the parent's key as `then` has it, with the types and the labels that it has `now`.
fn converted(
    values: &[Value],
    [then, now]: [&Rc<Reference>; 2],
    catalog: &Catalog,
) -> Result<Vec<Value>, SqlError> {
    let convert = |(place, value): (usize, &Value)| {
        let [from, to] = [then, now].map(|it| it.parent.columns[it.key.parent_columns[place]].ty);
        match from == to || from.is_integer() && to.is_integer() {
            true => Ok(catalog.relabel(value, to).unwrap_or_else(|| value.clone())),
            false => Expr::Constant(value.clone())
                .cast(from, to)
                .evaluate(&[] as &[Value], &[]),
        }
    };
    values.iter().enumerate().map(convert).collect()
}

impl Context<'_> {
    /// Whether one of the statement's routines has run a definition, so that its plan's foreign keys may be out of date.
    pub(super) fn is_redefined(&self) -> bool {
        self.run.redefined.borrow().is_some()
    }

    /// The catalog by which the statement's foreign keys are kept.
    pub(super) fn present_catalog(&self) -> Rc<Catalog> {
        (self
            .run
            .redefined
            .borrow()
            .as_ref()
            .unwrap_or(&self.run.catalog))
        .clone()
    }

    pub(super) fn present_links(&self, links: Vec<Link>) -> Result<Vec<Link>, SqlError> {
        match &*self.run.redefined.borrow() {
            Some(catalog) => PresentKeys::new(catalog).links(&links),
            None => Ok(links),
        }
    }

    /// The departures that stand for `alike` in the present catalog, in one group for each foreign key.
    pub(super) fn present_departures(
        &self,
        alike: &[Departure],
    ) -> Result<Vec<Vec<Departure>>, SqlError> {
        PresentKeys::new(&self.present_catalog()).departures(alike)
    }
}
