//! Merges the draws of a coordinator's sessions, so that a sequence gets one request for many of them.
//!
//! A draw never joins a request that has left, or its numbers could be older than its call. Outside a
//! wave, only draws from the very same sequences share requests, so none waits for a shard that it does not need.

use std::rc::Rc;

use base::{Timestamp, TxnId};
use futures_lite::future::or;
use futures_util::future::try_join_all;
use smallvec::smallvec;
use tokio::sync::{mpsc, oneshot};
use types::sequence::Run;

use crate::draws::{
    Additions, Dating, DrawLane, DrawQueue, Drawn, Job, Request, Share, Wants, WayBack,
};
use crate::gathering::Gathering;
use crate::{Coordinator, Counter, Rank, TxnError};

const MAX_MERGED: usize = 256;
/// In a wide cluster one shard answers the draws of many coordinators, so each merges only this often.
const MERGES_IN_A_ROUND: u32 = 12;

impl Coordinator {
    /// At least one and at most `wanted` of its next numbers, or `None` if it has none left.
    pub async fn draw(&self, counter: Counter, wanted: u64) -> Result<Option<Run>, TxnError> {
        loop {
            let wants = smallvec![(counter.clone(), wanted)];
            let run = self
                .draw_each(wants, Dating::Any, Additions::default())
                .await?
                .shares[0]
                .run;
            if run.is_none_or(|it| it.count_left() > 0) {
                return Ok(run);
            }
        }
    }

    /// The numbers come after all that were drawn before this call, on any coordinator.
    pub async fn draw_each(
        &self,
        wants: Wants,
        dating: Dating,
        additions: Additions,
    ) -> Result<Drawn, TxnError> {
        let (answer, drawn) = oneshot::channel();
        let lane = self.draw_lane();
        lane.requests.send(Request::Draw(Job {
            wants,
            dating,
            additions,
            answer,
            way_back: lane.way_back.clone(),
        }));
        match drawn.await {
            Ok(drawn) => drawn,
            // The process is ending.
            Err(_) => std::future::pending().await,
        }
    }

    /// For a member of a wave that gives up its numbers.
    pub fn leave_wave(&self, rank: Rank) {
        self.draw_lane().requests.send(Request::Leave(rank));
    }

    /// Starts drawing, on this thread, for whatever is put in the queue.
    pub(crate) fn open_draw_queue(&self) -> DrawQueue {
        let (queue, requests) = mpsc::unbounded_channel();
        self.0.host.spawn(self.clone().merge_draws(requests));
        DrawQueue(queue)
    }

    /// From now on, hands this thread's draws to `queue`. A turn's draws cross together, and so do a merge's answers.
    pub(crate) fn use_draw_queue(&self, queue: DrawQueue) {
        let (way_back, mut came_back): (WayBack, _) = mpsc::unbounded_channel();
        let requests = Gathering::start(&self.0.host, move |it| drop(queue.0.send(it)));
        (self.0.draw_lane).replace(Some(Rc::new(DrawLane { requests, way_back })));
        let this = self.clone();
        self.0.host.spawn(async move {
            while let Some(answers) = came_back.recv().await {
                for (job, drawn) in answers {
                    if let Err(Ok(unwanted)) = job.answer.send(drawn) {
                        unwanted.rank.inspect(|rank| this.leave_wave(*rank));
                    }
                }
            }
        });
    }

    fn draw_lane(&self) -> Rc<DrawLane> {
        self.commit_here_unless_told();
        (self.0.draw_lane.borrow().clone()).expect("it has a queue")
    }

    async fn merge_draws(self, mut queue: mpsc::UnboundedReceiver<Vec<Request>>) {
        while let Some(mut requests) = queue.recv().await {
            while requests.len() < MAX_MERGED
                && let Ok(more) = queue.try_recv()
            {
                requests.extend(more);
            }
            let is_behind = requests.len() >= MAX_MERGED;
            self.sort_out(requests);
            if let Some(round) = self.0.router.round().filter(|_| !is_behind) {
                self.0.host.sleep(round / MERGES_IN_A_ROUND).await;
            }
        }
    }

