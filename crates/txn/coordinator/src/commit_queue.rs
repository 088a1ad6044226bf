//! Lets many of a coordinator's threads commit their blind transactions through one of them.
//!
//! Threads that each kept their own links would each send their own packets, and a coordinator runs
//! out of packets before it runs out of cores. A blind transaction is plain data, so it can cross.
//!
//! Waking another thread costs a system call, so a turn's transactions cross together, and so do a
//! turn's outcomes. Each transaction goes back with its outcome, to be freed where it was made.

use std::future;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use base::waiting::Observer;
use tokio::sync::{mpsc, oneshot};

use crate::blind::PendingCommits;
use crate::draws::DrawQueue;
use crate::gathering::Gathering;
use crate::waves::crowds::SharedCrowds;
use crate::write_set::job::{Job, Lanes, Outcome, Queued};
use crate::{Coordinator, Timeouts, WriteSet, WriteSetError};

/// How long a thread waits to be told of an epoch that a commit has met. Nothing interrupts that.
const EPOCH_TIMEOUT: Duration = Duration::from_millis(100);

type WayBack = mpsc::UnboundedSender<Vec<(Box<Job>, Outcome)>>;

type WayIn = mpsc::UnboundedSender<(Vec<Box<Job>>, WayBack)>;

/// It holds at most one transaction for each client.
#[derive(Clone)]
pub struct CommitQueue {
    own: Entrances,
    /// Those of the coordinator's first queue, which commits the members of all its waves.
    first: Entrances,
}

#[derive(Clone)]
struct Entrances {
    commits: WayIn,
    draws: DrawQueue,
    crowds: SharedCrowds,
}

/// All of one coordinator's commit queues are opened with the same.
#[derive(Clone, Default)]
pub struct FirstCommitQueue(Arc<OnceLock<Entrances>>);

impl Coordinator {
    /// Starts committing, on this thread, whatever is put in the commit queue.
    pub fn open_commit_queue(&self, first: &FirstCommitQueue) -> CommitQueue {
        let (commits, mut handed_in) = mpsc::unbounded_channel();
        let own = Entrances {
            commits,
            draws: self.open_draw_queue(),
            crowds: self.0.waves.crowds(),
        };
        let first = first.0.get_or_init(|| own.clone()).clone();
        if !first.commits.same_channel(&own.commits) {
            (self.0.waves).leave_to(first.draws.clone(), first.crowds.clone());
        }
        let commit_queue = CommitQueue { own, first };
        let pending = PendingCommits::start(self);
        let (host, mut threads) = (self.0.host.clone(), Vec::<(WayBack, _)>::new());
        self.0.host.spawn(async move {
            while let Some((jobs, way_back)) = handed_in.recv().await {
                let known = threads.iter().position(|it| it.0.same_channel(&way_back));
                let thread = known.unwrap_or_else(|| {
                    let way = way_back.clone();
                    threads.push((
                        way_back,
                        Gathering::start(&host, move |it| drop(way.send(it))),
                    ));
                    threads.len() - 1
                });
                let now = host.now();
                Job::prefetch_all(jobs.iter().map(|it| &**it));
                for job in jobs {
                    let outcomes = threads[thread].1.clone();
                    pending.admit(Queued { job, outcomes }, now);
                }
            }
        });
        commit_queue
    }

    /// From now on, hands this thread's blind transactions to `commit_queue`.
    pub fn use_commit_queue(&self, commit_queue: CommitQueue) {
        self.use_draw_queue(commit_queue.own.draws);
        self.0.numbered.crowds.replace(commit_queue.first.crowds);
        let (way_back, mut came_back): (WayBack, _) = mpsc::unbounded_channel();
        let lane = |way_in: WayIn| {
            let way_back = way_back.clone();
            Gathering::start(&self.0.host, move |jobs| {
                drop(way_in.send((jobs, way_back.clone())))
            })
        };
        self.0.jobs.replace(Some(Lanes {
            usual: lane(commit_queue.own.commits),
            of_waves: lane(commit_queue.first.commits),
        }));
        self.0.host.spawn(async move {
            while let Some(outcomes) = came_back.recv().await {
                Job::prefetch_all(outcomes.iter().map(|it| &*it.0));
                for (job, outcome) in outcomes {
                    let _client_left = job.answer.send(outcome);
                }
            }
        });
    }

    /// Gives this thread a commit queue of its own, if it has been told of none.
    pub(crate) fn commit_here_unless_told(&self) {
        if self.0.jobs.borrow().is_none() {
            self.use_commit_queue(self.open_commit_queue(&FirstCommitQueue::default()));
        }
    }

    async fn hear_of_the_epoch(&self) -> bool {
        let timeout = EPOCH_TIMEOUT + 2 * self.crossing_time();
        matches!(self.0.host.timeout(timeout, self.now()).await, Ok(Ok(_)))
    }

    /// Commits what a speculative transaction has gathered. Drop this, and the outcome is unknown.
    pub async fn commit_write_set(&self, mut write_set: WriteSet, timeouts: Timeouts) -> Outcome {
        if write_set.has_logged_changes() {
            let count = write_set.log_transactions();
            let number = match self.0.log_numbers.take(count) {
                Some(number) => number,
                None => Box::pin(self.next_log_numbers(count)).await,
            };
            write_set.close_change_log(number, &self.0.host);
        }
        self.commit_here_unless_told();
        let (answer, outcome) = oneshot::channel();
        let lane = match self.0.jobs.borrow().as_ref().expect("it has a queue") {
            lanes if write_set.is_in_a_wave() => lanes.of_waves.clone(),
            lanes => lanes.usual.clone(),
        };
        let epoch = write_set.catalog;
        lane.send(Box::new(Job {
            write_set,
            timeouts,
            observer: Observer::current(),
            answer,
        }));
        match outcome.await {
            // Only the queue's thread has heard of the new epoch, and the session would plan for the old one again.
            Ok(Err(WriteSetError::OtherEpoch)) if self.likely_catalog() == epoch => {
                let _or_it_is_refused_again = Box::pin(self.hear_of_the_epoch()).await;
                Err(WriteSetError::OtherEpoch)
            }
            Ok(outcome) => outcome,
            // The process is ending. No statement may be answered, since any of them may have failed.
            Err(_) => future::pending().await,
        }
    }
}
