//! A leader hands over in the middle of a rollback to a savepoint.

use futures_util::future::join3;
use node::Settings;

use crate::stage::{Bob, MILLISECOND, SECOND, tell_with};

/// The successor retraces undo records that were acted on but not struck. By then Bob's row has been
/// released, and another has spilled it.
#[test]
fn a_rewind_that_is_done_again_brings_back_no_row_that_another_has_rolled_back() {
    let set = |what: &str, whose| format!("UPDATE accounts SET {what} WHERE id = {whose}");
    let wide = "balance = 666, note = repeat('x', 5000)";
    for delay in (0..16).map(|step| step * 25 * MILLISECOND) {
        let mut settings = Settings::default();
        settings.shard.spill_bytes = 4000;
        tell_with(settings, &[], async |bank| {
            let widen = "ALTER TABLE accounts ADD COLUMN note text";
            bank.teller().await.run(widen).await.unwrap();
            bank.sim.sleep(SECOND).await;
            let arrive = "SELECT FROM accounts WHERE id = carol FOR SHARE; SAVEPOINT s";
            let (mut first, mut second) = (bank.holder(arrive).await, bank.holder("SELECT").await);
            for (what, whose) in [
                (wide, "carol"),
                ("balance = 1", "bob"),
                ("balance = 2", "bob"),
            ] {
                first.run(&set(what, whose)).await.unwrap();
                bank.sim.sleep(20 * MILLISECOND).await;
            }
            bank.slow_down_disks(30 * MILLISECOND);

            let rewind = async {
                bank.sim.sleep(10 * MILLISECOND).await;
                first.run("ROLLBACK TO s").await
            };
            let handover = async {
                bank.sim.sleep(15 * MILLISECOND).await;
                bank.hand_over(bank.group(Bob)).await;
            };
            let write_and_think_again = async {
                second.run(&set(wide, "bob")).await.unwrap();
                bank.sim.sleep(delay).await;
                second.run("ROLLBACK").await.unwrap();
            };
            join3(rewind, handover, write_and_think_again)
                .await
                .0
                .unwrap();
            first.run("ROLLBACK").await.unwrap();
            bank.sim.sleep(3 * SECOND).await;
            assert_eq!(bank.balances().await, [100, 100], "after {delay:?}");
        });
    }
}
