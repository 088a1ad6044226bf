//! The one upkeep of the copies that stored expressions hold of other objects.
//!
//! | an expression that | holds a copy of |
//! |---|---|
//! | names a label, or converts text to an enum | that label's name, or the enum's list of labels |
//! | makes a value of a domain or a composite type | the checks of the domains in that, as guards |
//! | leaves an argument out of a call | that parameter's default |
//!
//! Shards need those, since they have no catalog. [`Editor::renew_copies_of`] refreshes them in every kind of
//! object. A definition calls it for what it has changed, and a session's temporary objects for what others have.

use std::rc::Rc;
use std::sync::Arc;

use base::HashMap;
use catalog::{Form, Guards, IndexState, Object, Oid, Routine, Table, UserType};
use types::signature::Pattern;
use types::{Array, Expr, Operation, SqlState, Value};

use super::editor::Editor;
use super::refuse;
use crate::Bound;
use crate::inputs::{Inference, Inputs};
use crate::scope::{Clause, Scope};
use crate::type_name::labels_of;

impl Editor<'_> {
    /// Brings every stored copy of any part of the object `oid` up to date.
    pub fn renew_copies_of(&mut self, oid: Oid) -> Bound<()> {
        match self.catalog().object(oid) {
            Some(Object::UserType(it)) if it.form == Form::Enum => self.renew_labels(&it),
            Some(Object::Routine(routine)) => self.renew_arguments(&routine),
            // A table or a view is the type of its rows.
            Some(Object::UserType(_) | Object::Table(_) | Object::View(_)) => {
                self.renew_guards(oid)
            }
            _ => Ok(()),
        }
    }

    fn renew_labels(&mut self, enumeration: &UserType) -> Bound<()> {
        let labels = Arc::new(labels_of(enumeration)?);
        let by_rank = HashMap::from_iter(
            labels
                .elements()
                .iter()
                .filter_map(|it| Some((rank_of(it)?, it))),
        );
        self.revise_expressions(|it| {
            relist(it, &labels);
            relabel(it, &by_rank);
            Ok(())
        })
    }

    fn renew_guards(&mut self, domain: Oid) -> Bound<()> {
        let catalog = self.names.catalog.clone();
        self.revise_expressions(|it| reguard(&catalog, domain, it, &mut 0))
    }

    fn renew_arguments(&mut self, routine: &Routine) -> Bound<()> {
        let (names, mut inputs) = (self.names.clone(), Inputs::new(&[], Inference::FirstUse));
        let mut scope = Scope::new(&names, &mut inputs);
        scope.enter(Clause::Stored("DEFAULT expressions"));
        self.revise_expressions(|it| redefault(it, routine, &mut scope))?;
        // A guard does not mark the arguments that its check left out, so it is copied from its domain again.
        for old in names.catalog.user_types() {
            if self.catalog().user_type(old.oid) != Some(old) {
                self.renew_guards(old.oid)?;
            }
        }
        Ok(())
    }

    /// Edits every stored expression. An index whose own are changed is built again.
    pub fn revise_expressions(
        &mut self,
        mut revise: impl FnMut(&mut Expr) -> Bound<()>,
    ) -> Bound<()> {
        let catalog = self.names.catalog.clone();
        // Tables come last, since each column of a domain takes that domain's default as it then is.
        let objects = (catalog.objects()).filter(|it| !self.spares_permanent || it.is_temporary());
        let (tables, others): (Vec<_>, Vec<_>) =
            objects.partition(|it| matches!(it, Object::Table(_)));
        for old in others.into_iter().chain(tables) {
            let mut new = old.clone();
            new.expressions_mut()
                .into_iter()
                .try_for_each(&mut revise)?;
            match (old, new) {
                (Object::Table(old), Object::Table(new)) => self.put_revised_table(old, new),
                (old, new) if *old != new => self.put(new),
                _ => {}
            }
        }
        Ok(())
    }

    fn put_revised_table(&mut self, old: &Table, mut new: Rc<Table>) {
        self.catalog().settle_domains(&mut new);
        if *new == *old {
            return;
        }
        let mut new = Rc::unwrap_or_clone(new);
        for (index, was) in new.indexes.iter_mut().zip(&old.indexes) {
            // A domain's checks change no entry, and as in PostgreSQL they apply only to new ones.
            let keeps_entries =
                was.state == IndexState::Ready && index.without_guards() == was.without_guards();
            if index != was && !keeps_entries {
                (index.id, index.state) = (self.new_storage(old.schema), IndexState::Ready);
            }
        }
        self.put(new);
    }
}

fn rank_of(value: &Value) -> Option<i64> {
    match value {
        Value::Label(label) => Some(label.number),
        _ => None,
    }
}

