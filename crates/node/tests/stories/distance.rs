//! What distance costs a busy stretched cluster, in virtual time.
//!
//! Simulated processors are infinitely fast. So if latency stays flat as connections are added, then throughput is
//! limited by the machines, and not by how many batches may be crossing between regions.

use std::time::Duration;

use simhost::Sim;

use crate::cluster::Cluster;
use crate::payments::{IDEMPOTENT, Load, Payments, Script, WALLET, WALLET_FEE};
use crate::regions::ROUND_TRIPS_MS;

/// Clients that are far from the leaders take this many times as long to settle.
const WARM_UPS_AFAR: u32 = 6;
const WARM_UP: Duration = Duration::from_millis(750);
const MEASURED: Duration = Duration::from_millis(1000);

#[derive(Debug)]
struct Figures {
    median: Duration,
    slowest: Duration,
    per_second: usize,
}

/// The clients are in `region`, and the leaders in the first.
fn measure(round_trips_ms: [u64; 3], region: usize, script: Script, clients: usize) -> Figures {
    measure_among(20_000, round_trips_ms, region, script, clients)
}

fn measure_among(
    accounts: i64,
    round_trips_ms: [u64; 3],
    region: usize,
    script: Script,
    clients: usize,
) -> Figures {
    let sim = &Sim::new(0);
    let cluster = &Cluster::new(sim);
    sim.run(async {
        let payments = Payments::open(cluster, round_trips_ms, accounts).await;
        let load = Load {
            regions: [&[0][..], &[1], &[2]][region],
            clients,
            script,
            pause: Duration::from_millis(1),
        };
        let story = async {
            let warm_ups = if region == 0 { 1 } else { WARM_UPS_AFAR };
            sim.sleep(warm_ups * WARM_UP + MEASURED).await;
            sim.now()
        };
        let end = payments.during(load, story).await;
        payments.reconcile(0).await;
        let transfers = payments.transfers.borrow();
        assert!(transfers.iter().all(|it| it.outcome.is_ok()));
        let measured = transfers.iter().filter(|it| it.ended > end - MEASURED);
        let mut times = Vec::from_iter(measured.clone().map(|it| it.ended - it.began));
        times.sort_unstable();
        let figures = Figures {
            median: times[times.len() / 2],
            slowest: times[times.len() - 1],
            per_second: measured.filter(|it| it.ended <= end).count(),
        };
        println!("{round_trips_ms:?}, {clients} clients in region {region}: {figures:?}");
        figures
    })
}

/// It crosses twice, to prepare and to decide.
#[test]
fn a_transfer_takes_two_crossings_however_many_clients_there_are() {
    for clients in [8, 256] {
        let figures = measure(ROUND_TRIPS_MS, 0, IDEMPOTENT, clients);
        assert!(figures.median < Duration::from_millis(29), "{figures:?}");
        assert!(figures.per_second > 30 * clients, "{figures:?}");
    }
}

/// The third is for the timestamp that shows its numbers to have come from the sequences' true leader.
#[test]
fn a_transfer_with_identity_keys_takes_three_crossings_however_many_clients_there_are() {
    for clients in [8, 128] {
        let figures = measure(ROUND_TRIPS_MS, 0, WALLET, clients);
        assert!(figures.median < Duration::from_millis(42), "{figures:?}");
        assert!(figures.per_second > 20 * clients, "{figures:?}");
    }
}

/// One at a time, under a hundred a second could add to the row.
#[test]
fn transfers_that_all_add_to_one_row_share_their_crossings() {
    let figures = measure(ROUND_TRIPS_MS, 0, WALLET_FEE, 64);
    assert!(figures.per_second > 1000, "{figures:?}");
}

/// A wave takes about 50 ms, so these are more than 128 to a wave.
#[test]
fn more_clients_at_one_row_make_larger_waves_and_not_longer_waits() {
    let figures = measure(ROUND_TRIPS_MS, 0, WALLET_FEE, 256);
    assert!(figures.median < Duration::from_millis(80), "{figures:?}");
    assert!(figures.per_second > 3200, "{figures:?}");
}

/// Most transfers find one of their accounts in use, and a lock that is backdated over a crossing is refused.
#[test]
fn numbered_transfers_among_few_accounts_neither_collapse_nor_starve() {
    for accounts in [20, 400] {
        let figures = measure_among(accounts, ROUND_TRIPS_MS, 0, WALLET, 128);
        assert!(figures.slowest < Duration::from_millis(500), "{figures:?}");
        assert!(figures.per_second > 10 * 128, "{figures:?}");
    }
}

#[test]
fn a_hot_row_does_not_collapse_for_clients_that_are_far_from_its_leader() {
    for (round_trips_ms, region) in [(ROUND_TRIPS_MS, 2), ([60, 60, 60], 1)] {
        let figures = measure(round_trips_ms, region, WALLET_FEE, 64);
        assert!(figures.slowest < Duration::from_secs(3), "{figures:?}");
        assert!(figures.per_second > 50, "{figures:?}");
    }
}
