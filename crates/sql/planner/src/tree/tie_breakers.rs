//! Chooses the sort keys that tell a tree's rows apart, for [`ties`](super::ties).
//!
//! A table's primary key always does. But the keys must not cost a query its index. Given one on
//! `(account, at, kind)`, `WHERE account = $1 ORDER BY at DESC LIMIT 1` reads a single entry. It still
//! does with `at DESC, kind DESC, id DESC`, which is how that index goes on, and not with `at DESC, id`.

use std::rc::Rc;

use types::{Direction, Expr};

use super::{Member, Ordered, Region, Scan, Shaped, Tree};
use crate::Planner;
use crate::expr::{Id, Ids, columns_of, comparison, equal_sides, reads_only, renumber, substitute};

impl Planner {
    /// Keys that leave no ties among the rows of `tree`, when they follow the order `stated`. The
    /// `conditions` will be applied to those rows. The tree is changed so as to give the keys' columns.
    ///
    /// Rows that come in a fixed order anyway, as those of VALUES do, need none: sorts are stable.
    pub(super) fn tie_breakers(
        &self,
        tree: &mut Rc<Tree>,
        stated: &[Ordered],
        conditions: &[Expr],
    ) -> Vec<Ordered> {
        base::effort::progress(size_of::<Tree>());
        match Rc::make_mut(tree) {
            Tree::Scan(scan) => self.keys_of_scan(scan, stated, conditions),
            Tree::Compute { input, added } => {
                let definition = |id| Some(&added.iter().find(|(it, _)| *it == id)?.1);
                let below = |it: &Ordered| Some(it.with(substitute(&it.by, definition)?));
                self.tie_breakers(
                    input,
                    &Vec::from_iter(stated.iter().map_while(below)),
                    conditions,
                )
            }
            Tree::ProjectSet(set) => self.tie_breakers(&mut set.input, stated, conditions),
            Tree::Region(region) => self.keys_of_region(region, stated, conditions),
            Tree::FullJoin { sides, .. } => {
                let each = sides.iter_mut().map(|it| self.keys_of_side(it, &[], &[]));
                each.flatten().collect()
            }
            Tree::Grouping(grouping) => ascending((grouping.first..).take(grouping.keys.len())),
            Tree::Distinct { input, .. } if matches!(**input, Tree::Sort { .. }) => {
                self.tie_breakers(input, &[], conditions)
            }
            Tree::Distinct { on, .. } => ascending(on.iter().copied()),
            Tree::Tally { sides, .. } => ascending(sides[0].columns.iter().copied()),
            Tree::Sort { input, order } => {
                let mut order = order.clone();
                self.extend_order(&mut order, input, conditions);
                order
            }
            Tree::Window(window) => {
                let mut order = window.input_order();
                self.extend_order(&mut order, &mut window.input, &[]);
                order
            }
            Tree::Limit(limit) => self.tie_breakers(&mut limit.input, &[], &[]),
            // These give one side after another, so it is enough that each side's order is fixed.
            Tree::Append { sides, first } => {
                sides
                    .iter_mut()
                    .for_each(|it| self.sort_side(it, *first, stated, conditions));
                Vec::new()
            }
            Tree::Recursive { sides, .. } => {
                sides
                    .iter_mut()
                    .for_each(|it| self.fix_order(&mut it.tree, &[]));
                Vec::new()
            }
            Tree::System { .. }
            | Tree::Values { .. }
            | Tree::Common { .. }
            | Tree::Working { .. }
            | Tree::Lock(_) => Vec::new(),
        }
    }

    /// Sorts one side of a union, whose own columns are numbered from `first`, in the order that is
    /// `stated` for the union. The side's indexes can then serve both.
    fn sort_side(&self, side: &mut Shaped, first: Id, stated: &[Ordered], conditions: &[Expr]) {
        let is_its = |id| (first..first + side.columns.len()).contains(&id);
        let own = |it: &Expr| {
            reads_only(it, &is_its).then(|| renumber(it, |id| side.columns[id - first]))
        };
        let order = Vec::from_iter(stated.iter().map_while(|it| {
            Some(it.with(own(&it.by).filter(|by| matches!(by, Expr::Column(_)))?))
        }));
        let conditions = Vec::from_iter(conditions.iter().filter_map(own));
        match &*side.tree {
            _ if order.is_empty() => self.fix_order(&mut side.tree, &conditions),
            Tree::Sort { order: given, .. } if given.starts_with(&order) => {}
            _ => self.sort_without_ties(&mut side.tree, order, &conditions),
        }
    }

