//! Tells `ledgerline recover` what a node's disk knows of the oracles' log, so that it can find diverged
//! replicas when there is no primary to do so.

use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

use base::{ClusterVersion, GroupId, codec};
use oracle::{Succession, Timeline};
use placement::ClusterMap;
use rpc::{Message, Method, Request, Server};
use serde::{Deserialize, Serialize};
use shard::History;
use storage::{Disk, DiskError, Durability, Log, LogChange};

use crate::positions::Witnessed;

#[derive(Serialize, Deserialize)]
pub(crate) struct AskHistories;

#[derive(Serialize, Deserialize)]
pub(crate) struct Histories {
    /// One for each replica of a shard.
    pub shards: Vec<History>,
    /// What the node itself has seen, as an oracle or as it last started.
    pub timelines: Vec<Timeline>,
    /// How far ahead a primary reserves timestamps.
    pub window: Duration,
}

impl Histories {
    /// The latest history that any of these nodes knows, and how far ahead a primary reserves timestamps.
    pub fn latest_in(answers: &[Self]) -> (Timeline, Duration) {
        let window = answers.iter().map(|it| it.window).max().unwrap_or_default();
        let timelines = answers.iter().flat_map(|answer| {
            (answer.shards.iter().map(History::timeline)).chain(answer.timelines.clone())
        });
        (Timeline::latest(timelines.collect()), window)
    }
}

impl Message for AskHistories {
    const METHOD: Method = Method::Histories;
}

impl Request for AskHistories {
    type Reply = Histories;
}

/// Notes the oracles' successions as a data node starts. If it is on an old disk, its shards' elections will
/// hide that before any of them has logged these.
pub(crate) async fn save_successions(
    log: &dyn Log,
    witnessed: &Witnessed,
    map: &ClusterMap,
) -> Result<(), DiskError> {
    let Witnessed::UpTo(recorded) = witnessed else {
        return Ok(());
    };
    if map.cluster_version() < ClusterVersion::V8
        || base::planted!("start-without-noting-the-successions")
    {
        return Ok(());
    }
    let record = LogChange::SetRecord(codec::encode(&recorded.successions).into());
    log.write(vec![(GroupId::SUCCESSIONS, record)], Durability::Synced)
        .await
}

fn saved_successions(log: &dyn Log) -> Result<Vec<Succession>, DiskError> {
    let record = log.recover(GroupId::SUCCESSIONS)?.record;
    Ok(record.map_or(Ok(Vec::new()), |it| codec::decode(&it))?)
}

/// Answers for a data node from now on. Once its replicas are to be opened, put their disk in the result.
pub(crate) fn serve_for_shards(
    server: &Server,
    closed: Disk,
    window: Duration,
) -> Rc<OnceCell<Disk>> {
    let opened = Rc::new(OnceCell::new());
    let own = opened.clone();
    server.on_request(move |AskHistories, responder| {
        let groups = (closed.log.groups().into_iter()).filter(|it| it.shard().is_some());
        let read = |group| match own.get() {
            Some(disk) => History::of_open(disk, group),
            None => History::of_closed(&closed, group),
        };
        // What cannot be read is damaged, and will be dropped.
        let shards = Vec::from_iter(groups.flat_map(read));
        let timeline = |it| Timeline::new(it, shards.iter().flat_map(History::primaries));
        let timelines = Vec::from_iter(saved_successions(&*closed.log).map(timeline));
        responder.reply(&Histories {
            shards,
            timelines,
            window,
        });
    });
    opened
}

/// Answers for an oracle from now on. Its replica must not be open yet.
pub(crate) fn serve_for_oracle(
    server: &Server,
    disk: &Disk,
    window: Duration,
) -> Result<(), DiskError> {
    // A replica applies none of its log until it has a leader, so its store alone may never show that.
    let (at_start, store) = (Timeline::of_closed(disk)?, disk.store.clone());
    server.on_request(move |AskHistories, responder| {
        let timelines = Vec::from_iter(
            Timeline::of_open(&*store)
                .into_iter()
                .chain([at_start.clone()]),
        );
        responder.reply(&Histories {
            shards: Vec::new(),
            timelines,
            window,
        });
    });
    Ok(())
}
