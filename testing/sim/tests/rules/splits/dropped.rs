//! A table is dropped and purged while an addition to it is still prepared.

use std::sync::Arc;

use protocol::Change;
use types::{Padding, Value};

use crate::history::tell;
use crate::stage::{Bank, Bob, Puppet, SECOND};

/// The table has gained a column, so its additions carry a padding. This one stays undecided, as
/// it would while the oracle is down.
async fn purge_under_an_addition<'a>(bank: &'a Bank<'a>) -> Puppet<'a> {
    let mut owner = bank.teller().await;
    let widen = "ALTER TABLE accounts ADD COLUMN note text";
    owner.run(widen).await.unwrap();
    let addition = bank.begin_blind().await;
    let mut fused = addition.fused(Bob, 1);
    let Change::Mutate(mutation, _) = &mut fused.changes[0].1 else {
        unreachable!("an addition is a mutation");
    };
    Arc::make_mut(mutation).padding = Padding::new(3, vec![Value::Null]);
    bank.call(Bob, fused).await.unwrap();
    owner.run("DROP TABLE accounts").await.unwrap();
    bank.pass_ages().await;
    addition
}

async fn end(bank: &Bank<'_>, addition: Puppet<'_>) {
    bank.sim.sleep(SECOND).await;
    addition.fall_silent();
    bank.cluster.heal();
    bank.settled().await;
}

#[test]
fn a_new_leader_inherits_an_addition_whose_row_has_been_purged() {
    tell(&[], async |bank| {
        let addition = purge_under_an_addition(bank).await;
        bank.kill_leader(Bob).await;
        end(bank, addition).await;
    });
}

#[test]
fn so_does_a_child() {
    tell(&[], async |bank| {
        let addition = purge_under_an_addition(bank).await;
        bank.split_off(Bob).await;
        end(bank, addition).await;
    });
}
