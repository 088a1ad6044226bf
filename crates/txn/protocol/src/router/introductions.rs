//! Has each shard meet a new primary oracle before it is sent any of that primary's timestamps.
//!
//! A timestamp does not say which history it belongs to, and a shard that was cut off cannot know that
//! the oracles have gone on from old disks meanwhile. Whoever fetched the timestamp knows its primary.

use std::cell::OnceCell;

use base::{Address, HashMap, ShardId, SharedCell};
use oracle::PrimaryId;
use rpc::Method;
use serde::{Deserialize, Serialize};

use super::Router;
use crate::{Refusal, Route, ToShard, Verb};

/// Succeeds once the shard has logged that this primary, or a later one, continues its history.
#[derive(Serialize, Deserialize)]
pub struct Meet {
    pub primary: PrimaryId,
    /// Where that most likely is. The shard's node may not have noticed that the last one is gone.
    pub address: Address,
}

impl Verb for Meet {
    type Answer = ();
    const METHOD: Method = Method::Meet;
}

#[derive(Default)]
pub(super) struct Introductions {
    oracle: OnceCell<oracle::Client>,
    met: SharedCell<HashMap<ShardId, PrimaryId>>,
}

impl Router {
    /// Says whose timestamps this router's requests will carry.
    pub fn introduce_primaries_of(&self, oracle: oracle::Client) {
        let is_first = self.0.introductions.oracle.set(oracle).is_ok();
        assert!(is_first, "a router serves one coordinator");
    }

    /// The primary that `shard` must meet before it is asked anything more.
    pub(super) fn stranger_to(&self, shard: ShardId) -> Option<PrimaryId> {
        let Introductions { oracle, met } = &self.0.introductions;
        let primary = oracle.get()?.issuer()?;
        let is_due =
            met.borrow().get(&shard) != Some(&primary) && !base::planted!("serve-a-primary-unmet");
        is_due.then_some(primary)
    }

    pub(super) async fn introduce_if_due<V: Verb>(&self, route: Route) -> Result<(), Refusal> {
        if V::METHOD != Meet::METHOD
            && let Some(primary) = self.stranger_to(route.shard)
        {
            Box::pin(self.introduce(primary, route)).await?;
        }
        Ok(())
    }

    async fn introduce(&self, primary: PrimaryId, route: Route) -> Result<(), Refusal> {
        let Introductions { oracle, met } = &self.0.introductions;
        let address = oracle.get().expect("it named the primary").likely_primary();
        let verb = Meet { primary, address };
        self.call(&ToShard { route, verb }).await?;
        met.borrow_mut().insert(route.shard, primary);
        Ok(())
    }
}
