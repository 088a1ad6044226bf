//! What a read costs does not grow with history. Cost is counted in reads of the store, not in time.

use std::ops::RangeInclusive;

use crate::stage::{Alice, Bank, Bob, Teller, tell_with};

const MANY_TRANSFERS: usize = 1000;

/// With no room for rows in memory, where reading them would not be counted.
fn tell(story: impl AsyncFn(&Bank)) {
    let mut settings = node::Settings::default();
    settings.rows.max_bytes = 0;
    tell_with(settings, &[], story);
}

async fn transfer_to_and_fro(bank: &Bank<'_>, transfers: usize) {
    let mut teller = bank.teller().await;
    for amount in [1, -1].into_iter().cycle().take(transfers) {
        teller
            .transfer(&[(Alice, -amount), (Bob, amount)])
            .await
            .unwrap();
    }
    bank.settled().await;
}

/// The least and the most that it costs to read both balances, by key and by scan. Those differ
/// if rows are prepared: two pages of a scan may or may not come in time to share one question.
async fn cost(bank: &Bank<'_>, reader: &mut Teller) -> RangeInclusive<u64> {
    let nodes = &bank.cluster.data_nodes;
    let reads = || nodes.iter().map(|it| it.drive().store_reads()).sum::<u64>();
    // The first time, the coordinator may have to read the catalog too.
    reader.balances().await;
    let mut counts = [u64::MAX; 40];
    // Each is the lesser of two passes, since a data node's round of reclaiming reads the store too.
    for place in (0..40).chain(0..40) {
        let before = reads();
        reader.balances().await;
        counts[place] = counts[place].min(reads() - before);
    }
    counts.sort_unstable();
    assert!(counts[0] > 0);
    counts[0]..=counts[39]
}

#[test]
fn a_fresh_snapshot_costs_the_same_after_a_thousand_versions_as_after_one() {
    tell(async |bank| {
        let after_one = cost(bank, &mut bank.repeatable_reader().await).await;
        transfer_to_and_fro(bank, MANY_TRANSFERS).await;
        assert_eq!(
            cost(bank, &mut bank.repeatable_reader().await).await,
            after_one
        );
    });
}

#[test]
fn an_old_snapshot_costs_the_same_however_many_versions_lie_on_either_side() {
    tell(async |bank| {
        let mut oldest = bank.repeatable_reader().await;
        transfer_to_and_fro(bank, 1).await;
        let after_one = cost(bank, &mut oldest).await;

        transfer_to_and_fro(bank, MANY_TRANSFERS).await;
        let mut midway = bank.repeatable_reader().await;
        transfer_to_and_fro(bank, MANY_TRANSFERS).await;
        assert_eq!(cost(bank, &mut oldest).await, after_one);
        assert_eq!(cost(bank, &mut midway).await, after_one);
    });
}

#[test]
fn a_prepared_row_costs_the_same_after_a_thousand_decisions_as_after_one() {
    tell(async |bank| {
        let mut costs = Vec::new();
        for transfers in [1, MANY_TRANSFERS] {
            transfer_to_and_fro(bank, transfers).await;
            let transfer = bank.prepared_transfer().await;
            costs.push(cost(bank, &mut bank.repeatable_reader().await).await);
            transfer.finish(protocol::Outcome::Aborted).await;
        }
        assert_eq!(costs[0], costs[1]);
    });
}
