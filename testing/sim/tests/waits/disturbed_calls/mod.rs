//! Random routines and procedures, with a conflict, a cancel or a fault forced at each point.
//!
//! Each is first run undisturbed. A disturbed run must then have the same effects, or those of its
//! first few transactions and an error that does not deny them.

mod program;

use std::time::Duration;

use futures_lite::future::zip;
use sim::{Client, Cluster, Failure, Layout, Protocol, Replies};
use simhost::{Random, Sim};

use self::program::{PAYMENT, Program, STEPS};

/// In simulated time, far longer than any call takes unless it is waiting for a lock.
const STALL: Duration = Duration::from_millis(500);
const RUN_AGAIN: [&str; 6] = ["40001", "40P01", "53000", "57P01", "08006", "72000"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    Nothing,
    Cancel,
    Terminate,
    LoseOracles,
    LoseLocks,
}

impl Blow {
    fn is_a_fault(self) -> bool {
        matches!(self, Self::LoseOracles | Self::LoseLocks)
    }
}

#[derive(Clone, Copy, Debug)]
enum Point {
    /// While this step waits for a rival, who then commits.
    Step(usize),
    After(Duration),
}

#[derive(Debug, PartialEq)]
struct Effects {
    /// For each step: its account's balance, and the count and the sum of its rows in the journal.
    steps: Vec<Vec<i64>>,
    /// Those that have been credited, and those that are still in the slot.
    payments: i64,
    notices: Vec<String>,
    /// The session's counter, and how often it holds its advisory lock, unless it has ended.
    session: Option<Vec<i64>>,
}

/// `CALL_SEEDS=100..500` searches further.
#[test]
fn a_calls_effects_happen_once_and_its_error_tells_the_truth() {
    let seeds = std::env::var("CALL_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let (sim, random) = (Sim::new(seed), Random::new(seed));
        let program = Program::draw(&random);
        println!("seed {seed}, at {}: {}", program.level, program.definition);
        sim.run(async {
            let cluster = Cluster::start(&sim, &Layout::default()).await;
            Trial {
                cluster,
                program,
                random,
            }
            .disturb_at_each_point()
            .await;
        });
    }
}

fn judge_success(blow: Blow, mut effects: Effects, whole: &Effects) {
    if !matches!(blow, Blow::Nothing | Blow::Cancel) {
        effects.session = effects.session.or(whole.session.clone());
    }
    // A slot that a fault keeps from moving gives its changes again.
    if blow.is_a_fault() && effects.payments > whole.payments {
        assert_eq!(effects.notices, whole.notices);
        return;
    }
    assert_eq!(effects, *whole);
}

struct Trial {
    cluster: Cluster,
    program: Program,
    random: Random,
}

impl Trial {
    async fn disturb_at_each_point(&self) {
        self.insist(include_str!("schema.sql")).await;
        self.insist(&self.program.definition).await;
        (self.insist("SELECT FROM pg_create_logical_replication_slot('books', 'test_decoding')"))
            .await;
        let (failure, whole, took) = self.call(Blow::Nothing, Point::After(Duration::ZERO)).await;
        assert_eq!(failure, None);
        let blows = [
            Blow::Cancel,
            Blow::Terminate,
            Blow::LoseOracles,
            Blow::LoseLocks,
        ];
        for step in 0..STEPS {
            let moment = took.mul_f64((step as f64 + self.random.fraction()) / STEPS as f64);
            for (blow, point) in [
                (Blow::Nothing, Point::Step(step)),
                (self.random.pick(&blows), Point::Step(step)),
                (self.random.pick(&blows), Point::After(moment)),
            ] {
                println!("{blow:?} at {point:?}");
                let (failure, effects, _) = self.call(blow, point).await;
                match failure {
                    Some(failure) => self.judge_failure(&failure, blow, &effects, &whole),
                    None => judge_success(blow, effects, &whole),
                }
            }
        }
    }

    fn judge_failure(&self, failure: &Failure, blow: Blow, effects: &Effects, whole: &Effects) {
        let what = format!("{failure} has left {effects:?} of {whole:?}");
        let has_stopped_after = |&steps: &usize| {
            effects.steps[..steps] == whole.steps[..steps]
                && effects.steps[steps..].concat().iter().all(|it| *it == 0)
        };
        assert!(self.program.ends.iter().any(has_stopped_after), "{what}");
        let state = failure.state().expect("the client is told why");
        let has_left_no_trace = has_stopped_after(&0) && effects.payments == 1;
        assert!(!RUN_AGAIN.contains(&state) || has_left_no_trace, "{what}");
        assert!(effects.payments >= whole.payments, "{what}");
        assert!(effects.payments <= 1 || blow.is_a_fault(), "{what}");
        let has_a_lock = self.program.definition.contains("locked()");
        let has_cause = match (blow, state) {
            (Blow::Cancel, "57014") | (Blow::Terminate, "57P01") => true,
            (Blow::LoseLocks | Blow::LoseOracles, "08006") => has_a_lock,
            (Blow::Nothing, "40001" | "40003") => {
                // A transaction that has taken a session's lock is not retried as a whole.
                let needs_a_whole_retry = self.program.level != "'read committed'"
                    || self.program.definition.contains("next_due('noting");
                !self.program.outlasts_any_conflict() || has_a_lock && needs_a_whole_retry
            }
            (_, state) => ["40001", "40003"].contains(&state),
        };
        assert!(has_cause, "{what}");
    }

