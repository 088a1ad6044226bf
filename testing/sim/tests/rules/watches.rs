//! A serializable transaction commits before all who change what it has read, or not at all.

use std::time::Duration;

use base::{KeySpan, SlotRange};
use node::Settings;
use oracle::Verdict;
use protocol::{Outcome, Rows};
use rpc::Method;
use simhost::Fate;

use crate::stage::{
    Bank, Bob, Carol, MILLISECOND, Passage, Puppet, SECOND, divert, state, tell_catching, tell_with,
};

/// Longer than an election or a split.
const SPAN: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, PartialEq)]
pub enum Read {
    Key,
    Table,
}

impl Bank<'_> {
    /// A transaction that has read Bob's row, and has a watch on it.
    pub async fn watcher(&self, read: Read) -> Puppet<'_> {
        let (watcher, key) = (self.begin().await, self.key(Bob));
        let rows = match read {
            Read::Key => Rows::Keys(vec![key]),
            Read::Table => Rows::Span(SlotRange::ALL, KeySpan::table(key.table())),
        };
        watcher
            .watch(Bob, watcher.watch_on(rows, SPAN))
            .await
            .unwrap();
        watcher
    }

    /// A change to Bob's row that is prepared, beside other additions or under the row's lock.
    async fn prepared_credit(&self, is_addition: bool) -> Puppet<'_> {
        match is_addition {
            true => self.prepared_addition(10).await.unwrap(),
            false => self.prepared_transfer().await,
        }
    }
}

