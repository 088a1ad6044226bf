//! A backlog waits at a door, holding nothing, and so makes no transaction dearer.

use std::time::Duration;

use futures_lite::future::zip;
use futures_util::future::join_all;
use simhost::{Computing, Conditions};

use crate::stage::{Bank, MILLISECOND, SECOND, Teller, tell, tell_catching};

const PAY_BOB: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = bob RETURNING balance";
const PAY_ALICE: &str =
    "UPDATE accounts SET balance = balance + 1 WHERE id = alice RETURNING balance";
const HOLD_BOB: &str = "SELECT FROM accounts WHERE id = bob FOR UPDATE";

/// Two of them, one at each coordinator, have had `sql` planned.
async fn crowd_for(bank: &Bank<'_>, clients: usize, sql: &str, hop: Duration) -> Vec<Teller> {
    let mut crowd = bank.crowd(clients).await;
    for _ in 0..3 {
        for teller in &mut crowd[..2] {
            teller.run(sql).await.unwrap();
        }
    }
    bank.cluster.network.set_conditions(Conditions {
        latency: hop / 2..=hop,
        ..Conditions::default()
    });
    crowd
}

async fn run_once(crowd: &mut [Teller], sql: &str) {
    let runs = join_all(crowd.iter_mut().map(|teller| teller.run(sql))).await;
    runs.into_iter().for_each(|outcome| drop(outcome.unwrap()));
}

/// The row takes over five seconds to serve them all, which is longer than a blind commit waits at a shard.
#[test]
fn a_crowd_of_exclusive_writers_at_one_row_stays_on_the_fast_path() {
    tell_catching(&["queue-without-a-bound"], async |bank| {
        let mut crowd = crowd_for(bank, 400, PAY_BOB, 5 * MILLISECOND).await;
        let before = bank.plain_calls("UPDATE").await;
        run_once(&mut crowd, PAY_BOB).await;
        assert_eq!(bank.plain_calls("UPDATE").await, before);
        assert_eq!(bank.balances().await[1], 100 + 6 + 400);
    });
}

/// The crowd wants Bob, who is held, and then Alice.
#[test]
fn a_crowd_that_waits_for_one_row_keeps_nobody_from_the_rows_that_it_wants_next() {
    tell(async |bank| {
        let both = format!("{PAY_BOB}; {PAY_ALICE}");
        let mut crowd = crowd_for(bank, 100, &both, MILLISECOND).await;
        let (mut holder, mut bystander) = (bank.holder(HOLD_BOB).await, bank.teller().await);
        let passing = async {
            for _ in 0..10 {
                bank.sim.sleep(SECOND / 4).await;
                bank.within(SECOND / 10, bystander.run(PAY_ALICE))
                    .await
                    .unwrap();
            }
            holder.run("COMMIT").await.unwrap();
        };
        zip(run_once(&mut crowd, &both), passing).await;
        assert_eq!(bank.balances().await, [216, 206]);
    });
}

#[test]
fn a_transaction_whose_client_leaves_while_it_waits_at_a_door_is_not_run() {
    // The second has no template.
    let speculated = "UPDATE accounts SET balance = balance + 1 + 0 * (1000 * random())::int WHERE id = bob RETURNING balance";
    for sql in [PAY_BOB, speculated] {
        tell(async |bank| {
            let mut crowd = crowd_for(bank, 100, sql, MILLISECOND).await;
            let mut holder = bank.holder(HOLD_BOB).await;
            drop(bank.stalled(SECOND / 2, run_once(&mut crowd, sql)).await);
            drop(crowd);
            bank.sim.sleep(SECOND).await;
            holder.run("COMMIT").await.unwrap();
            bank.sim.sleep(SECOND).await;
            assert_eq!(bank.balances().await[1], 106, "{sql}");
        });
    }
}

/// With all of them under way, most would be refused for one another.
#[test]
fn few_numbered_transfers_draw_in_vain_however_many_clients_send_them() {
    const PURSES: usize = 4000;
    const CLIENTS: usize = 800;
    tell_catching(&["draw-without-a-bound"], async |bank| {
        let schema = format!(
            "CREATE TABLE posts (id serial PRIMARY KEY); CREATE TABLE purses (id int PRIMARY KEY, cents bigint); \
             INSERT INTO purses SELECT generate_series(0, {PURSES}), 0"
        );
        bank.teller().await.run(&schema).await.unwrap();
        let transfer = || {
            let low = bank.sim.random().below(PURSES);
            let high = low + 1 + bank.sim.random().below(PURSES - low);
            let pay = |id| format!("UPDATE purses SET cents = cents + 1 WHERE id = {id}");
            format!(
                "{}; {}; INSERT INTO posts DEFAULT VALUES",
                pay(low),
                pay(high)
            )
        };
        let mut crowd = crowd_for(bank, CLIENTS, &transfer(), MILLISECOND).await;
        let mut retries_in = async |rounds: usize| {
            let before = bank.retries().await;
            let send = async |teller: &mut Teller| {
                for _ in 0..rounds {
                    teller.run(&transfer()).await.unwrap();
                }
            };
            join_all(crowd.iter_mut().map(send)).await;
            (bank.retries().await - before) as usize
        };
        retries_in(3).await;
        let retries = retries_in(2).await;
        assert!(retries < 2 * CLIENTS / 4, "{retries}");
    });
}

/// The machines are so slow that a wave of all who are waiting would run out of time before any had prepared.
#[test]
fn waves_that_are_too_large_to_finish_in_time_become_smaller() {
    tell_catching(&["keep-waves-large"], async |bank| {
        let table = "CREATE TABLE posts (id serial PRIMARY KEY)";
        bank.teller().await.run(table).await.unwrap();
        let post = "UPDATE accounts SET balance = balance + 1 WHERE id = bob; INSERT INTO posts DEFAULT VALUES";
        let mut crowd = crowd_for(bank, 400, post, MILLISECOND).await;
        run_once(&mut crowd, post).await;
        let before = bank.plain_calls("UPDATE").await;
        bank.sim.set_computing(Computing {
            longest_poll: Duration::ZERO,
            unit_of_effort: Duration::from_nanos(1500),
        });
        run_once(&mut crowd, post).await;
        assert_eq!(bank.plain_calls("UPDATE").await, before);
    });
}
