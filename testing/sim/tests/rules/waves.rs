//! Numbered transactions that all add to one ordinary row share their turns at it.

use std::num::NonZeroU8;
use std::time::Duration;

use futures_lite::future::{or, zip};
use futures_util::future::join_all;
use node::Settings;
use rpc::Method;
use simhost::{Conditions, Fate};

use crate::stage::{
    Bank, Bob, MILLISECOND, Passage, SECOND, Teller, count_sent, divert, tell, tell_after_each,
    tell_catching, tell_with,
};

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

/// Nine threads have three commit queues. If each made its own waves, there would be six to a round, and not two.
#[test]
fn all_of_a_coordinators_commit_queues_share_their_waves() {
    let settings = Settings {
        threads: NonZeroU8::new(9).unwrap(),
        ..Settings::default()
    };
    tell_with(settings, &[], async |bank| {
        let mut crowd = gather_a_crowd(bank).await;
        post_in_order(&mut crowd).await;
        let waves = count_sent(
            &bank.cluster,
            &bank.cluster.coordinators[0],
            Method::Prepare,
        );
        post_in_order(&mut crowd).await;
        assert!((EACH..2 * EACH).contains(&waves.get()), "{}", waves.get());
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

#[test]
fn the_last_of_a_crowd_goes_back_to_backdating_its_locks() {
    let delays = [0, 7, 19, 31, 53, 71].map(|it| it * MILLISECOND);
    tell_after_each(&delays, &["stay-in-waves-alone"], async |bank| {
        let mut crowd = gather_a_crowd(bank).await;
        bank.slow_down_oracles(10 * HOP);
        post_in_order(&mut crowd).await;
        let (whole, began) = (format!("{PAY}; {POST}"), bank.sim.now());
        while bank.sim.now() - began < SECOND {
            integer(&mut crowd[0], &whole).await;
        }
        let coordinator = &bank.cluster.coordinators[0];
        let proxies = count_sent(&bank.cluster, coordinator, Method::Prepare);
        for _ in 0..EACH {
            integer(&mut crowd[0], &whole).await;
        }
        assert_eq!(proxies.get(), 0);
    });
}

const PURSES: usize = 16;

async fn open_purses(teller: &mut Teller) {
    let purses = format!(
        "CREATE TABLE purses (id int PRIMARY KEY, cents bigint); \
         INSERT INTO purses SELECT generate_series(1, {PURSES}), 0"
    );
    teller.run(&purses).await.unwrap();
}

fn pay_purse(purse: usize) -> String {
    format!("UPDATE purses SET cents = cents + 1 WHERE id = {purse}")
}

/// Its commit's timestamp, and its number.
async fn post_between(teller: &mut Teller, purses: [usize; 2]) -> (i64, i64) {
    let [low, high] = purses.map(pay_purse);
    let number = integer(teller, &format!("{low}; {high}; {POST}")).await;
    (
        integer(teller, "SELECT ledgerline.last_commit_timestamp()").await,
        number,
    )
}

/// The purse of each rank is about half as busy as that of half its rank, as by Zipf's law. Ranks and ids are unrelated.
#[test]
fn nobody_starves_among_many_busy_rows_and_each_row_has_its_numbers_in_order() {
    tell(async |bank| {
        let mut crowd = gather_a_crowd(bank).await;
        open_purses(&mut crowd[0]).await;
        for teller in &mut crowd {
            post_between(teller, [1, 2]).await;
        }
        let random = bank.sim.random();
        let any_purse = || {
            let scale = 1 << random.below(5);
            1 + (7 * random.below(scale) + 5) % PURSES
        };
        let post_all = async |teller: &mut Teller| {
            let mut posts = Vec::new();
            while posts.len() < 2 * EACH {
                let (mut purses, began) = ([any_purse(), any_purse()], bank.sim.now());
                purses.sort_unstable();
                if purses[0] != purses[1] {
                    let post = post_between(teller, purses).await;
                    posts.push((post, purses, bank.sim.now() - began));
                }
            }
            posts
        };
        let began = bank.sim.now();
        let mut posts = join_all(crowd.iter_mut().map(post_all)).await.concat();
        let each = (bank.sim.now() - began) / posts.len() as u32;
        let slowest = posts.iter().map(|it| it.2).max().unwrap();
        assert!(
            each < 3 * HOP && slowest < 300 * HOP,
            "{each:?}, {slowest:?}"
        );
        posts.sort_unstable();
        for purse in 1..=PURSES {
            let own = posts.iter().filter(|it| it.1.contains(&purse));
            assert!(own.map(|it| it.0.1).is_sorted(), "{purse}: {posts:?}");
        }
    });
}

/// Each of two purses is always held by a running transaction, with another queued behind it.
#[test]
fn a_transfer_between_two_rows_that_are_never_free_gets_its_turn() {
    tell_catching(&["pass-over-for-ever"], async |bank| {
        let mut crowd = gather_a_crowd(bank).await;
        let (teller, holders) = crowd[..5].split_first_mut().unwrap();
        open_purses(teller).await;
        for _ in 0..3 {
            post_between(teller, [1, 2]).await;
        }
        let hold = async |(place, holder): (usize, &mut Teller)| {
            loop {
                holder.run("BEGIN").await.unwrap();
                holder.run(&pay_purse(1 + place % 2)).await.unwrap();
                bank.sim.sleep(20 * HOP).await;
                holder.run("COMMIT").await.unwrap();
            }
        };
        let holding = join_all(holders.iter_mut().enumerate().map(hold));
        let posting = async {
            bank.sim.sleep(100 * HOP).await;
            for _ in 0..5 {
                bank.within(SECOND, post_between(teller, [1, 2])).await;
            }
        };
        or(posting, async { drop(holding.await) }).await;
    });
}

#[test]
fn a_member_whose_other_row_is_held_for_long_keeps_no_wave_waiting() {
    tell_catching(&["wait-for-all-of-a-waves-rows"], async |bank| {
        let mut crowd = gather_a_crowd(bank).await;
        let (mut holder, mut blocked) = (crowd.pop().unwrap(), crowd.pop().unwrap());
        open_purses(&mut holder).await;
        let whole = format!("{}; {PAY}; {POST}", pay_purse(1));
        for _ in 0..3 {
            integer(&mut blocked, &whole).await;
        }
        post_in_order(&mut crowd).await;
        holder.run("BEGIN").await.unwrap();
        holder.run(&pay_purse(1)).await.unwrap();
        let post_all = async |teller: &mut Teller| {
            for _ in 0..EACH {
                bank.within(200 * HOP, post(teller)).await;
            }
        };
        let others = async {
            join_all(crowd.iter_mut().map(post_all)).await;
            let last = integer(&mut holder, "SELECT max(id) FROM posts").await;
            holder.run("COMMIT").await.unwrap();
            last
        };
        let (number, last) = zip(integer(&mut blocked, &whole), others).await;
        assert!(number > last);
    });
}
