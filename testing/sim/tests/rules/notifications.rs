//! LISTEN and NOTIFY between coordinators, under faults.

use futures_util::future::{join, join_all};
use sim::Protocol;

use crate::stage::*;

/// On the second coordinator.
async fn listener(bank: &Bank<'_>) -> Teller {
    bank.holder("LISTEN news; COMMIT").await
}

async fn heard(listener: &mut Teller) -> Vec<String> {
    let replies = listener
        .client
        .send(&["SELECT".into()], Protocol::Simple)
        .await;
    assert!(replies.failure.is_none(), "{replies:?}");
    replies.notifications
}

#[test]
fn each_commit_is_heard_once_and_in_order_through_retries_and_failovers() {
    tell_catching(&["notify-without-the-lock"], async |bank| {
        let (mut far, mut near) = (listener(bank).await, bank.teller().await);
        near.run("LISTEN news").await.unwrap();
        let send = async |(tag, account)| {
            let sql = format!(
                "WITH paid AS (UPDATE accounts SET balance = balance + 1 WHERE id = {account} RETURNING balance) \
                 SELECT pg_notify('news', '{tag}' || balance) FROM paid"
            );
            for _ in 0..60 {
                let _may_meet_a_failover = bank.teller().await.run(&sql).await;
                bank.sim.sleep(20 * MILLISECOND).await;
            }
        };
        let senders = [("a", "alice"), ("a", "alice"), ("b", "bob"), ("b", "bob")];
        let faults = async {
            for account in [Alice, Bob, Carol] {
                bank.sim.sleep(100 * MILLISECOND).await;
                bank.kill_leader(account).await.start();
                bank.cluster.caught_up().await;
            }
        };
        join(join_all(senders.map(send)), faults).await;
        bank.settled().await;

        let all = heard(&mut far).await;
        assert_eq!(heard(&mut near).await, all);
        for (tag, last) in ["a", "b"].into_iter().zip(bank.balances().await) {
            let balances = all
                .iter()
                .filter_map(|it| it.strip_prefix(tag)?.parse::<i64>().ok());
            assert!(last > 150);
            assert_eq!(Vec::from_iter(balances), Vec::from_iter(101..=last));
        }
    });
}

#[test]
fn a_coordinator_that_was_frozen_catches_up_or_ends_its_listeners() {
    tell_catching(&["skip-missed-notifications"], async |bank| {
        let (mut listener, mut sender) = (listener(bank).await, bank.teller().await);
        let [first, second] = [0, 1].map(|it| &bank.cluster.coordinators[it]);
        let mut notify_unheard = async |apart, clock_step| {
            second.pause();
            for payload in 1..=3 {
                bank.sim.sleep(apart).await;
                first.set_wall_clock_forward(clock_step);
                sender
                    .run(&format!("NOTIFY news, '{payload}'"))
                    .await
                    .unwrap();
            }
            second.resume();
        };
        // A sender's clock has no say in when pages expire.
        notify_unheard(MILLISECOND, 400 * SECOND).await;
        assert_eq!(heard(&mut listener).await, ["1", "2", "3"]);
        notify_unheard(301 * SECOND, SECOND).await;
        assert_eq!(
            bank.within(SECOND, listener.client.last_words()).await,
            "08006"
        );
    });
}

#[test]
fn a_listener_that_never_leaves_its_transaction_harms_only_itself() {
    tell(async |bank| {
        let (mut stuck, mut sender) = (listener(bank).await, bank.teller().await);
        let flood = |count| {
            format!(
                "SELECT count(pg_notify('news', rpad(n::text, 7999))) FROM generate_series(1, {count}) n"
            )
        };
        stuck.run("BEGIN").await.unwrap();
        assert_eq!(state(sender.run(&flood(5000)).await), "54000");
        for _ in 0..9 {
            sender.run(&flood(1000)).await.unwrap();
        }
        // An error for the COMMIT would say that it had left no trace.
        stuck.run("COMMIT").await.unwrap();
        assert_eq!(
            bank.within(SECOND, stuck.client.last_words()).await,
            "53200"
        );
    });
}

#[test]
fn a_listen_outlives_the_retry_of_what_follows_it() {
    tell(async |bank| {
        let (mut client, pay) = (
            bank.teller().await,
            "UPDATE accounts SET balance = balance + 1",
        );
        let mut rival = bank.holder(pay).await;
        client.run("BEGIN; LISTEN news").await.unwrap();
        let rest = format!("TABLE accounts; {pay}; COMMIT");
        let rest = bank.stalled(100 * MILLISECOND, client.run(&rest)).await;
        rival.run("COMMIT").await.unwrap();
        rest.await.unwrap();
        rival.run("NOTIFY news, 'after'").await.unwrap();
        assert_eq!(heard(&mut client).await, ["after"]);
    });
}

#[test]
fn a_sender_whose_coordinator_dies_is_heard_only_if_it_committed() {
    tell(async |bank| {
        let mut listener = listener(bank).await;
        let mut outcomes = std::collections::BTreeSet::new();
        for micros in (0..40).map(|it| 1 + it * it * 20) {
            let (mut sender, [before, _]) = (bank.teller().await, listener.balances().await);
            let sql = "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = alice; NOTIFY news, 'paid'";
            sender.run(sql).await.unwrap();
            let dying = async {
                bank.sim
                    .sleep(std::time::Duration::from_micros(micros))
                    .await;
                bank.cluster.coordinators[0].crash();
            };
            futures_lite::future::or(dying, async {
                let _may_be_unknown = sender.run("COMMIT").await;
                std::future::pending().await
            })
            .await;
            bank.cluster.coordinators[0].start();
            bank.sim.sleep(5 * SECOND).await;
            let notifications = heard(&mut listener).await;
            let paid = listener.balances().await[0] - before;
            assert_eq!(notifications.len() as i64, paid);
            outcomes.insert(paid);
        }
        assert_eq!(Vec::from_iter(outcomes), [0, 1]);
    });
}

#[test]
fn a_notification_is_refused_with_its_transaction_while_the_disks_are_full() {
    tell(async |bank| {
        let (mut listener, mut sender) = (listener(bank).await, bank.teller().await);
        bank.leave_free(300).await;
        assert_eq!(state(sender.run("NOTIFY news, 'refused'").await), "53100");
        bank.leave_free(5000).await;
        sender.run("NOTIFY news, 'sent'").await.unwrap();
        assert_eq!(heard(&mut listener).await, ["sent"]);
    });
}
