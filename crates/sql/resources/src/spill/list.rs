//! A list that only grows, and keeps all but its last items on disk.

use std::rc::Rc;
use std::sync::Arc;

use base::host::Pool;
use futures_util::FutureExt;
use futures_util::future::Shared;
use serde::Serialize;
use serde::de::DeserializeOwned;
use types::SqlError;

use super::Resources;
use super::run::{Block, RunFile};
use super::sorter::Job;
use crate::{Budget, Charge, Share};

pub trait Item: Clone + Serialize + DeserializeOwned + Send + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + Send + 'static> Item for T {}

/// It can be read any number of times, and is cheap to clone, as for a savepoint.
#[derive(Clone)]
pub struct SpillList<T> {
    spilled: imbl::Vector<Spilled>,
    /// The items that come after those.
    held: imbl::Vector<Rc<(T, Charge)>>,
    held_bytes: usize,
}

/// Some items that are on disk, or on their way there.
#[derive(Clone)]
struct Spilled {
    file: Arc<RunFile>,
    block: Shared<Job<Block>>,
    /// The memory that the items take once they are read.
    held_bytes: usize,
}

impl<T> Default for SpillList<T> {
    fn default() -> Self {
        Self {
            spilled: imbl::Vector::new(),
            held: imbl::Vector::new(),
            held_bytes: 0,
        }
    }
}

impl<T: Item> SpillList<T> {
    /// Adds an item that takes `bytes`, at once. The future borrows nothing, and waits for the disk.
    pub fn push(
        &mut self,
        budget: Budget<'_>,
        item: T,
        bytes: usize,
    ) -> impl Future<Output = Result<(), SqlError>> + use<T> {
        let mut charge = budget.resources.memory.charge();
        charge.set(bytes);
        self.held.push_back(Rc::new((item, charge)));
        self.held_bytes += bytes;
        let writing = match self.held_bytes > budget.resources.run_bytes {
            true => self.spill(budget.resources).map(Some),
            false => (budget.hold(&mut Share::default(), self.held_bytes)).map(|()| None),
        };
        async move {
            match writing? {
                Some(block) => block.await.map(drop),
                None => Ok(()),
            }
        }
    }

    fn spill(&mut self, resources: &Resources) -> Result<Shared<Job<Block>>, SqlError> {
        let file = match self.spilled.last() {
            Some(last) => last.file.clone(),
            None => RunFile::create(resources)?,
        };
        let items = Vec::from_iter(std::mem::take(&mut self.held).iter().map(|it| it.0.clone()));
        let (held_bytes, target) = (std::mem::take(&mut self.held_bytes), file.clone());
        let mut charge = resources.memory.charge();
        charge.set(held_bytes);
        let block =
            (resources.start(Pool::Moderate, charge, move || target.append(&items))).shared();
        self.spilled.push_back(Spilled {
            file,
            block: block.clone(),
            held_bytes,
        });
        Ok(block)
    }

    pub fn into_reader(self) -> ListReader<T> {
        ListReader {
            loaded: Vec::new().into_iter(),
            charge: Charge::default(),
            rest: self,
        }
    }
}

pub struct ListReader<T> {
    loaded: std::vec::IntoIter<T>,
    charge: Charge,
    rest: SpillList<T>,
}

impl<T: Item> ListReader<T> {
    pub async fn next(&mut self, resources: &Resources) -> Result<Option<T>, SqlError> {
        if self.loaded.len() == 0
            && let Some(spilled) = self.rest.spilled.front().cloned()
        {
            let (file, block) = (spilled.file, spilled.block.await?);
            self.charge = resources.memory.charge();
            (self.charge.await_room(&resources.host, spilled.held_bytes)).await?;
            let read = move || file.read(&block);
            let items: Vec<T> = (resources.start(Pool::Moderate, Charge::default(), read)).await?;
            self.loaded = items.into_iter();
            self.rest.spilled.pop_front();
        }
        let held = || self.rest.held.pop_front().map(|it| it.0.clone());
        Ok(self.loaded.next().or_else(held))
    }
}
