//! Which of a region's conditions can be applied once which of its members have been joined.
//!
//! Columns that are said to be equal form a class, so that `a.x = b.x AND b.x = c.x` also joins `a`
//! to `c`, and a value that is given for one of them reaches them all.

use base::HashMap;
use types::{Comparison, Expr, Operation};

use crate::JoinKind;
use crate::expr::{
    Id, all_of, columns_of, compare, conjuncts, disjuncts, equal_sides, fixed_column, reads_only,
    rejects_nulls,
};
use crate::tree::Member;

/// An OR that is larger than this is not looked into.
const MAX_FACTORED_SIZE: usize = 1024;

pub struct Graph {
    pub members: Vec<Member>,
    /// For each member, those that must be there before it.
    requires: Vec<Vec<usize>>,
    /// Each with the members that it reads.
    conditions: Vec<(Expr, Vec<usize>)>,
    /// Each has one column of each of several members.
    classes: Vec<Vec<Id>>,
    owners: HashMap<Id, usize>,
}

/// The conditions that come into play as one member is joined.
#[derive(Default)]
pub struct Conditions {
    /// Those that its rows must meet by themselves.
    pub own: Vec<Expr>,
    /// Those that say which of them go with which of the rows so far.
    pub linking: Vec<Expr>,
    /// Those that must wait until an outer join has been made.
    pub after: Vec<Expr>,
}

impl Graph {
    pub fn new(mut members: Vec<Member>, conditions: Vec<Expr>) -> Self {
        let numbered = members.iter().enumerate();
        let owned = numbered.flat_map(|(at, it)| it.shaped.columns.iter().map(move |&id| (id, at)));
        let owners: HashMap<_, _> = owned.collect();
        let mut conditions = Vec::from_iter(
            conditions
                .into_iter()
                .flat_map(|it| with_implied(spelled_out(it), &owners)),
        );
        // A left join whose unmatched rows would all be dropped is an inner one.
        for (place, member) in members.iter_mut().enumerate().rev() {
            let is_its = |id| owners.get(&id) == Some(&place);
            if member.kind == JoinKind::Left
                && conditions.iter().any(|it| rejects_nulls(it, &is_its))
                && member.on.iter().all(Expr::is_pure)
            {
                member.kind = JoinKind::Inner;
                conditions.append(&mut member.on);
            }
        }
        let mut graph = Self {
            members,
            requires: Vec::new(),
            conditions: Vec::new(),
            classes: Vec::new(),
            owners,
        };
        for class in graph.classes_among(&mut conditions) {
            graph.add_class(class, &mut conditions);
        }
        let with_members = |it: Expr| (it.clone(), graph.members_of([&it]));
        graph.conditions = conditions.into_iter().map(with_members).collect();
        let required =
            |it: &Member| graph.members_of(it.bindings.iter().map(|it| &it.1).chain(&it.on));
        graph.requires = graph.members.iter().map(required).collect();
        graph
    }

    /// Takes out the conditions that equate two columns of inner members.
    fn classes_among(&self, conditions: &mut Vec<Expr>) -> Vec<Vec<Id>> {
        let is_inner = |id| self.members[self.owners[&id]].kind == JoinKind::Inner;
        let mut classes: Vec<Vec<Id>> = Vec::new();
        conditions.retain(|condition| {
            let Some([&Expr::Column(a), &Expr::Column(b)]) = equal_sides(condition) else {
                return true;
            };
            if a == b || !is_inner(a) || !is_inner(b) {
                return true;
            }
            let touched = classes.extract_if(.., |it| it.contains(&a) || it.contains(&b));
            let mut class: Vec<_> = touched.flatten().chain([a, b]).collect();
            class.sort_unstable();
            class.dedup();
            classes.push(class);
            false
        });
        classes
    }

    fn add_class(&mut self, class: Vec<Id>, conditions: &mut Vec<Expr>) {
        let equal = |id, other: Expr| compare(Expr::Column(id), Comparison::Equal, other);
        let fixed = (conditions.iter().filter_map(fixed_column)).find(|(id, _)| class.contains(id));
        if let Some((fixed, value)) = fixed.map(|(id, value)| (id, value.clone())) {
            let others = class.into_iter().filter(|&id| id != fixed);
            return conditions.extend(others.map(|id| equal(id, value.clone())));
        }
        let mut kept: Vec<Id> = Vec::new();
        for id in class {
            match kept.iter().find(|it| self.owners[it] == self.owners[&id]) {
                Some(&sibling) => conditions.push(equal(id, Expr::Column(sibling))),
                None => kept.push(id),
            }
        }
        self.classes.push(kept);
    }

    pub fn owner(&self, column: Id) -> usize {
        self.owners[&column]
    }

