//! Far more writers want one row than it can serve.

use std::cell::Cell;
use std::time::Duration;

use futures_lite::future::{or, zip};
use futures_util::future::join_all;
use sim::Failure;

use crate::stage::{Alice, Bank, Bob, Carol, MILLISECOND, SECOND, Teller, state, tell};

async fn tellers(bank: &Bank<'_>, count: usize) -> Vec<Teller> {
    join_all((0..count).map(|_| bank.teller())).await
}

/// Adds to Bob, and keeps the row to itself for `hold`.
async fn hold_bob(bank: &Bank<'_>, teller: &mut Teller, hold: Duration) -> Result<(), Failure> {
    teller.run("BEGIN").await?;
    let added = teller.add(Bob, 1).await;
    if added.is_ok() {
        bank.sim.sleep(hold).await;
    }
    teller.run("COMMIT").await?;
    added.map(drop)
}

#[test]
fn additions_and_exclusive_writers_on_one_row_do_not_wait_for_each_other_in_turn() {
    tell(async |bank| {
        let (mut adders, mut holders) = (tellers(bank, 100).await, tellers(bank, 40).await);
        let held = Cell::new(0);
        let holding = join_all(holders.iter_mut().map(async |teller| {
            loop {
                hold_bob(bank, teller, 20 * MILLISECOND).await.unwrap();
                held.update(|held| held + 1);
            }
        }));
        // In order of arrival each would wait behind all 40, for a second.
        let adding = join_all(adders.iter_mut().map(async |teller| {
            for _ in 0..10 {
                let began = bank.sim.now();
                teller.transfer(&[(Alice, 1), (Bob, 1)]).await.unwrap();
                assert!(bank.sim.now() - began < SECOND / 4);
            }
        }));
        or(async { drop(adding.await) }, async { drop(holding.await) }).await;
        assert!(held.get() >= 20, "the exclusive writers were shut out");
    });
}

#[test]
fn a_waiter_that_has_lost_its_race_fails_at_once_and_frees_its_other_rows() {
    tell(async |bank| {
        let (mut loser, mut winner) = (bank.teller().await, bank.teller().await);
        let read_bob = "BEGIN; SELECT balance FROM accounts WHERE id = bob";
        loser.run(read_bob).await.unwrap();
        loser.add(Alice, -10).await.unwrap();
        winner.run("BEGIN").await.unwrap();
        winner.add(Bob, 1).await.unwrap();

        // Another is ahead of it in the queue, and will keep the row for a long time.
        let mut slow = bank.teller().await;
        let race = async {
            bank.sim.sleep(SECOND / 10).await;
            let commit = async {
                bank.sim.sleep(SECOND / 10).await;
                winner.run("COMMIT").await.unwrap();
                bank.sim.now()
            };
            let (lost, committed) = zip(loser.add(Bob, 10), commit).await;
            assert_eq!(state(lost), "40001");
            winner.add(Alice, 1).await.unwrap();
            assert!(bank.sim.now() - committed < SECOND / 10);
        };
        zip(hold_bob(bank, &mut slow, 5 * SECOND), race)
            .await
            .0
            .unwrap();
    });
}

#[test]
fn a_waiter_whose_filter_spares_it_a_conflict_is_not_failed() {
    tell(async |bank| {
        let mut waiter = bank.repeatable_reader().await;
        bank.teller().await.add(Carol, 1).await.unwrap();
        let holder = bank.begin().await;
        holder.add(Carol, 1).await.unwrap();
        let update =
            waiter.run("UPDATE accounts SET balance = 0 WHERE id = carol AND balance > 100");
        let release = async {
            bank.sim.sleep(SECOND).await;
            holder.fall_silent();
        };
        assert_eq!(zip(update, release).await.0.unwrap().count(), 0);
    });
}

#[test]
fn a_crowd_that_the_row_cannot_serve_in_time_is_refused_and_leaves_no_trace() {
    tell(async |bank| {
        let (mut crowd, began) = (tellers(bank, 500).await, bank.sim.now());
        let tries = crowd
            .iter_mut()
            .map(|it| hold_bob(bank, it, 10 * MILLISECOND));
        let refusals: Vec<_> = join_all(tries)
            .await
            .into_iter()
            .filter_map(Result::err)
            .collect();
        assert!(bank.sim.now() - began < 4 * SECOND);
        assert!(refusals.iter().all(|it| it.state() == Some("53000")));
        let served = 500 - refusals.len() as i64;
        assert!((100..500).contains(&served));
        assert_eq!(bank.balances().await, [100, 100 + served]);
    });
}

#[test]
fn nobody_in_a_crowd_is_refused_before_two_seconds_whenever_it_came() {
    tell(async |bank| {
        let mut crowd = tellers(bank, 200).await;
        let tries = (0..).zip(&mut crowd).map(async |(place, teller)| {
            bank.sim.sleep(place * MILLISECOND).await;
            let began = bank.sim.now();
            let refusal = hold_bob(bank, teller, 30 * MILLISECOND).await.err();
            refusal.map(|_| bank.sim.now() - began)
        });
        let soonest = join_all(tries).await.into_iter().flatten().min().unwrap();
        assert!(soonest >= 2 * SECOND, "one was refused after {soonest:?}");
    });
}

#[test]
fn a_crowd_behind_one_long_transaction_waits_for_as_long_as_it_takes() {
    tell(async |bank| {
        let (mut long, mut crowd) = (bank.teller().await, tellers(bank, 150).await);
        let queue_up = async {
            bank.sim.sleep(SECOND / 10).await;
            join_all(
                crowd
                    .iter_mut()
                    .map(|it| hold_bob(bank, it, Duration::ZERO)),
            )
            .await
        };
        let (held, waited) = zip(hold_bob(bank, &mut long, 30 * SECOND), queue_up).await;
        assert!(held.is_ok() && waited.iter().all(Result::is_ok));
        assert_eq!(bank.balances().await, [100, 251]);
    });
}

#[test]
fn a_transfer_whose_client_has_left_does_not_queue_again() {
    tell(async |bank| {
        let (mut holder, mut impatient) = (bank.teller().await, bank.teller().await);
        let leaving = async move {
            bank.sim.sleep(100 * MILLISECOND).await;
            let transfer = impatient.transfer(&[(Bob, 7)]);
            assert!(bank.sim.host().timeout(SECOND / 2, transfer).await.is_err());
        };
        let (held, ()) = zip(hold_bob(bank, &mut holder, 2 * SECOND), leaving).await;
        held.unwrap();
        bank.sim.sleep(SECOND).await;
        assert_eq!(bank.balances().await, [100, 101]);
    });
}
