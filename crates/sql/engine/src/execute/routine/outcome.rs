//! What a routine gets back from one of its statements.

use std::rc::Rc;

use binder::Description;

use super::Rows;
use crate::{CommandTag, ResultColumn};

pub(super) struct Outcome {
    pub description: Rc<Description>,
    pub rows: Rows,
    pub tag: CommandTag,
    /// The rest of a cursor's query.
    pub unread: Option<Box<crate::execute::Reading>>,
}

impl Outcome {
    /// The outcome of no statement at all.
    pub fn nothing() -> Self {
        let description = Description {
            parameters: Vec::new(),
            interval_fields: Default::default(),
            columns: None,
            time_literals: binder::TimeLiterals::Absolute,
            preparation: None,
            is_beside_a_migration: false,
            field_modifiers: None,
        };
        Self::described_by(&description.into())
    }

    /// The outcome of a statement which has yet to give any rows.
    pub fn described_by(description: &Rc<Description>) -> Self {
        Self {
            description: description.clone(),
            rows: Rows::default(),
            tag: CommandTag::Plain(""),
            unread: None,
        }
    }

    /// `None` if the statement returns no rows.
    pub fn columns(&self) -> Option<&[ResultColumn]> {
        self.description.columns.as_deref()
    }

    /// How many rows it has read or written, unless it does neither.
    pub fn count(&self) -> Option<u64> {
        use CommandTag::*;
        match self.tag {
            Select(count) | Insert(count) | Update(count) | Delete(count) | Merge(count) => {
                Some(count)
            }
            Copy(_) | Fetch(_) | Move(_) | Plain(_) => None,
        }
    }
}
