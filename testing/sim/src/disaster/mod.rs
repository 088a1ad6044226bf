//! A run in which two of three disks are lost under load, and an operator forces a recovery.
//!
//! The copy that is left may be behind, so commits can be lost, which no other run allows. What is
//! demanded instead is that the books are exact, and are just those of the moment that `recover` named.

mod books;

use std::time::Duration;

use base::{GroupId, Timestamp};
use futures_util::future::join;
use node::{Discard, Later, Loss, RecoverError, SplitOrder};
use simhost::{Random, Sim};

use self::books::{Books, Excuses};
use crate::check::Violation;
use crate::cluster::{Cluster, Layout, Member};
use crate::run::Summary;

/// How far before the disaster a recovery may go back. Where logs have diverged, that is two of the oracle's windows.
const MAX_STEP_BACK: Duration = Duration::from_secs(4);

/// How long the cluster has for each thing that is demanded of it after the disaster.
const TIMEOUT: Duration = Duration::from_secs(120);

/// How the copy that is left falls behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lag {
    /// One of the others is lost well before the second, so every commit has needed it.
    None,
    Crashed,
    /// It runs on by itself, and may still take itself to lead.
    Isolated,
}

/// The members of one group, of which the first survives.
#[derive(Clone)]
struct Victims(Vec<Member>);

struct Disaster<'a> {
    sim: &'a Sim,
    cluster: Cluster,
    random: Random,
}

pub fn run(sim: &Sim) -> Result<Summary, Violation> {
    let random = sim.random().fork();
    let mut layout = draw_layout(&random);
    if crate::scenario::carries(sim.seed()) {
        crate::scenario::draw_carrying(&random, &mut layout.settings);
    }
    tracing::info!("a disaster strikes {layout:#?}");
    sim.run(async {
        let cluster = Cluster::start(sim, &layout).await;
        let disaster = Disaster {
            sim,
            cluster,
            random,
        };
        disaster.play().await
    })
}

fn draw_layout(random: &Random) -> Layout {
    let mut layout = Layout {
        data_nodes: random.pick(&[3, 4, 5, 5]),
        shards: random.pick(&[1, 2, 3, 5]),
        ..Layout::default()
    };
    let settings = &mut layout.settings;
    settings.threads = crate::scenario::draw_threads(random);
    settings.gateway_crowd = 2;
    let (shard, replica) = (&mut settings.shard, &mut settings.replica);
    shard.spill_bytes = random.pick(&[shard.spill_bytes, 16, 700]);
    shard.page_rows = random.pick(&[shard.page_rows, 10]);
    shard.lot_bytes = random.pick(&[shard.lot_bytes, 2000]);
    replica.flush_every_bytes = random.pick(&[replica.flush_every_bytes, 5000]);
    replica.log_tail_bytes = random.pick(&[replica.log_tail_bytes, 3000]);
    let history = &mut settings.history;
    history.retention = random.pick(&[history.retention, Duration::from_secs(1)]);
    layout
}

