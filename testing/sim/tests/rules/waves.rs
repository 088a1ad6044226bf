//! Numbered transactions that all add to one ordinary row share their turns at it.

use std::time::Duration;

use futures_lite::future::zip;
use futures_util::future::join_all;
use rpc::Method;
use simhost::{Conditions, Fate};

use crate::stage::{Bank, Bob, MILLISECOND, Passage, Teller, divert, tell, tell_catching};

const CLIENTS: usize = 24;
const EACH: usize = 12;
const HOP: Duration = MILLISECOND;
const PAY: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = bob";
const POST: &str = "INSERT INTO posts DEFAULT VALUES RETURNING id";

async fn integer(teller: &mut Teller, sql: &str) -> i64 {
    teller.run(sql).await.unwrap().integers()[0][0]
}

/// Its commit's timestamp, and its number.
async fn post(teller: &mut Teller) -> (i64, i64) {
    let number = integer(teller, &format!("{PAY}; {POST}")).await;
    (
        integer(teller, "SELECT ledgerline.last_commit_timestamp()").await,
        number,
    )
}

/// Clients of both coordinators, which have their plans.
async fn gather_a_crowd(bank: &Bank<'_>) -> Vec<Teller> {
    let table = "CREATE TABLE posts (id serial PRIMARY KEY)";
    bank.teller().await.run(table).await.unwrap();
    let mut crowd = Vec::new();
    for _ in 0..CLIENTS / 2 {
        crowd.extend([bank.teller().await, bank.reader().await]);
    }
    for teller in &mut crowd {
        teller
            .run("ROLLBACK; SET default_transaction_isolation = 'read committed'")
            .await
            .unwrap();
        post(teller).await;
    }
    bank.cluster.network.set_conditions(Conditions {
        latency: HOP / 2..=HOP,
        ..Conditions::default()
    });
    crowd
}

async fn post_in_order(crowd: &mut [Teller]) {
    let post_all = async |teller: &mut Teller| {
        let mut posts = Vec::new();
        for _ in 0..EACH {
            posts.push(post(teller).await);
        }
        posts
    };
    let mut posts = join_all(crowd.iter_mut().map(post_all)).await.concat();
    posts.sort_unstable();
    assert!(
        posts.is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1),
        "{posts:?}"
    );
}

#[test]
fn a_crowd_holds_its_row_for_few_hops_each_and_commits_in_the_order_of_its_numbers() {
    tell_catching(&["decide-a-wave-in-any-order"], async |bank| {
        let mut crowd = gather_a_crowd(bank).await;
        let (began, [_, before]) = (bank.sim.now(), bank.balances().await);
        post_in_order(&mut crowd).await;
        let each = (bank.sim.now() - began) / (CLIENTS * EACH) as u32;
        assert!(each < 3 * HOP, "{each:?}");
        assert_eq!(bank.balances().await[1], before + (CLIENTS * EACH) as i64);
    });
}

#[test]
fn that_order_outlasts_the_rows_leader() {
    for (after_hops, is_gentle) in (40..56).step_by(2).zip([false, true].into_iter().cycle()) {
        tell(async |bank| {
            let mut crowd = gather_a_crowd(bank).await;
            let fault = async {
                bank.sim.sleep(after_hops * HOP).await;
                match is_gentle {
                    true => bank.hand_over(bank.group(Bob)).await,
                    false => bank.kill_leader(Bob).await,
                }
            };
            zip(post_in_order(&mut crowd), fault).await;
        });
    }
}

/// So a poller can use one to learn that no number up to the last that was drawn is still to come.
#[test]
fn an_outsiders_addition_waits_for_a_whole_wave() {
    tell_catching(&["add-beside-a-wave"], async |bank| {
        let (mut crowd, cluster) = (gather_a_crowd(bank).await, &bank.cluster);
        post_in_order(&mut crowd).await;
        let [member, outsider, ..] = &mut crowd[..] else {
            unreachable!()
        };
        bank.sim.sleep(20 * HOP).await;
        let decide = Passage::Sent(Method::LogDecisions);
        divert(cluster, &cluster.coordinators[0], decide, Fate::Hold);
        let first = bank.stalled(30 * HOP, post(member)).await;
        let second = bank.stalled(30 * HOP, outsider.run(PAY)).await;
        cluster.network.release();
        first.await;
        second.await.unwrap();
    });
}

#[test]
fn a_crowd_that_has_all_failed_at_once_comes_back_to_waves() {
    tell(async |bank| {
        let mut crowd = gather_a_crowd(bank).await;
        let fault = async {
            bank.sim.sleep(45 * HOP).await;
            bank.kill_leader(Bob).await
        };
        zip(post_in_order(&mut crowd), fault).await;
        let began = bank.sim.now();
        post_in_order(&mut crowd).await;
        let each = (bank.sim.now() - began) / (CLIENTS * EACH) as u32;
        assert!(each < 3 * HOP, "{each:?}");
    });
}
