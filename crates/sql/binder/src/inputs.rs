//! A statement's parameters: the client's, and then the slots that it fills itself.

use types::{Expr, SqlError, SqlState, Type};

use crate::scope::Typed;
use crate::{Bound, TimeLiterals};

/// BETWEEN and CASE repeat their subject, so nesting them multiplies an expression's size.
const MAX_EXPRESSIONS: usize = 2_000_000;
/// What binding or copying one node of a tree costs, besides the nodes within it.
pub(crate) const EFFORT_FOR_A_NODE: usize = 1024;

/// How a parameter that was not declared comes by its type.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Inference {
    /// Its first use settles it for the others.
    FirstUse,
    /// Each use is judged alone, as a quoted literal's would be, and they must agree.
    EachUse,
}

pub struct Inputs {
    declared: Vec<Option<Type>>,
    inference: Inference,
    parameters: Vec<Option<Type>>,
    slots: usize,
    expressions: usize,
    /// How many ids have been given to [shared values](types::Operation::Once).
    once_ids: u32,
    /// Whether the statement is known to call `set_config`.
    pub sets_variables: bool,
    /// Whether a `current_setting` was bound before that was known.
    pub has_steady_variables: bool,
    pub time_literals: TimeLiterals,
    /// Present if the statement is in a routine, and so has no parameters but its variables.
    pub environment: Option<std::rc::Rc<crate::Environment>>,
    /// The slots of those that it reads, by parameter.
    pub variables: Vec<usize>,
    /// See [`crate::BoundStatement::variable_uses`].
    pub variable_uses: Vec<usize>,
    /// How many `BETWEEN`s have been bound, counting each copy.
    pub betweens: usize,
    /// See [`crate::BoundStatement::input_checks`].
    pub checks: Vec<Expr>,
    /// Whether those will be made. They are not for the arguments of `EXECUTE`, nor for a definition's text.
    pub are_checks_made: bool,
    /// See [`crate::Description::interval_fields`].
    pub interval_fields: std::collections::BTreeMap<usize, (Type, types::Modifier)>,
}

impl Inputs {
    pub fn new(declared: &[Option<Type>], inference: Inference) -> Self {
        Self {
            declared: declared.to_vec(),
            inference,
            parameters: declared.to_vec(),
            slots: 0,
            expressions: 0,
            once_ids: 0,
            sets_variables: false,
            has_steady_variables: false,
            time_literals: TimeLiterals::Absolute,
            environment: None,
            variables: Vec::new(),
            variable_uses: Vec::new(),
            betweens: 0,
            checks: Vec::new(),
            are_checks_made: false,
            interval_fields: Default::default(),
        }
    }

    pub fn of_routine(environment: crate::Environment) -> Self {
        Self {
            environment: Some(environment.into()),
            ..Self::new(&[], Inference::FirstUse)
        }
    }

    /// The parameter that stands for a variable.
    pub fn parameter_for(&mut self, variable: usize, ty: Type) -> usize {
        self.variable_uses.push(variable);
        let known = self.variables.iter().position(|it| *it == variable);
        let index = known.unwrap_or_else(|| {
            self.variables.push(variable);
            self.variables.len() - 1
        });
        self.parameter(index);
        self.parameters[index] = Some(ty);
        index
    }

    /// The parameter's type, if it was declared or an earlier use has settled it.
    pub fn parameter(&mut self, index: usize) -> Option<Type> {
        if index >= self.parameters.len() {
            self.parameters.resize(index + 1, None);
        }
        match self.inference {
            Inference::FirstUse => self.parameters[index],
            Inference::EachUse => self.declared.get(index).copied().flatten(),
        }
    }

    /// Whether `value` is a parameter of no type so far, and does not stand for a quoted literal.
    pub fn is_undeclared(&self, value: &Typed) -> bool {
        self.inference == Inference::FirstUse
            && matches!((value.ty, &value.expr), (None, Expr::Parameter(_)))
    }

    pub fn infer(&mut self, index: usize, ty: Type) -> Bound<()> {
        let settled = *self.parameters[index].get_or_insert(ty);
        if settled == ty {
            return Ok(());
        }
        let message = format!("inconsistent types deduced for parameter ${}", index + 1);
        Err(SqlError::new(SqlState::AMBIGUOUS_PARAMETER, message)
            .with_detail(format!("{settled} versus {ty}")))
    }

    /// A new place among the parameters, for a value that the statement itself computes.
    pub fn slot(&mut self) -> usize {
        self.slots += 1;
        self.count() - 1
    }

    pub fn once_id(&mut self) -> u32 {
        self.once_ids += 1;
        self.once_ids
    }

    pub fn is_slot(&self, index: usize) -> bool {
        index >= self.parameters.len()
    }

    /// How many parameters there are, slots included.
    pub fn count(&self) -> usize {
        self.parameters.len() + self.slots
    }

    pub fn has_parameters(&self) -> bool {
        !self.parameters.is_empty()
    }

    pub fn count_expressions(&mut self, count: usize) -> Bound<()> {
        self.expressions += count;
        if self.expressions <= MAX_EXPRESSIONS {
            base::effort::progress(EFFORT_FOR_A_NODE * count);
            return Ok(());
        }
        let message = format!("statement has more than {MAX_EXPRESSIONS} expressions");
        Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message))
    }

    /// Those with which to bind the statement again, if it showed too late what its start depends on.
    pub fn for_another_try(&self) -> Option<Self> {
        // Slots are numbered after the parameters, and only now do we know how many those are.
        let are_slots_wrong = self.slots > 0 && self.parameters.len() > self.declared.len();
        (are_slots_wrong || (self.sets_variables && self.has_steady_variables)).then(|| {
            let mut declared = self.declared.clone();
            declared.resize(self.parameters.len(), None);
            Self {
                sets_variables: self.sets_variables,
                environment: self.environment.clone(),
                variables: self.variables.clone(),
                ..Self::new(&declared, self.inference)
            }
        })
    }

    pub fn finish(self) -> Bound<Vec<Type>> {
        let settled = |(index, ty): (usize, Option<Type>)| {
            ty.ok_or_else(|| {
                let message = format!("could not determine data type of parameter ${}", index + 1);
                SqlError::new(SqlState::INDETERMINATE_DATATYPE, message)
            })
        };
        let parameters = self.parameters.into_iter().enumerate().map(settled);
        parameters.collect()
    }
}
