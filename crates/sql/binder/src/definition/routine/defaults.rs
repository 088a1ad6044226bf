//! A stored expression holds a copy of the default of each argument that its calls leave out. When a
//! routine is replaced, those copies are made anew.

use catalog::{Routine, Source};
use types::signature::Pattern;
use types::{Expr, Operation, SqlState};

use crate::Bound;
use crate::definition::editor::Editor;
use crate::definition::refuse;
use crate::inputs::{Inference, Inputs};
use crate::scope::{Clause, Scope};

impl Editor<'_> {
    pub(super) fn renew_omitted_arguments(&mut self, routine: &Routine) -> Bound<()> {
        let old = self.before().routine(routine.oid);
        if old.is_none_or(|old| old.parameters == routine.parameters) {
            return Ok(());
        }
        let mut inputs = Inputs::new(&[], Inference::FirstUse);
        let (mut scope, mut outcome) = (Scope::new(&self.names, &mut inputs), Ok(()));
        scope.enter(Clause::Stored("DEFAULT expressions"));
        scope.marks_omissions = true;
        let mut may_be_stale = false;
        self.revise_expressions(|it| {
            may_be_stale |= old.is_some_and(|old| passes_an_old_default(it, old, routine));
            if outcome.is_ok() {
                outcome = renew(it, routine, &mut scope);
            }
        });
        if may_be_stale {
            let message = format!(
                "a stored call of \"{}\" passes an argument's old default, and keeps that value",
                routine.name
            );
            let hint = "If it left that argument out, and is older than cluster version 7, create it again.";
            (self.warnings).push(types::SqlError::new(SqlState::WARNING, message).with_hint(hint));
        }
        outcome.and_then(|()| self.check_still_immutable())
    }

    fn check_still_immutable(&self) -> Bound<()> {
        let catalog = self.catalog();
        for table in self.touched.iter().filter_map(|it| catalog.table(*it)) {
            let generated = table.columns.iter().filter_map(|it| match &it.source {
                Source::Generated(value) => Some(value),
                _ => None,
            });
            let mut computed =
                generated.chain(table.indexes.iter().flat_map(|it| it.expressions()));
            if !computed.all(|it| catalog.is_immutable(it)) {
                let message = format!(
                    "an index or a generated column of \"{}\" needs this default to be immutable",
                    table.name
                );
                return refuse(SqlState::INVALID_OBJECT_DEFINITION, message);
            }
        }
        Ok(())
    }
}

/// A call that was stored below cluster version 7 does not say whether it gave that value or left it out.
fn passes_an_old_default(expr: &Expr, old: &Routine, new: &Routine) -> bool {
    let Expr::Apply(operation, operands) = expr else {
        return false;
    };
    let mut changed = (old.inputs().zip(new.inputs()).zip(operands))
        .filter(|((was, is), _)| was.default != is.default);
    (operation.routine().is_some_and(|it| it.oid == old.oid.0)
        && changed.any(|((was, _), given)| was.default.iter().any(|it| it.0.unmarked() == *given)))
        || operands
            .iter()
            .any(|it| passes_an_old_default(it, old, new))
}

fn renew(expr: &mut Expr, routine: &Routine, scope: &mut Scope<'_>) -> Bound<()> {
    let Expr::Apply(operation, operands) = expr else {
        return Ok(());
    };
    operands
        .iter_mut()
        .try_for_each(|it| renew(it, routine, scope))?;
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
