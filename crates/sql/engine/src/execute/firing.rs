//! One firing of a trigger: the rows, the variables and the transition tables that its function sees.

use std::cell::RefCell;
use std::rc::Rc;

use catalog::{Catalog, Oid, Table, Trigger, TriggerEvent};
use parser::ast::plpgsql::TRIGGER_VARIABLES;
use resources::spill::SpillList;
use types::{Array, SqlError, Type, Value};

use super::Context;

/// One occasion for one trigger.
#[derive(Clone)]
pub struct Firing {
    pub table: Rc<Table>,
    pub trigger: Oid,
    pub event: TriggerEvent,
    /// The old row and the new, as records. Each is null if there is none.
    pub rows: [Value; 2],
    pub transition_tables: Option<Rc<TransitionTables>>,
}

impl Firing {
    pub fn definition(&self) -> &Trigger {
        self.table
            .trigger(self.trigger)
            .expect("it is one of its table's")
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.rows.iter().map(Value::size_bytes).sum::<usize>()
    }

    /// The value and the type of each of [`TRIGGER_VARIABLES`].
    pub fn variables(
        &self,
        catalog: &Catalog,
    ) -> Result<[(Value, Type); TRIGGER_VARIABLES.len()], SqlError> {
        let (table, trigger) = (&self.table, self.definition());
        let [old, new] = self
            .rows
            .clone()
            .map(|it| (it, Type::Composite(table.oid.of_row_type().0)));
        let (name, text) = (
            |it: &str| (it.into(), Type::Name),
            |it: &str| (it.into(), Type::Text),
        );
        let (texts, arguments) = (
            types::signature::array_of(Type::Text)?,
            Vec::from_iter(trigger.arguments.iter().map(|it| Value::from(&**it))),
        );
        let count = arguments.len();
        let from_zero = types::Dimension {
            lower: 0,
            length: count,
        };
        let arguments = (count > 0)
            .then(|| Array::new(texts, &[from_zero], arguments))
            .transpose()?;
        Ok([
            old,
            new,
            name(&trigger.name),
            text(trigger.timing.word()),
            text(trigger.level.word()),
            text(self.event.word()),
            (i64::from(table.oid.0).into(), Type::Oid),
            name(&table.name),
            name(&table.name),
            name(catalog.schema(table.schema).map_or("", |it| &it.name)),
            ((count as i64).into(), Type::Integer),
            (arguments.into(), texts),
        ])
    }
}

/// The old rows and the new of all that one statement has done to one table by one kind of event.
#[derive(Default)]
pub struct TransitionTables(pub(super) RefCell<[SpillList<Value>; 2]>);

impl TransitionTables {
    pub async fn add(&self, cx: &Context<'_>, rows: &[Value; 2]) -> Result<(), SqlError> {
        for (side, row) in rows.iter().enumerate().filter(|it| !it.1.is_null()) {
            let pushed = self.0.borrow_mut()[side].push(cx.budget(), row.clone(), row.size_bytes());
            pushed.await?;
        }
        Ok(())
    }
}