/// Gives each label in `expr` that is among `labels` the name that it has there. No two enums share a rank.
fn relabel(expr: &mut Expr, labels: &HashMap<i64, &Value>) {
    let present = |value: &Value| Some((*labels.get(&rank_of(value)?)?).clone());
    match expr {
        Expr::Constant(Value::Array(array))
            if array.elements().iter().any(|it| present(it).is_some()) =>
        {
            let renamed = array.map(array.ty(), |it| {
                Ok(present(it).unwrap_or_else(|| it.clone()))
            });
            *array = renamed.expect("its shape is the same").into();
        }
        Expr::Constant(value) if let Some(label) = present(value) => *value = label,
        Expr::Apply(_, operands) => operands.iter_mut().for_each(|it| relabel(it, labels)),
        _ => {}
    }
}

/// Brings an enum's list of labels up to date in each call to which the binder gave it.
fn relist(expr: &mut Expr, labels: &Arc<Array>) {
    let Expr::Apply(operation, operands) = expr else {
        return;
    };
    let list = match *operation {
        Operation::Function(function, _) if function.needs_labels() => operands.last_mut(),
        Operation::Function(function, _) if function.name() == "enum_in" => operands.get_mut(1),
        _ => None,
    };
    if let Some(Expr::Constant(Value::Array(list))) = list
        && list.ty() == labels.ty()
    {
        *list = labels.clone();
    }
    operands.iter_mut().for_each(|it| relist(it, labels));
}

/// Copies the checks of `domain` anew into each guard that has them.
///
/// Each cast gets a copy of the checks, which may be full of such casts. So this stops as soon as
/// `copied_bytes` are more than could be stored.
fn reguard(
    catalog: &catalog::Catalog,
    domain: Oid,
    expr: &mut Expr,
    copied_bytes: &mut usize,
) -> Bound<()> {
    let is_marked = expr.is_marked_as_of_its_domain();
    match expr {
        Expr::Apply(Operation::Guarded(ty, modifier), operands)
            if catalog.types_within(*ty, Some(*modifier)).contains(&domain) =>
        {
            operands.truncate(1 + usize::from(is_marked));
            reguard(catalog, domain, &mut operands[0], copied_bytes)?;
            operands.extend(match modifier.as_domain() {
                Some(_) if is_marked => {
                    catalog.some_guards(Guards::Validated, (*ty, Some(*modifier)))
                }
                Some(_) => catalog.guards(*ty, Some(*modifier)),
                None => catalog.field_guards(*ty),
            });
            *copied_bytes += operands[1..].iter().map(least_stored_bytes).sum::<usize>();
            if *copied_bytes <= types::row::MAX_BYTES {
                return Ok(());
            }
            let message =
                "a definition would be too large, with a domain's checks at each cast to it";
            refuse(SqlState::PROGRAM_LIMIT_EXCEEDED, message.to_owned())
        }
        Expr::Apply(_, operands) => operands
            .iter_mut()
            .try_for_each(|it| reguard(catalog, domain, it, copied_bytes)),
        _ => Ok(()),
    }
}

/// Less than `expr` takes in a stored definition.
fn least_stored_bytes(expr: &Expr) -> usize {
    match expr {
        Expr::Apply(_, operands) => {
            let own = r#"{"Apply":{"operation":"","operand_count":0}}"#.len();
            own + operands.iter().map(least_stored_bytes).sum::<usize>()
        }
        _ => r#"{"Column":0}"#.len(),
    }
}

/// Copies the defaults of `routine` anew into each call that leaves an argument out.
fn redefault(expr: &mut Expr, routine: &Routine, scope: &mut Scope<'_>) -> Bound<()> {
    let Expr::Apply(operation, operands) = expr else {
        return Ok(());
    };
    operands
        .iter_mut()
        .try_for_each(|it| redefault(it, routine, scope))?;
    if operation.routine().is_none_or(|it| it.oid != routine.oid.0) {
        return Ok(());
    }
    // After its arguments, a polymorphic call has their types.
    let constants = operands.iter().skip(routine.inputs().count());
    let constants = Vec::from_iter(constants.filter_map(|it| match it {
        Expr::Constant(value) => Some(value.clone()),
        _ => None,
    }));
    let settled = crate::read_templates(&constants).next();
    for (place, parameter) in routine.inputs().enumerate() {
        let ty = match (parameter.ty.pattern(), &settled) {
            _ if !matches!(operands[place], Expr::Apply(Operation::Omitted, _)) => continue,
            (Pattern::Exactly(ty), _) => (ty, None),
            (_, Some(settled)) => (settled[place].1.ty, settled[place].1.modifier),
            _ => unreachable!("a polymorphic call says which types it has settled on"),
        };
        operands[place] = scope.omitted_argument(parameter, ty)?;
    }
    Ok(())
}