fn in_every_form(bugs: &[&'static str], story: impl AsyncFn(&Bank, Read, bool)) {
    for read in [Read::Key, Read::Table] {
        for is_addition in [false, true] {
            tell_catching(bugs, async |bank| story(bank, read, is_addition).await);
        }
    }
}

#[test]
fn a_watcher_loses_to_a_rival_that_commits_first() {
    let bugs = ["ignore-rivals", "verify-past-a-prepared-row"];
    in_every_form(&bugs, async |bank, read, is_addition| {
        let rival = bank.prepared_credit(is_addition).await;
        let watcher = bank.watcher(read).await;
        rival.commit().await;
        assert!(watcher.is_invalidated().await);
    });
}

#[test]
fn a_watch_outlasts_the_abort_of_its_transactions_other_ticket() {
    in_every_form(
        &["finish-another-ticket"],
        async |bank, read, is_addition| {
            let watcher = bank.watcher(read).await;
            let other = watcher.with_new_ticket().await;
            let watch = other.watch_on(Rows::Keys(vec![bank.key(Bob)]), SPAN);
            assert!(other.watch(Bob, watch).await.is_err());
            other.finish(Outcome::Aborted).await;
            bank.prepared_credit(is_addition).await.commit().await;
            assert!(watcher.is_invalidated().await);
        },
    );
}

#[test]
fn a_watcher_that_loses_as_it_prepares_is_told_so_and_not_that_its_locks_are_lost() {
    tell_catching(&["resolve-an-abort"], async |bank| {
        let watcher = bank.watcher(Read::Key).await;
        watcher.add(Carol, 1).await.unwrap();
        watcher.prepare(Carol).await.unwrap();
        let rival = bank.prepared_credit(false).await;
        rival.finish(Outcome::Committed(rival.commit().await)).await;
        // Its shard resolves several times, and then its prepare arrives again.
        bank.sim.sleep(SECOND).await;
        watcher.prepare(Carol).await.unwrap();
        assert!(watcher.is_invalidated().await);
    });
}

#[test]
fn a_watcher_loses_to_a_later_writer_that_commits_first() {
    let bugs = ["ignore-watchers", "tell-of-no-watcher"];
    in_every_form(&bugs, async |bank, read, is_addition| {
        let watcher = bank.watcher(read).await;
        bank.prepared_credit(is_addition).await.commit().await;
        assert!(watcher.is_invalidated().await);
    });
}

#[test]
fn a_watcher_that_asks_first_commits_and_so_does_the_writer() {
    in_every_form(&[], async |bank, read, is_addition| {
        let early = bank.watcher(read).await;
        let writer = bank.prepared_credit(is_addition).await;
        let late = bank.watcher(read).await;
        let order = [
            early.commit().await,
            late.commit().await,
            writer.commit().await,
        ];
        assert!(order.is_sorted());
    });
}

#[test]
fn a_watcher_minds_no_commit_that_its_snapshot_shows_and_no_other_row() {
    tell_catching(&[], async |bank| {
        bank.prepared_transfer().await.commit().await;
        let (watcher, other) = (bank.watcher(Read::Key).await, bank.begin().await);
        other.add(Carol, 1).await.unwrap();
        other.prepare(Carol).await.unwrap();
        other.commit().await;
        watcher.commit().await;
    });
}

#[test]
fn a_watcher_loses_to_a_writer_whose_rows_have_spilled() {
    let large = "UPDATE accounts SET balance = 0 WHERE id = bob; \
                 INSERT INTO accounts SELECT generate_series(100, 199), 1";
    let mut settings = Settings::default();
    settings.shard.spill_bytes = 256;
    for read in [Read::Key, Read::Table] {
        tell_with(settings.clone(), &["tell-of-no-watcher"], async |bank| {
            let mut writer = bank.holder(large).await;
            let watcher = bank.watcher(read).await;
            writer.run("COMMIT").await.unwrap();
            assert!(watcher.is_invalidated().await);
        });
        tell_with(settings.clone(), &["ignore-rivals"], async |bank| {
            let (cluster, mut rival) = (&bank.cluster, bank.holder(large).await);
            let decision = Passage::Sent(Method::LogDecisions);
            divert(cluster, &cluster.coordinators[1], decision, Fate::Hold);
            let committing = bank.stalled(50 * MILLISECOND, rival.run("COMMIT")).await;
            let watcher = bank.watcher(read).await;
            cluster.heal();
            committing.await.unwrap();
            assert!(watcher.is_invalidated().await);
        });
    }
}

/// The watch is lost by `mishap`, so the writer hears nothing of it.
fn outlasts(bugs: &[&'static str], mishap: impl AsyncFn(&Bank)) {
    for read in [Read::Key, Read::Table] {
        tell_catching(bugs, async |bank| {
            let watcher = bank.watcher(read).await;
            mishap(bank).await;
            bank.prepared_transfer().await.commit().await;
            assert_eq!(watcher.decide().await, Verdict::PastDeadline);
        });
    }
}

#[test]
fn no_writer_commits_within_a_watch_that_died_with_its_leader() {
    let bugs = ["ignore-earlier-lease", "ignore-the-deadline"];
    outlasts(&bugs, async |bank| bank.kill_leader(Bob).await.start());
}

#[test]
fn nor_within_one_whose_leader_has_handed_over() {
    outlasts(&["shorten-a-lease-below-a-watch"], async |bank| {
        bank.hand_over(bank.group(Bob)).await;
    });
}

#[test]
fn nor_at_either_half_of_a_shard_that_has_split() {
    for account in [Bob, Carol] {
        outlasts(&["shorten-a-lease-below-a-watch"], async |bank| {
            bank.split_off(account).await;
        });
    }
}

#[test]
fn a_watch_holds_up_the_halves_of_a_split_for_only_a_moment() {
    let mut settings = Settings::default();
    // The oracle leaps by up to half of this.
    settings.oracle.window = 4 * SPAN;
    for account in [Bob, Carol] {
        let bugs = ["wait-out-an-inherited-lease"];
        tell_with(settings.clone(), &bugs, async |bank| {
            let watcher = bank.watcher(Read::Key).await;
            bank.split_off(account).await;
            let transfer = async { bank.prepared_transfer().await.commit().await };
            let host = bank.sim.host();
            host.timeout(150 * MILLISECOND, transfer).await.unwrap();
            assert_eq!(watcher.decide().await, Verdict::PastDeadline);
        });
    }
}

#[test]
fn a_silent_coordinators_watch_lasts_until_its_deadline_and_no_longer() {
    tell_catching(&["sweep-a-watch"], async |bank| {
        let (first, second) = (
            bank.watcher(Read::Key).await,
            bank.watcher(Read::Table).await,
        );
        first.fall_silent();
        second.fall_silent();
        bank.sim.sleep(SPAN / 2).await;
        bank.pay_bob().await;
        assert!(first.is_invalidated().await && second.is_invalidated().await);

        bank.sim.sleep(SPAN).await;
        let writer = bank.begin_blind().await;
        let (_, prepared) = bank.call(Bob, writer.fused(Bob, 1)).await.unwrap();
        assert_eq!(prepared.watchers, []);
    });
}

#[test]
fn a_watch_that_has_run_out_and_been_lost_is_set_again() {
    for is_changed in [false, true] {
        let bugs: &[_] = if is_changed {
            &["renew-a-lost-watch"]
        } else {
            &[]
        };
        tell_catching(bugs, async |bank| {
            let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
            let skew = "BEGIN ISOLATION LEVEL SERIALIZABLE; \
                        SELECT balance FROM accounts WHERE id = bob; \
                        UPDATE accounts SET balance = 0 WHERE id = alice";
            teller.run(skew).await.unwrap();
            let decision = Passage::Sent(Method::LogDecisions);
            divert(cluster, &cluster.coordinators[0], decision, Fate::Hold);
            let committing = bank.stalled(20 * MILLISECOND, teller.run("COMMIT")).await;
            bank.hand_over(bank.group(Bob)).await;
            let name = if is_changed { "bob" } else { "carol" };
            let write = format!("UPDATE accounts SET balance = 0 WHERE id = {name}; COMMIT");
            bank.within(SECOND, bank.holder(&write)).await;
            cluster.heal();
            let outcome = committing.await;
            assert_eq!(
                outcome.is_err().then(|| state(outcome)).as_deref(),
                is_changed.then_some("40001")
            );
        });
    }
}

#[test]
fn a_serializable_commit_that_was_given_up_for_its_silence_blames_no_rival() {
    tell_catching(&[], async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        let work = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(balance) FROM accounts; \
                    UPDATE accounts SET balance = 0 WHERE id = alice";
        teller.run(work).await.unwrap();
        let decision = Passage::Sent(Method::LogDecisions);
        divert(cluster, &cluster.coordinators[0], decision, Fate::Hold);
        let committing = bank.stalled(3 * SECOND, teller.run("COMMIT")).await;
        cluster.heal();
        let failure = format!("{:?}", committing.await.unwrap_err());
        assert!(failure.contains("failed or stalled"), "{failure}");
    });
}