    /// Draws at once for those that need no wave.
    fn sort_out(&self, requests: Vec<Request>) {
        let (now, crowds) = (self.0.host.now(), self.0.waves.crowds());
        let (crowds, mut jobs) = (crowds.lock(), Vec::with_capacity(requests.len()));
        let mut for_waves = Vec::new();
        for request in requests {
            match request {
                Request::Draw(job) if !crowds.bar(&job.additions, now) => jobs.push(job),
                request => for_waves.push(request),
            }
        }
        drop(crowds);
        self.draw_for_each(jobs);
        if let Some(first) = self.0.waves.elsewhere().filter(|_| !for_waves.is_empty()) {
            return drop(first.0.send(for_waves));
        }
        for request in for_waves {
            match request {
                Request::Draw(job) => self.join_wave(job),
                Request::Leave(rank) => self.0.waves.note_ended(rank),
            }
        }
    }

    pub(crate) fn draw_for_each(&self, mut jobs: Vec<Job>) {
        while let Some(last) = jobs.pop() {
            let mut alike = Vec::from_iter(jobs.extract_if(.., |it| it.may_merge_with(&last)));
            alike.push(last);
            self.0.host.spawn(self.clone().draw_for(alike, None));
        }
    }

    /// Each job's numbers come after those of the jobs before it.
    pub(crate) async fn draw_for(self, mut jobs: Vec<Job>, wave: Option<TxnId>) {
        let (mut totals, dating) = (Wants::new(), jobs[0].dating);
        for (counter, wanted) in jobs.iter().flat_map(|job| &job.wants) {
            match totals.iter_mut().find(|it| it.0 == *counter) {
                Some((_, total)) => *total = total.saturating_add(*wanted),
                None => totals.push((counter.clone(), *wanted)),
            }
        }
        let is_alone = jobs.len() == 1;
        let rank_at = |place| {
            wave.map(|wave| Rank {
                wave,
                place,
                is_alone,
            })
        };
        let abandoned = async {
            for job in &mut jobs {
                job.answer.closed().await;
            }
            None
        };
        let drawing = async { Some(self.draw_together(&totals, dating).await) };
        let Some(mut all) = or(abandoned, drawing).await else {
            let ranks = (0..jobs.len()).filter_map(rank_at);
            return ranks.for_each(|rank| self.0.waves.note_ended(rank));
        };
        let answers = jobs.into_iter().enumerate().map(|(place, job)| {
            let rank = rank_at(place);
            let own = all.as_mut().map(|all| Drawn {
                rank,
                ..all.deal(&totals, &job.wants, is_alone)
            });
            if own.is_err() {
                rank.inspect(|rank| self.0.waves.note_ended(*rank));
            }
            (job, own.map_err(|error| error.clone()))
        });
        send_back(answers);
    }

    async fn draw_together(&self, wants: &Wants, dating: Dating) -> Result<Drawn, TxnError> {
        let recent = match self.0.oracle.spare() {
            None if dating == Dating::Recent => Some(self.0.oracle.now().await?),
            spare => spare,
        };
        let draws = (wants.iter()).map(|(it, wanted)| self.draw_at_once(it, *wanted, recent));
        let shares = try_join_all(draws).await?.into_iter().map(|it| Share {
            run: it.run,
            receipt: Some(it.receipt),
        });
        Ok(Drawn {
            rank: None,
            since: recent.map_or(Timestamp::ZERO, |it| it.timestamp),
            epoch: recent.map(|it| it.catalog),
            shares: shares.collect(),
        })
    }
}

/// Sends each thread one message, with its answers in their order.
fn send_back(answers: impl Iterator<Item = (Job, Result<Drawn, TxnError>)>) {
    let mut threads = Vec::<(WayBack, Vec<_>)>::new();
    for (job, drawn) in answers {
        match threads
            .iter_mut()
            .find(|it| it.0.same_channel(&job.way_back))
        {
            Some((_, answers)) => answers.push((job, drawn)),
            None => threads.push((job.way_back.clone(), vec![(job, drawn)])),
        }
    }
    for (way_back, answers) in threads {
        let _process_ends = way_back.send(answers);
    }
}

impl Drawn {
    /// Takes the next job's numbers out of those that were drawn for `totals`.
    fn deal(&mut self, totals: &Wants, wants: &Wants, is_alone: bool) -> Self {
        let shares = wants.iter().map(|(counter, wanted)| {
            let place = totals.iter().position(|it| it.0 == *counter);
            let all = &mut self.shares[place.expect("it is among the totals")];
            Share {
                run: all.run.as_mut().map(|run| run.split_off(*wanted)),
                receipt: (all.receipt)
                    .filter(|_| is_alone || base::planted!("give-back-a-merged-draw")),
            }
        });
        Self {
            shares: shares.collect(),
            ..*self
        }
    }
}