    /// Also returns how long the call took.
    async fn call(&self, blow: Blow, point: Point) -> (Option<Failure>, Effects, Duration) {
        let host = self.cluster.host();
        self.insist(&format!(
            "DELETE FROM journal; DELETE FROM accounts; INSERT INTO payments VALUES (1);
             INSERT INTO accounts SELECT n, n, 0 FROM generate_series(0, {STEPS} - 1) n"
        ))
        .await;
        let mut client = self.cluster.connect(0).await.unwrap();
        let settings = format!(
            "SET my.count = 0; SET default_transaction_isolation = {}; SELECT pg_backend_pid()",
            self.program.level
        );
        let (pid, cancel) = (client.integer(&settings).await.unwrap(), client.canceller());
        let mut rival = self.cluster.connect(1).await.unwrap();
        let delay = match point {
            Point::After(delay) => delay,
            Point::Step(id) => {
                let visit = format!("BEGIN; UPDATE accounts SET visits = 1 WHERE id = {id}");
                rival.execute(&visit).await.map(|_| STALL).unwrap()
            }
        };
        let protocol = self.random.pick(&[Protocol::Simple, Protocol::Extended]);
        let calling = async {
            let began = host.now();
            (
                client.send(&[self.program.call.into()], protocol).await,
                host.now() - began,
            )
        };
        let disturbing = async {
            host.sleep(delay).await;
            match blow {
                Blow::Cancel => cancel(self.cluster.dial(0).unwrap()).await,
                _ => self.strike(blow, pid).await,
            }
            host.sleep(STALL / 50).await;
            let _may_be_lost = rival.execute("COMMIT").await;
        };
        let both = host.timeout(200 * STALL, zip(calling, disturbing)).await;
        let ((replies, took), ()) = both.expect("the call ends");
        let (failure, effects) = self.survey(replies, client).await;
        (failure, effects, took)
    }

    async fn strike(&self, blow: Blow, pid: i64) {
        let cluster = &self.cluster;
        match blow {
            Blow::Nothing | Blow::Cancel => {}
            Blow::Terminate => {
                _ = self
                    .insist(&format!("SELECT FROM pg_terminate_backend({pid})"))
                    .await
            }
            Blow::LoseOracles => {
                cluster.oracles.iter().for_each(|it| it.pause());
                cluster
                    .host()
                    .sleep(self.random.pick(&[6, 30]) * STALL)
                    .await;
            }
            Blow::LoseLocks => cluster.data_nodes.iter().for_each(|it| it.crash()),
        }
        cluster.heal();
    }

    async fn survey(&self, replies: Replies, mut client: Client) -> (Option<Failure>, Effects) {
        self.cluster.caught_up().await;
        // This waits for any commit whose outcome the client did not learn.
        self.insist("UPDATE accounts SET visits = 0").await;
        let of_session = "SELECT current_setting('my.count')::int,
            (SELECT sum(pg_advisory_unlock_shared(7)::int) FROM generate_series(1, 9))";
        let session = client
            .execute(of_session)
            .await
            .ok()
            .map(|it| it.integers().concat());
        drop(client);
        let steps = self
            .insist(
                "SELECT balance, count(step), coalesce(sum(amount), 0)
             FROM accounts LEFT JOIN journal ON step = id GROUP BY id ORDER BY id",
            )
            .await;
        let left = self.insist("SELECT fresh_payments()").await[0][0];
        let payments = left + steps.iter().map(|it| it[0] / PAYMENT).sum::<i64>();
        (
            replies.failure,
            Effects {
                steps,
                payments,
                notices: replies.notices,
                session,
            },
        )
    }

    /// Runs `sql` on a connection of its own, until the cluster has recovered enough to answer it.
    async fn insist(&self, sql: &str) -> Vec<Vec<i64>> {
        for _ in 0..100 {
            match self.cluster.connect(1).await.unwrap().execute(sql).await {
                Err(failure) if matches!(failure.state(), Some("40001" | "55006")) => {}
                outcome => return outcome.unwrap().integers(),
            }
            self.cluster.host().sleep(STALL).await;
        }
        panic!("{sql} never succeeds");
    }
}
