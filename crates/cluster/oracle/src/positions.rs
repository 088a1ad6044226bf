//! The highest position that has been reported of each shard's log.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::ControlFlow;

use base::{GroupId, codec};
use multiraft::Position;
use storage::{Batch, DiskError, Space, View};

use crate::format::SHARD_PREFIX;

#[derive(Default)]
pub struct Positions {
    highest: BTreeMap<GroupId, Position>,
    unsaved: BTreeSet<GroupId>,
}

impl Positions {
    pub fn load(store: &dyn View) -> Result<Self, DiskError> {
        let mut saved = Vec::new();
        let (start, end) = (&[SHARD_PREFIX], Some(&[SHARD_PREFIX + 1][..]));
        store.scan(
            GroupId::ORACLE,
            Space::State,
            start,
            end,
            &mut |key, value| {
                saved.push(codec::decode(&key[1..]).and_then(|it| Ok((it, codec::decode(value)?))));
                ControlFlow::Continue(())
            },
        )?;
        Ok(Self {
            highest: saved.into_iter().collect::<Result<_, _>>()?,
            unsaved: BTreeSet::new(),
        })
    }

    pub fn all(&self) -> BTreeMap<GroupId, Position> {
        self.highest.clone()
    }

    pub fn is_news(&self, shard: GroupId, position: Position) -> bool {
        self.highest.get(&shard) < Some(&position)
    }

    pub fn raise(&mut self, shard: GroupId, position: Position) {
        if self.is_news(shard, position) {
            self.highest.insert(shard, position);
            self.unsaved.insert(shard);
        }
    }

    pub fn save(&mut self, batch: &mut Batch) {
        for shard in mem::take(&mut self.unsaved) {
            let (key, value) = (codec::encode(&shard), codec::encode(&self.highest[&shard]));
            batch.put(
                GroupId::ORACLE,
                Space::State,
                &[&[SHARD_PREFIX], &key],
                &[&value],
            );
        }
    }
}
