//! The statements that a foreign key runs on its child table, about parents that have gone.

use binder::algebra::{Join, JoinKind, Limit, Relation};
use binder::{Choice, WriteKind};
use catalog::{ReferentialAction, Router};
use types::{Assignment, Comparison, Expr, Operation, Value};

use super::{Departure, Link, Reference};

/// Gives the place in `links`, which are of one foreign key, of one that a child refers to, and
/// then that child's primary key, or the columns by which `router` locates it.
pub fn any_child(links: &[Link], router: Option<&Router>) -> Relation {
    let numbered = (links.iter().zip(0..))
        .map(|(link, place)| link.values.iter().cloned().chain([Value::Integer(place)]));
    let reference = &links[0].reference;
    let (choice, mut columns) = reference.children_of(numbered.map(Vec::from_iter).collect());
    let mut outputs = columns.split_off(reference.referring.len());
    match router {
        Some(router) => outputs.extend(router.locating.iter().copied().map(Expr::Column)),
        None => outputs.extend(reference.child.key.iter().copied().map(Expr::Column)),
    }
    Relation::Limit(Box::new(Limit {
        input: choice.rows.filter(choice.filter).project(outputs),
        offset: None,
        count: Some(Expr::Constant(Value::Integer(1))),
        ties: None,
        is_repeated: false,
    }))
}

/// Carries out the action for `departures`, which are of one foreign key, and are either all
/// deletions or all updates.
pub fn action(departures: &[Departure]) -> crate::Planned<binder::Write> {
    let (first, reference) = (&departures[0], &departures[0].link.reference);
    let old_and_new = departures.iter().map(|departure| {
        let successor = departure.successor.iter().flatten();
        departure.link.values.iter().chain(successor).cloned()
    });
    let (choice, columns) = reference.children_of(old_and_new.map(Vec::from_iter).collect());
    let kind = match (first.action(), &first.successor) {
        (ReferentialAction::Cascade, None) => WriteKind::Delete(choice),
        _ => WriteKind::Update(choice, assignments(first, &columns)),
    };
    let write = binder::Write {
        table: reference.child.clone(),
        kind,
        returning: None,
    };
    // No foreign key acts in any other role.
    let role = catalog::ReplicationRole::Origin;
    let event = crate::Firings::of(&write, role).events[0];
    if let Some(rule) = write.table.rules_on(event, role).next() {
        let feature = format!(
            "a foreign key's action on table \"{}\", against its rule \"{}\",",
            write.table.name, rule.name
        );
        return Err(types::SqlError::unsupported(feature));
    }
    Ok(write)
}

/// `parent` has the values that the parent had, then those that it has.
fn assignments(departure: &Departure, parent: &[Expr]) -> Vec<Assignment> {
    let Reference { key, child, .. } = &*departure.link.reference;
    let is_spared = |column: &usize| {
        let named = &key.set_on_delete;
        departure.successor.is_none() && !named.is_empty() && !named.contains(column)
    };
    let set = (key.columns.iter().enumerate())
        .filter(|(place, column)| !is_spared(column) && !key.columns[..*place].contains(column));
    let assignment = |(place, &position): (usize, &usize)| {
        let column = &child.columns[position];
        let value = match departure.action() {
            ReferentialAction::Cascade => {
                let from = departure.link.reference.parent.columns[key.parent_columns[place]].ty;
                binder::stored_in(column, parent[key.columns.len() + place].clone(), from)
            }
            ReferentialAction::SetDefault => column.default(),
            _ => binder::stored_in(column, Expr::Constant(Value::Null), column.ty),
        };
        binder::assignment(child, position, value)
    };
    set.map(assignment).collect()
}

impl Reference {
    /// The children that refer to the leading values of any of `parents`, and how to read each
    /// value of a child's parent.
    fn children_of(&self, parents: Vec<Vec<Value>>) -> (Choice, Vec<Expr>) {
        let constants = |row: Vec<Value>| row.into_iter().map(Expr::Constant).collect();
        let mut parents: Vec<Vec<Expr>> = parents.into_iter().map(constants).collect();
        let children = Relation::Scan(self.child.clone());
        let (rows, columns) = if parents.len() == 1 {
            (children, parents.remove(0))
        } else {
            let columns = (children.width()..).take(parents[0].len());
            let join = Join {
                kind: JoinKind::Inner,
                left: children,
                right: Relation::Values(parents),
                condition: None,
                bindings: Vec::new(),
            };
            let columns = columns.map(Expr::Column).collect();
            (Relation::Join(Box::new(join)), columns)
        };
        let equal = |(own, its): (&Expr, &Expr)| {
            let operands = vec![own.clone(), its.clone()];
            Expr::Apply(Operation::Compare(Comparison::Equal), operands)
        };
        let equalities = self.referring.iter().zip(&columns).map(equal);
        let filter = Some(Expr::Apply(Operation::And, equalities.collect()));
        (Choice { rows, filter }, columns)
    }
}