impl Disaster<'_> {
    async fn play(&self) -> Result<Summary, Violation> {
        let (cluster, random) = (&self.cluster, &self.random);
        let (loses_shard, loses_oracle) =
            random.pick(&[(true, false), (true, false), (false, true), (true, true)]);
        let now = || Timestamp::ZERO + self.sim.host().wall_clock();
        let before_the_books = now();
        let books = Books::open(cluster, random.fork(), !loses_oracle).await;
        self.pause(&[1500, 2500]).await;
        if random.chance(0.3) {
            self.order_a_split().await;
        }
        let shard = cluster.shards[random.below(cluster.shards.len())].id;
        let shard = match random.chance(0.5) {
            true => cluster
                .map()
                .groups()
                .map(|it| it.id)
                .max()
                .unwrap_or(shard),
            false => shard,
        };
        let groups = [(loses_shard, shard.into()), (loses_oracle, GroupId::ORACLE)];
        let victims = Vec::from_iter(groups.iter().filter(|it| it.0).map(|it| self.choose(it.1)));
        let lag = random.pick(&[Lag::None, Lag::Crashed, Lag::Isolated]);
        tracing::info!(?lag, loses_shard, loses_oracle, %shard, "the disaster begins");
        let (began, struck_at) = (self.sim.now(), now());
        self.strike(&victims, lag, &books).await;

        let mut discards = Vec::new();
        let loss = self
            .demand("recover", self.recover(&mut discards))
            .await??;
        if lag == Lag::None && loss.is_some() && victims.iter().all(|it| it.0[2].is_buried()) {
            return Err(Violation(format!("a copy that had kept up cost {loss:?}")));
        }
        if matches!(loss, Some(Loss::After(cut)) if cut + MAX_STEP_BACK < struck_at) {
            return Err(Violation(format!("a loss at {struck_at} cost {loss:?}")));
        }
        // The books may be younger than that step.
        if loses_oracle && matches!(loss, Some(Loss::After(cut)) if cut < before_the_books) {
            self.demand("serve again", books.check_gone()).await??;
            return Ok(self.summary(0));
        }
        self.demand("commit again", books.close()).await?;
        let excuses = Excuses {
            loss,
            // With the oracle's log, the one witness of the last commits may be gone.
            unwitnessed_since: (loses_oracle && lag != Lag::None).then_some(began),
        };
        let commits = self
            .demand("show its books", books.judge(excuses, &discards))
            .await??;
        Ok(self.summary(commits))
    }

    fn summary(&self, commits: usize) -> Summary {
        Summary {
            transactions: commits,
            commits: commits as u64,
            virtual_time: self.sim.now(),
            fingerprint: self.sim.fingerprint(),
        }
    }

    async fn order_a_split(&self) {
        let (cluster, mut onto) = (&self.cluster, self.cluster.data_nodes.to_vec());
        self.random.shuffle(&mut onto);
        let order = SplitOrder {
            shard: cluster.shards[self.random.below(cluster.shards.len())].id,
            at: None,
            onto: onto[..3].iter().map(|it| it.name().to_owned()).collect(),
        };
        (cluster.admin().split(&order).await).expect("a healthy cluster splits");
        self.pause(&[0, 300, 600, 2000]).await;
    }

    fn choose(&self, group: GroupId) -> Victims {
        let mut members = self.cluster.holders(group);
        self.random.shuffle(&mut members);
        Victims(members)
    }

    async fn strike(&self, victims: &[Victims], lag: Lag, books: &Books) {
        let (cluster, random, began) = (&self.cluster, &self.random, self.sim.now());
        for Victims(members) in victims {
            match lag {
                Lag::None => members[1].crash(),
                Lag::Crashed => members[0].crash(),
                Lag::Isolated => cluster.isolate(&members[0]),
            }
        }
        match lag {
            Lag::None => self.pause(&[4000]).await,
            _ => self.pause(&[3, 30, 300, 2000, 5000]).await,
        }
        if random.chance(0.2) {
            // So that the copy may lack only how its last transactions ended.
            books.rest(true);
            self.pause(&[0, 5000]).await;
        }
        self.cut_a_rush_short(books).await;
        let come_back_empty = lag != Lag::None && random.chance(0.3);
        for lost in victims.iter().flat_map(|it| &it.0[1..]) {
            lost.crash();
            match come_back_empty {
                true => lost.drive().wipe(),
                false => lost.bury(),
            }
        }
        if come_back_empty && victims.len() > 1 {
            // No disk that is left need know of those draws, and then no node can tell that any was lost.
            self.pause(&[50]).await;
            books.forget_draws_since(began);
        }
        if random.chance(0.3) {
            cluster.members().for_each(|it| it.cut_power());
        }
        books.rest(false);
        cluster.heal();
        self.pause(&[4000, 7000]).await;
    }

    /// In some runs, has many additions meet at one row, and then stops a coordinator amid them. The row's
    /// leader then knows of commits that follow some of which it has not heard.
    async fn cut_a_rush_short(&self, books: &Books) {
        let random = Random::new(self.sim.seed().rotate_left(8) ^ 3);
        if random.chance(0.5) {
            let milliseconds = |range| Duration::from_millis(random.within(range));
            let rush = milliseconds(100..=200);
            books.rush_for(rush + Duration::from_millis(50));
            self.sim.sleep(rush).await;
            self.cluster.coordinators[0].crash();
            self.sim.sleep(milliseconds(5..=40)).await;
        }
    }

    /// Runs the command as an operator would, who may be interrupted. Returns what was lost.
    async fn recover(&self, discards: &mut Vec<Discard>) -> Result<Option<Loss>, Violation> {
        let (admin, host, mut loss) = (self.cluster.admin(), self.sim.host(), None);
        let mut spans = vec![TIMEOUT];
        if self.random.chance(0.3) {
            spans.insert(
                0,
                self.random
                    .span(Duration::from_secs(3)..=Duration::from_secs(7)),
            );
        }
        for span in spans {
            let confirm = |plan: &node::RecoveryPlan| {
                loss = plan.loss.or(loss);
                true
            };
            let recovery = admin.recover(Later::Discard(discards), confirm);
            let (outcome, ()) = join(host.timeout(span, recovery), self.pause(&[2000])).await;
            match outcome {
                Ok(Ok(_) | Err(RecoverError::NothingLost)) | Err(_) => {}
                Ok(Err(RecoverError::NotNeeded(_))) if admin.vouch_for_all().await.is_ok() => {}
                Ok(Err(error)) => return Err(self.stuck(&format!("cannot recover: {error}"))),
            }
        }
        Ok(loss)
    }

    async fn pause(&self, milliseconds: &[u64]) {
        let span = Duration::from_millis(self.random.pick(milliseconds));
        self.sim.sleep(span).await;
    }

    async fn demand<T>(&self, what: &str, work: impl Future<Output = T>) -> Result<T, Violation> {
        let outcome = self.sim.host().timeout(TIMEOUT, work).await;
        outcome.map_err(|_| self.stuck(&format!("does not {what}")))
    }

    fn stuck(&self, how: &str) -> Violation {
        let state = self.cluster.describe();
        Violation(format!("after a disaster, the cluster {how}\n{state}"))
    }
}
