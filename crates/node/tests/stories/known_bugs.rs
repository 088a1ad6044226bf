//! Open bugs that `tests/known-bugs` cannot stage. Each story asserts the right behaviour, and is
//! expected to fail.

use std::time::Duration;

use crate::cluster::{ORACLES, integers, tell};
use crate::last_copy::{add_to_every_row, fill};

/// See journal/bugs/ax-clocks-set-forward-age-history.md.
#[test]
#[should_panic(expected = "the snapshot was refused")]
fn clocks_that_are_set_forward_while_the_oracles_restart_age_no_snapshot() {
    const MINUTE: Duration = Duration::from_secs(60);
    tell(async |cluster| {
        fill(cluster).await;
        let mut connection = cluster.connect().await;
        let [snapshot] = integers(&mut connection, "SELECT ledgerline.now()").await;
        cluster.crash(&ORACLES);
        for name in ORACLES {
            cluster.machine(name).set_wall_clock_forward(10 * MINUTE);
        }
        cluster.start(&ORACLES);
        add_to_every_row(cluster).await;
        cluster.sim.sleep(MINUTE).await;

        let read = format!("BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'; SELECT count(*) FROM t");
        if let Err(error) = cluster.connect().await.query(&read).await {
            assert!(
                !format!("{error:?}").contains("72000"),
                "the snapshot was refused"
            );
        }
    });
}
