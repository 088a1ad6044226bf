//! Gives an enum's labels other names than those with which they were stored or written.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Label, Value};

/// The name that the label of this rank is to have, at one position of a row or a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelName {
    pub position: usize,
    pub rank: i64,
    pub name: Arc<str>,
}

impl LabelName {
    /// `value` as `names` spell it at `position`. `None` if it is spelled so already, or is no label.
    pub fn respelled(names: &[Self], position: usize, value: &Value) -> Option<Value> {
        let Value::Label(held) = value else {
            return None;
        };
        base::effort::progress(names.len());
        let own = (names.iter()).find(|it| (it.position, it.rank) == (position, held.number))?;
        let (number, name) = (own.rank, own.name.clone());
        (name != held.name).then_some(Value::Label(Label { number, name }))
    }

    /// The same, in place.
    pub fn respell(names: &[Self], position: usize, value: &mut Value) {
        if let Some(respelled) = Self::respelled(names, position, value) {
            *value = respelled;
        }
    }
}