    pub fn members_of<'a>(&self, exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<usize> {
        let mut members: Vec<_> = columns_of(exprs).iter().map(|id| self.owners[id]).collect();
        members.sort_unstable();
        members.dedup();
        members
    }

    /// The columns that any join reads.
    pub fn linking_columns(&self) -> impl Iterator<Item = Id> {
        let is_own = |members: &[usize]| matches!(members, &[it] if self.members[it].kind == JoinKind::Inner);
        let shared = (self.conditions.iter())
            .filter(move |(_, it)| !is_own(it))
            .map(|(it, _)| it);
        let bindings = self
            .members
            .iter()
            .flat_map(|it| &it.bindings)
            .map(|(_, it)| it);
        let on = (self.members.iter().enumerate())
            .flat_map(|(at, it)| it.on.iter().filter(move |it| !self.is_own(at, it)));
        let columns = columns_of(shared.chain(bindings).chain(on));
        columns.into_iter().chain(self.classes.concat())
    }

    fn is_own(&self, member: usize, condition: &Expr) -> bool {
        condition.is_pure() && self.members_of([condition]).iter().all(|&it| it == member)
    }

    /// How much work it is to find one member's conditions, where a small graph's is 1.
    pub fn weight(&self) -> usize {
        1 + (self.members.len() + self.conditions.len() + self.classes.len()) / 32
    }

    pub fn may_start(&self, member: usize) -> bool {
        self.members[member].kind == JoinKind::Inner
            && self.members[member].bindings.is_empty()
            && self.requires[member].is_empty()
    }

    /// Has each of `members` joined after the one before it.
    pub fn keep_in_order(&mut self, members: &[usize]) {
        for pair in members.windows(2) {
            self.requires[pair[1]].extend([pair[0]]);
        }
    }

    pub fn may_follow(&self, joined: &[usize], member: usize) -> bool {
        let is_there = |it: &usize| *it == member || joined.contains(it);
        !joined.contains(&member) && self.requires[member].iter().all(is_there)
    }

    /// Whether joining all the other members to these can only add rows.
    pub fn loses_no_rows_after(&self, joined: &[usize]) -> bool {
        let is_left = |it: usize| self.members[it].kind == JoinKind::Left;
        (0..self.members.len()).all(|it| joined.contains(&it) || is_left(it))
            && (self.conditions.iter().flat_map(|(_, it)| it)).all(|it| joined.contains(it))
    }

    pub fn conditions(&self, joined: &[usize], member: usize) -> Conditions {
        let mut found = Conditions::default();
        for (condition, members) in &self.conditions {
            let is_due = (members.contains(&member) || joined.is_empty())
                && members
                    .iter()
                    .all(|it| *it == member || joined.contains(it));
            let list = match self.members[member].kind {
                _ if !is_due => continue,
                JoinKind::Inner if members.len() <= 1 => &mut found.own,
                JoinKind::Inner => &mut found.linking,
                _ => &mut found.after,
            };
            list.push(condition.clone());
        }
        for condition in &self.members[member].on {
            match self.is_own(member, condition) {
                true => found.own.push(condition.clone()),
                false => found.linking.push(condition.clone()),
            }
        }
        for class in &self.classes {
            let of = |member: &usize| class.iter().find(|id| self.owners[id] == *member);
            if let Some(&own) = of(&member)
                && let Some(&other) = joined.iter().find_map(of)
            {
                (found.linking).push(compare(
                    Expr::Column(own),
                    Comparison::Equal,
                    Expr::Column(other),
                ));
            }
        }
        found
    }
}

/// An OR that reads several members can be applied only late. This adds what follows from it and can be
/// applied sooner: what all its arms say, and for each member what some arm must say of that alone.
fn with_implied(condition: Expr, owners: &HashMap<Id, usize>) -> Vec<Expr> {
    let members =
        std::collections::BTreeSet::from_iter(columns_of([&condition]).iter().map(|id| owners[id]));
    let is_safe = |it: &&Expr| super::index::only_compares(it) && it.is_pure();
    let arms = Vec::from_iter(
        disjuncts(&condition)
            .into_iter()
            .map(|it| Vec::from_iter(conjuncts(it).into_iter().filter(is_safe))),
    );
    if arms.len() < 2 || members.len() < 2 || condition.node_count() > MAX_FACTORED_SIZE {
        return vec![condition];
    }
    let is_shared = |part: &Expr| arms.iter().all(|arm| arm.contains(&part));
    let mut implied = Vec::from_iter(arms[0].iter().copied().filter(|it| is_shared(it)).cloned());
    for member in members {
        let is_its = |it: &&Expr| {
            !is_shared(it) && it.reads_columns() && reads_only(it, &|id| owners[&id] == member)
        };
        let each = arms
            .iter()
            .map(|arm| all_of(arm.iter().copied().filter(is_its).cloned().collect()));
        implied.extend(
            each.collect::<Option<_>>()
                .map(|it| Expr::Apply(Operation::Or, it)),
        );
    }
    implied.push(condition);
    implied
}

/// Says `a IN (b, c)`, of columns, as an OR. Each of its arms may have an index.
fn spelled_out(condition: Expr) -> Expr {
    match &condition {
        Expr::Apply(Operation::In, all)
            if all.len() > 2 && all.iter().all(|it| matches!(it, Expr::Column(_))) =>
        {
            let equal = |it: &Expr| compare(all[0].clone(), Comparison::Equal, it.clone());
            Expr::Apply(Operation::Or, all[1..].iter().map(equal).collect())
        }
        _ => condition,
    }
}
