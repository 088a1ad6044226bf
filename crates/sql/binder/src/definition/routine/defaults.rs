//! A stored expression holds a copy of the default of each argument that its calls leave out. When a
//! routine is replaced, those copies are made anew.

use catalog::{Routine, Source};
use types::signature::Pattern;
use types::{Expr, Operation, SqlState, Value};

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
        self.revise_expressions(|it| {
            if outcome.is_ok() {
                outcome = renew(it, routine, &mut scope);
            }
        });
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
    for (place, parameter) in routine.inputs().enumerate() {
        // After its arguments, a polymorphic call has a record of their types.
        let ty = match (
            parameter.ty.pattern(),
            operands.get(routine.inputs().count()),
        ) {
            _ if !matches!(operands[place], Expr::Apply(Operation::Omitted, _)) => continue,
            (Pattern::Exactly(ty), _) => ty,
            (_, Some(Expr::Constant(Value::Record(settled)))) => settled.fields()[place].ty,
            _ => unreachable!("a polymorphic call says which types it has settled on"),
        };
        operands[place] = scope.omitted_argument(parameter, ty)?;
    }
    Ok(())
}
