//! Two upsets meet one commit at each of its steps, and all of its requests come again long after.

use futures_lite::future::zip;
use rpc::Method::{self, Finish, Fused, LogDecisions, Prepare, Write};
use simhost::Fate;

use crate::stage::Passage::{self, Answered, Sent};
use crate::stage::{Account, Alice, Bank, Bob, MILLISECOND, SECOND, tap, tell};

#[derive(Clone, Copy, Debug)]
enum Upset {
    Kill(Account),
    HandOver(Account),
    Split(Account),
}

use Upset::{HandOver, Kill, Split};

const PAIRS: [[Upset; 2]; 6] = [
    [Kill(Alice), Kill(Bob)],
    [HandOver(Alice), HandOver(Bob)],
    [Split(Alice), Split(Bob)],
    [Split(Alice), Kill(Alice)],
    [Split(Bob), HandOver(Bob)],
    [HandOver(Bob), Kill(Alice)],
];

async fn upset(bank: &Bank<'_>, upset: Upset) {
    let old = match upset {
        Kill(account) => bank.kill_leader(account).await,
        HandOver(account) => bank.hand_over(bank.group(account)).await,
        Split(account) => return bank.split_off(account).await,
    };
    old.crash();
    old.revive();
    bank.sim.sleep(SECOND).await;
}

async fn transfer_amid(bank: &Bank<'_>, is_whole: bool, step: Passage, upsets: [Upset; 2]) {
    let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
    let requests = [Write, Fused, Prepare, LogDecisions, Finish].map(Sent);
    tap(cluster, &cluster.coordinators[0], move |seen| {
        if seen.contains(&step) {
            Fate::Hold
        } else if requests.iter().any(|it| seen.contains(it)) {
            Fate::Repeat
        } else {
            Fate::Deliver
        }
    });
    let transfer = async {
        if is_whole {
            return teller.transfer(&[(Alice, -10), (Bob, 10)]).await;
        }
        teller.run("BEGIN").await?;
        teller.add(Alice, -10).await?;
        teller.add(Bob, 10).await?;
        teller.run("COMMIT").await
    };
    let watch = async {
        bank.sim.sleep(50 * MILLISECOND).await;
        let mut views = Vec::new();
        for it in upsets {
            let mut reader = bank.repeatable_reader().await;
            views.push((reader.balances().await, reader));
            upset(bank, it).await;
        }
        cluster.network.intercept(|_| Fate::Deliver);
        cluster.network.release();
        views
    };
    let (outcome, views) = zip(transfer, watch).await;
    let at_once = bank.balances().await;
    bank.settled().await;
    let last = bank.balances().await;
    let (before, after) = ([100, 100], [90, 110]);
    match outcome.as_ref().map_err(|it| it.state()) {
        Ok(_) => assert_eq!([at_once, last], [after; 2]),
        Err(Some("40001")) => assert_eq!([at_once, last], [before; 2]),
        Err(Some("40003")) => assert!([before, last].contains(&at_once)),
        Err(other) => panic!("it failed with {other:?}"),
    }
    assert!([before, after].contains(&last));
    for (view, mut reader) in views {
        assert!([before, last].contains(&view), "{view:?}, then {last:?}");
        assert_eq!(reader.balances().await, view);
    }
}

fn at_each_step(prepare: Method) {
    let rounds = [prepare, LogDecisions].map(|it| [Sent(it), Answered(it)]);
    for step in rounds.into_iter().flatten().chain([Sent(Finish)]) {
        for upsets in PAIRS {
            println!("{upsets:?} at {step:?}");
            tell(async |bank| transfer_amid(bank, prepare == Fused, step, upsets).await);
        }
    }
}

#[test]
fn a_whole_transfer_is_made_once_or_not_at_all_amid_two_upsets() {
    at_each_step(Fused);
}

#[test]
fn so_is_one_that_is_sent_a_statement_at_a_time() {
    at_each_step(Prepare);
}
