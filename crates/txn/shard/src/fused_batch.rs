//! Gathers the fused requests of a frame, so that their rows can be fetched from memory together.
//!
//! Finding one row misses the processor's cache several times in a row. A batch's misses overlap. Its
//! requests are then served one by one, in order and within the turn in which they came.

use std::borrow::Borrow;
use std::cell::RefCell;
use std::rc::Rc;

use base::{Host, Signal};
use protocol::{Fused, Refusal, ToShard, Verb};
use rpc::Responder;
use smallvec::SmallVec;
use storage::Store;

/// The rows of so many still fit in the first level of the cache.
const MAX_REQUESTS: usize = 32;

type Reply<V> = Responder<Result<<V as Verb>::Answer, Refusal>>;

pub struct FusedBatch<V: Verb> {
    requests: RefCell<Vec<(ToShard<V>, Reply<V>)>>,
    filled: Signal,
    store: Rc<dyn Store>,
    serve: Box<dyn Fn(ToShard<V>, Reply<V>)>,
}

impl<V: Verb + Borrow<Fused>> FusedBatch<V> {
    pub fn start(
        host: &Host,
        store: Rc<dyn Store>,
        serve: impl Fn(ToShard<V>, Reply<V>) + 'static,
    ) -> Rc<Self> {
        let batch = Rc::new(Self {
            requests: RefCell::default(),
            filled: Signal::default(),
            store,
            serve: Box::new(serve),
        });
        let this = batch.clone();
        host.spawn(async move {
            loop {
                this.filled
                    .wait_until(|| !this.requests.borrow().is_empty())
                    .await;
                this.serve_all();
            }
        });
        batch
    }

    pub fn push(&self, request: ToShard<V>, reply: Reply<V>) {
        self.requests.borrow_mut().push((request, reply));
        if self.requests.borrow().len() >= MAX_REQUESTS {
            return self.serve_all();
        }
        self.filled.notify();
    }

    pub fn serve_all(&self) {
        let mut requests = self.requests.take();
        self.prefetch(&requests);
        for (request, reply) in requests.drain(..) {
            (self.serve)(request, reply);
        }
        let meanwhile = self.requests.replace(requests);
        assert!(
            meanwhile.is_empty(),
            "no frame is read while a batch is served"
        );
    }

    fn prefetch(&self, requests: &[(ToShard<V>, Reply<V>)]) {
        let mut shards: SmallVec<[_; MAX_REQUESTS]> =
            requests.iter().map(|it| it.0.route.shard).collect();
        shards.sort_unstable();
        shards.dedup();
        for shard in shards {
            let here = requests.iter().filter(|it| it.0.route.shard == shard);
            let changes = here.flat_map(|it| &it.0.verb.borrow().changes);
            let keys: SmallVec<[_; 2 * MAX_REQUESTS]> = changes.map(|it| it.0.as_bytes()).collect();
            if let Some(group) = shard.group().filter(|_| keys.len() > 1) {
                self.store.prefetch(group, &keys);
            }
        }
    }
}
