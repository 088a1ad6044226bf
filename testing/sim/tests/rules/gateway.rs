//! A coordinator's threads share their batches to the oracle, and each still gets its own answers.

use std::collections::BTreeSet;

use base::{GroupId, SlotRange, Timestamp};
use bytes::Bytes;
use futures_lite::future::zip;
use futures_util::future::join_all;
use oracle::{Client, Decision, Gateway, Outcome, Verdict};

use crate::oracle_log::{client, primary, timestamp_in};
use crate::oracle_rows::{carrying, decision, tenure};
use crate::stage::{Bank, SECOND, tell, tell_catching, tell_with};

/// The clients of four threads that have a gateway. All but the first of them to make a batch forward it.
fn threads(bank: &Bank) -> [Client; 4] {
    let (gateway, inbox) = Gateway::open(2);
    (bank.cluster.host()).spawn(client(bank).serve_gateway(inbox));
    let threads = [(); 4].map(|()| client(bank));
    (threads.iter()).for_each(|it| it.use_gateway(gateway.clone()));
    threads
}

/// One for each thread, asked for together.
async fn timestamps(threads: &[Client]) -> Vec<Timestamp> {
    let stamps = join_all(threads.iter().map(Client::now)).await;
    Vec::from_iter(stamps.into_iter().map(|it| it.unwrap().timestamp))
}

#[test]
fn forwarded_batches_share_no_timestamp_name_or_ticket() {
    tell_catching(&["give-forwarded-batches-one-timestamp"], async |bank| {
        let (threads, mut seen) = (threads(bank), BTreeSet::new());
        for round in 0..6 {
            let before = bank.now().await;
            let mut issued = Vec::new();
            // Spares come with timestamps, and also with decisions.
            if round % 2 == 0 {
                issued = timestamps(&threads).await;
                assert!(issued.iter().all(|it| *it > before));
            } else {
                join_all(threads.iter().map(|it| it.report(&[]))).await;
            }
            for thread in &threads {
                let names = std::iter::from_fn(|| thread.spare());
                issued.extend(names.map(|it| it.timestamp));
                issued.extend(std::iter::from_fn(|| thread.spare_ticket()).map(|it| it.0));
            }
            assert!(!issued.is_empty() && issued.into_iter().all(|it| seen.insert(it)));
        }
    });
}

#[test]
fn forwarded_decisions_keep_their_own_verdicts_rows_and_gaps() {
    const GAP: u32 = 1000;
    let bugs = ["carry-forwarded-rows-for-another-thread"];
    tell_with(carrying(), &bugs, async |bank| {
        let (threads, oracle) = (threads(bank), &client(bank));
        let leader = tenure(GroupId(1000), (1, 5), SlotRange::ALL);
        oracle.take_over(leader, Timestamp::ZERO).await.unwrap();
        let mut decisions = Vec::new();
        for rows in ["first", "second", "aborted", "last"] {
            decisions.push(decision(oracle, &[(leader, rows.as_bytes())]).await);
        }
        oracle.abort(decisions[2].ticket).await.unwrap();
        decisions[3].gap = GAP;

        let decide = |(thread, it): (&Client, &Decision)| thread.decide(it.clone());
        let verdicts = join_all(threads.iter().zip(&decisions).map(decide)).await;
        assert_eq!(verdicts[2], Ok(Verdict::Decided(Outcome::Aborted)));
        let at = |place: usize| timestamp_in(verdicts[place].unwrap());
        assert_eq!(at(3).0 - at(1).0, u64::from(GAP) + 2, "they shared a batch");
        let commits = oracle.take_over(leader, Timestamp::ZERO).await.unwrap();
        let carried =
            BTreeSet::from_iter(commits.into_iter().map(|it| (it.ticket, it.at, it.rows)));
        let expected = [(0, "first"), (1, "second"), (3, "last")]
            .map(|(place, rows)| (decisions[place].ticket, at(place), Bytes::from(rows)));
        assert_eq!(carried, expected.into());
        assert!(threads.iter().all(|it| it.position().index > 0));
    });
}

#[test]
fn threads_that_forward_learn_of_a_new_primary_and_of_how_long_there_was_none() {
    tell(async |bank| {
        let threads = threads(bank);
        let before = timestamps(&threads).await;
        bank.cluster.oracles.iter().for_each(|it| it.crash());
        let outage = async {
            bank.sim.sleep(SECOND).await;
            assert!(threads.iter().all(|it| it.lost_for() >= SECOND / 2));
            bank.cluster.oracles.iter().for_each(|it| it.start());
        };
        let (after, ()) = zip(timestamps(&threads), outage).await;
        assert!(after.iter().min() > before.iter().max());
        for thread in &threads {
            assert!(thread.lost_for().is_zero());
            assert_eq!(thread.likely_primary(), primary(bank).address());
        }
    });
}