    /// Those of each member, starting with the one that is `stated`. A member that has at most one
    /// partner for the members before it needs none, so the join may still follow one member's order.
    fn keys_of_region(
        &self,
        region: &mut Region,
        stated: &[Ordered],
        conditions: &[Expr],
    ) -> Vec<Ordered> {
        let conditions = [conditions, &region.conditions].concat();
        let leading = columns_of(stated.first().map(|it| &it.by));
        let mut members =
            Vec::from_iter(region.members.iter_mut().filter(|it| it.kind.gives_pairs()));
        members.sort_by_key(|it| !it.shaped.columns.iter().any(|id| leading.contains(id)));
        let (mut keys, mut settled) = (Vec::new(), Ids::new());
        while !members.is_empty() {
            let follows =
                (members.iter()).position(|it| has_one_partner(it, &conditions, &settled));
            let member = members.remove(follows.unwrap_or(0));
            if follows.is_none() {
                // A condition fixes none of its columns by a member that comes later.
                let is_known = |id| settled.contains(&id) || member.shaped.columns.contains(&id);
                let mut conditions = [&conditions[..], &member.on].concat();
                conditions.retain(|it| reads_only(it, &is_known));
                keys.extend(self.keys_of_side(&mut member.shaped, stated, &conditions));
            }
            settled.extend(&member.shaped.columns);
        }
        keys
    }

    /// Those of one side of a join, which then shows their columns to the join.
    fn keys_of_side(
        &self,
        side: &mut Shaped,
        stated: &[Ordered],
        conditions: &[Expr],
    ) -> Vec<Ordered> {
        let is_its = |it: &&Ordered| reads_only(&it.by, &|id| side.columns.contains(&id));
        let stated = &stated[..stated.iter().take_while(is_its).count()];
        let keys = self.tie_breakers(&mut side.tree, stated, conditions);
        let shown = Ids::from_iter(side.columns.iter().copied());
        (side.columns).extend(&columns_of(keys.iter().map(|it| &it.by)) - &shown);
        keys
    }

    /// The rest of the index that suits the scan best, and then the table's key.
    fn keys_of_scan(&self, scan: &Scan, stated: &[Ordered], conditions: &[Expr]) -> Vec<Ordered> {
        let named = |it: &Expr| renumber(&it.unmarked(), |position| scan.first + position);
        let indexes =
            (scan.table.indexes.iter()).filter(|it| it.is_readable() && !it.is_inverted());
        let indexed = indexes.map(|index| index.keys.iter().map(|it| named(&it.value)).collect());
        let primary = Vec::from_iter(scan.key().into_iter().map(Expr::Column));
        let fits = (indexed.chain([primary]))
            .filter_map(|keys: Vec<Expr>| Fit::of(&keys, stated, conditions));
        let best = fits.max_by_key(|it| (it.fixed, it.has_range, std::cmp::Reverse(it.rest.len())));
        // A key of one partition may repeat in another.
        let router = self.catalog().router(&scan.table);
        let locating = router
            .iter()
            .flat_map(|it| &it.locating)
            .map(|it| scan.first + it);
        let columns = best
            .into_iter()
            .flat_map(|it| it.rest)
            .chain(scan.key())
            .chain(locating);
        let direction = stated
            .last()
            .map_or(Direction::Ascending, |it| it.direction);
        Vec::from_iter(columns.map(|id| Ordered::as_stored(Expr::Column(id), direction)))
    }
}

/// How well an index that gives the stated order narrows a scan.
struct Fit {
    /// How many of its first keys the conditions hold to one value.
    fixed: usize,
    /// Whether a condition bounds the key after those.
    has_range: bool,
    /// Its columns after those of the stated order.
    rest: Vec<Id>,
}

impl Fit {
    /// `None` if an index with these `keys` does not give the order `stated`.
    fn of(keys: &[Expr], stated: &[Ordered], conditions: &[Expr]) -> Option<Self> {
        let is_fixed = |key: &Expr| {
            base::effort::progress(size_of_val(conditions));
            let mut sides = conditions.iter().filter_map(equal_sides);
            sides.any(|sides| sides.contains(&key))
        };
        let fixed = keys.iter().take_while(|it| is_fixed(it)).count();
        let mut free = keys.iter().filter(|it| !is_fixed(it));
        let mut wanted = stated.iter().map(|it| &it.by).filter(|it| !is_fixed(it));
        wanted.all(|by| free.next() == Some(by)).then_some(())?;
        let column = |key: &Expr| match key {
            Expr::Column(id) => Some(*id),
            _ => None,
        };
        let mut compared = conditions.iter().filter_map(comparison);
        Some(Self {
            fixed,
            has_range: compared.any(|(subject, ..)| keys.get(fixed) == Some(subject)),
            rest: free.map_while(column).collect(),
        })
    }
}

/// Whether the member is a table whose whole key is said to equal values of the `settled` columns.
fn has_one_partner(member: &Member, conditions: &[Expr], settled: &Ids) -> bool {
    let is_given = |id: &Id| {
        base::effort::progress(size_of_val(conditions));
        let gives = |key: &Expr, value| {
            *key == Expr::Column(*id) && reads_only(value, &|it| settled.contains(&it))
        };
        let mut sides = conditions.iter().chain(&member.on).filter_map(equal_sides);
        sides.any(|[a, b]| gives(a, b) || gives(b, a))
    };
    let scan = member.shaped.tree.only_scan();
    scan.is_some_and(|it| it.table.partitioning.is_none() && it.key().iter().all(is_given))
}

fn ascending(columns: impl Iterator<Item = Id>) -> Vec<Ordered> {
    Vec::from_iter(columns.map(|id| Ordered::as_stored(Expr::Column(id), Direction::Ascending)))
}
