//! A stored expression holds a copy of the default of each argument that its calls leave out. When a
//! routine is replaced, those [copies](crate::definition::copies) are made anew.

use catalog::{Routine, Source};
use types::{Expr, SqlState};

use crate::Bound;
use crate::definition::editor::Editor;
use crate::definition::refuse;

impl Editor<'_> {
    pub(super) fn renew_omitted_arguments(&mut self, routine: &Routine) -> Bound<()> {
        let old = self.before().routine(routine.oid);
        if old.is_none_or(|old| old.parameters == routine.parameters) {
            return Ok(());
        }
        let mut may_be_stale = false;
        for mut object in self.catalog().objects().cloned() {
            let is_stale =
                |it: &mut Expr| old.is_some_and(|old| passes_an_old_default(it, old, routine));
            may_be_stale |= object.expressions_mut().into_iter().any(is_stale);
        }
        if may_be_stale {
            let message = format!(
                "a stored call of \"{}\" passes an argument's old default, and keeps that value",
                routine.name
            );
            let hint = "If it left that argument out, and was stored by an earlier release, create it again.";
            (self.warnings).push(types::SqlError::new(SqlState::WARNING, message).with_hint(hint));
        }
        self.renew_copies_of(routine.oid)?;
        self.check_still_immutable()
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

/// A call does not say whether it gave that value or left it out, if it was stored below cluster version 7,
/// or by release 0.5.0 in the condition of a trigger or a rule.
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
