//! Change feeds and backups have every carried commit once, whatever becomes of the leaders that marked it.

use std::cell::Cell;
use std::rc::Rc;

use rpc::Method;
use sim::Operator;
use simhost::{Fate, Sim};

use super::between_resolves;
use crate::backups::{back_up, restored};
use crate::stage::{Bank, Bob, Passage, SECOND, tap};

#[derive(Clone, Copy, Debug)]
enum Upset {
    Nothing,
    Handover,
    Split,
    Crash,
}

const UPSETS: [Upset; 4] = [Upset::Nothing, Upset::Handover, Upset::Split, Upset::Crash];

impl Bank<'_> {
    /// Moves 10 from Alice to Bob in a carried commit of which no shard is told, and then upsets Bob's shard.
    async fn transfer_unheard(&self, upset: Upset) {
        self.await_marks().await;
        let (mut teller, prepares) = (self.carried_teller().await, Rc::new(Cell::new(0)));
        let counter = prepares.clone();
        tap(
            &self.cluster,
            &self.cluster.coordinators[0],
            move |passages| {
                counter.update(|it| {
                    it + usize::from(passages.contains(&Passage::Sent(Method::Prepare)))
                });
                match passages.contains(&Passage::Sent(Method::Finish)) {
                    true => Fate::Lose,
                    false => Fate::Deliver,
                }
            },
        );
        let debit = "UPDATE accounts SET balance = balance - 10 WHERE id = alice";
        let credit = "UPDATE accounts SET balance = balance + 10 WHERE id = bob";
        teller.each(&["BEGIN", debit, credit, "COMMIT"]).await;
        self.sim.sleep(SECOND / 100).await;
        self.cluster.network.release();
        assert_eq!(prepares.get(), 0);
        match upset {
            Upset::Nothing => {}
            Upset::Handover => drop(self.hand_over(self.group(Bob)).await),
            Upset::Split => self.split_off(self.halves()[1]).await,
            Upset::Crash => drop(self.kill_leader(Bob).await),
        }
    }
}

#[test]
fn a_backup_has_both_halves_of_a_commit_that_no_shard_had_logged() {
    for upset in UPSETS {
        let sim = Sim::new(0);
        let repository = sim.run(async {
            let bank = Bank::open(&sim, between_resolves()).await;
            bank.transfer_unheard(upset).await;
            back_up(&Operator::new(&sim, "operator", &bank.cluster)).await
        });
        drop(sim);
        let balances = restored(&repository, None, "SELECT balance FROM accounts ORDER BY 1");
        assert_eq!(balances, [[90], [100], [110]], "{upset:?}");
    }
}

#[test]
fn a_feed_gives_both_halves_of_such_a_commit_once() {
    for upset in UPSETS {
        super::tell(super::carrying(), &[], async |bank| {
            let mut reader = bank.teller().await;
            reader
                .each(&["SELECT pg_create_logical_replication_slot('s', 'test_decoding')"])
                .await;
            bank.transfer_unheard(upset).await;
            let balances = "SELECT substring(data FROM '[0-9]+$')::int \
                            FROM pg_logical_slot_get_changes('s', NULL, NULL) \
                            WHERE data LIKE 'table%' AND data NOT LIKE '%:100'";
            assert_eq!(
                reader.run(balances).await.unwrap().integers(),
                [[90], [110]],
                "{upset:?}"
            );
            assert!(reader.run(balances).await.unwrap().integers().is_empty());
        });
    }
}
