//! Judges a transaction that has changed the catalog again, once no other change can commit first.
//!
//! What a transaction takes from itself must not fail what it did earlier: it may fill a table, and
//! then give that table away. So only what others have committed since can count against it.

use std::collections::BTreeSet;
use std::mem;
use std::rc::Rc;

use binder::definition::{Alteration, Claim};
use catalog::{Actor, Catalog, Extent, Object, Oid, Role, Terms};
use failure::Failure;
use imbl::OrdMap;

use super::check_permits;
use crate::Draft;
use crate::draft::overlay;

/// The authority for one definition, and for the writes since the definition before it.
#[derive(Clone)]
pub struct Warrant {
    actor: Actor,
    connected_to: Oid,
    /// The session's roles and their groups, as they were committed then. A definition locks the
    /// objects whose owners and privileges it goes by, but not these.
    roles: Rc<[Rc<Role>]>,
    /// Nor need it lock the database and the schemas that those objects are in, as they were then.
    places: Rc<[Object]>,
    permits: Rc<[Rc<Terms>]>,
    /// The transaction's own changes at that moment.
    objects: OrdMap<Oid, Option<Object>>,
}

impl Warrant {
    pub(super) fn check(&self, latest: &Rc<Catalog>, outcome: &Rc<Catalog>) -> Result<(), Failure> {
        // The first catalog is at hand, and it costs time to make the second.
        check_permits(&self.permits, outcome)
            .or_else(|_| check_permits(&self.permits, &overlay(latest, &self.objects)))?;
        Actor::new(self.actor.login).check_in(self.connected_to, latest)?;
        let is_demoted = |then: &Rc<Role>| {
            (latest.cluster().role(then.oid)).is_none_or(|now| now.has_lost_from(then))
        };
        let rights = latest.rights(self.actor.current);
        let owns = |place: &Object| place.owner().is_some_and(|it| rights.acts_as(it));
        let held = |place: &Object| rights.held_on(place, Extent::Whole).0;
        let is_lost = |then: &Object| {
            (latest.object(then.oid()))
                .is_some_and(|now| (owns(then) && !owns(&now)) || !held(&now).contains(held(then)))
        };
        // Which of its rights the definition needed is not recorded, so a retry must find out.
        match self.roles.iter().any(is_demoted) || self.places.iter().any(is_lost) {
            true => Err(Failure::demoted_author()),
            false => Ok(()),
        }
    }
}

impl Draft {
    /// Notes that `actor` is changing the catalog `seen`, which is `committed` with its own changes.
    pub(crate) fn note_definition(
        &mut self,
        actor: Actor,
        connected_to: Oid,
        committed: &Catalog,
        seen: &Catalog,
        alteration: &Alteration,
    ) {
        self.premises.connected_to = Some(connected_to);
        self.note_write();
        let permits = mem::take(&mut self.premises.permits);
        // Nothing can be taken from the superuser `ledgerline`.
        if (actor == Actor::default() && permits.is_empty())
            || base::planted!("forget-what-came-before-a-definition")
        {
            return;
        }
        let roles = [actor.login, actor.session, actor.current].into_iter();
        let roles = roles.flat_map(|it| seen.memberships(it));
        let schemas = alteration.claims.keys().filter_map(|claim| match claim {
            Claim::Object(oid) => seen.object(*oid)?.schema(),
            Claim::Name(..) | Claim::Gates(_) => None,
        });
        let places = BTreeSet::from_iter(schemas.chain([seen.database()]));
        let own = self.own_mut();
        own.gain.note_warrant();
        let objects = own.objects.clone();
        self.premises.warrants.push_back(Warrant {
            actor,
            connected_to,
            places: (places.into_iter().filter_map(|it| committed.object(it))).collect(),
            roles: (roles.filter_map(|it| committed.cluster().role(it).cloned())).collect(),
            permits: permits.into_iter().collect(),
            objects,
        });
    }
}
