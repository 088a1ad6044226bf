//! A whole transaction draws its numbers before it takes its locks, and nobody can tell.

use futures_util::future::join_all;
use rpc::Method;
use sim::{Protocol, Reply};
use simhost::{Conditions, Fate};

use crate::stage::{
    Bank, MILLISECOND, Passage, Teller, count_sent, divert, state, tap, tell, tell_catching,
};

const PAY: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = bob";
const OVERDRAW: &str = "UPDATE accounts SET balance = balance + -99999 WHERE id = bob";
const POST: &str = "INSERT INTO posts DEFAULT VALUES RETURNING id";
const MAIL: &str = "INSERT INTO mails DEFAULT VALUES RETURNING id";
const DRAW: &str = "SELECT nextval('posts_id_seq')";
const ALTER: &str = "ALTER SEQUENCE posts_id_seq CACHE 1";
const REHEARSALS: i64 = 4;

async fn number(teller: &mut Teller, statements: &[&str]) -> i64 {
    teller.run(&statements.join("; ")).await.unwrap().integers()[0][0]
}

/// A client whose coordinator has run `whole` blind.
async fn rehearse(bank: &Bank<'_>, whole: &[&str]) -> Teller {
    let mut teller = bank.teller().await;
    let tables = "CREATE TABLE posts (id serial PRIMARY KEY); \
                  CREATE TABLE mails (id serial PRIMARY KEY, about bigint REFERENCES accounts)";
    teller.run(tables).await.unwrap();
    for expected in 1..=REHEARSALS {
        assert_eq!(number(&mut teller, whole).await, expected);
    }
    teller
}

/// Runs `rival` after `whole` has drawn and before it locks. Both end with a number of one sequence.
async fn assert_follows(bank: &Bank<'_>, whole: &[&str], rival: &[&str], ending: &str) {
    let (mut teller, mut other) = (rehearse(bank, whole).await, bank.reader().await);
    other.run("ROLLBACK; BEGIN; SAVEPOINT s").await.unwrap();
    let (cluster, fused) = (&bank.cluster, Passage::Sent(Method::Fused));
    divert(cluster, &cluster.coordinators[0], fused, Fate::Hold);
    let late = bank
        .stalled(10 * MILLISECOND, number(&mut teller, whole))
        .await;
    let rivals = number(&mut other, rival).await;
    other.run(ending).await.unwrap();
    bank.sim.sleep(10 * MILLISECOND).await;
    cluster.network.release();
    assert!(late.await > rivals, "{rival:?}, {ending}");
}

#[test]
fn a_number_follows_those_of_writers_who_had_the_row_meanwhile() {
    let bugs = [
        "draw-ahead-of-the-lock",
        "backdate-over-a-commit",
        "backdate-nothing-at-once",
    ];
    tell_catching(&bugs, async |bank| {
        assert_follows(bank, &[PAY, POST], &[PAY, POST], "COMMIT").await;
    });
}

#[test]
fn so_does_one_that_was_drawn_ahead_by_a_forecast() {
    tell_catching(&["draw-ahead-of-the-lock"], async |bank| {
        assert_follows(bank, &[MAIL, PAY, POST], &[PAY, POST], "COMMIT").await;
    });
}

#[test]
fn so_does_one_whose_transaction_has_no_template() {
    let recall = "INSERT INTO mails VALUES (-currval('mails_id_seq'))";
    tell_catching(&["draw-ahead-of-the-lock"], async |bank| {
        assert_follows(bank, &[MAIL, recall, PAY, POST], &[PAY, POST], "COMMIT").await;
    });
}

#[test]
fn a_number_of_an_altered_sequence_is_not_shown_when_the_outcome_is_unknown() {
    let recall = "INSERT INTO mails VALUES (-currval('posts_id_seq')) RETURNING -id";
    for whole in [&[PAY, POST][..], &[PAY, POST, recall]] {
        tell_catching(&["show-unconfirmed-numbers"], async |bank| {
            let (mut teller, mut other) = (rehearse(bank, whole).await, bank.reader().await);
            other.run("ROLLBACK").await.unwrap();
            let (cluster, coordinator) = (&bank.cluster, &bank.cluster.coordinators[0]);
            let [draw, decide] = [Method::Advance, Method::LogDecisions].map(Passage::Sent);
            divert(cluster, coordinator, draw, Fate::Hold);
            let request = [teller.spell(&whole.join("; ")).as_str().into()];
            let late = teller.client.send(&request, Protocol::Simple);
            let late = bank.stalled(10 * MILLISECOND, late).await;
            other.run(ALTER).await.unwrap();
            let others = number(&mut other, &[DRAW]).await;
            cluster.network.release();
            divert(cluster, coordinator, decide, Fate::Lose);
            let replies = late.await;
            let mut shown = Vec::from_iter(replies.succeeded.iter().flat_map(Reply::integers));
            assert_eq!(state(replies.last()), "40003");
            cluster.heal();
            let recalled = teller.run("SELECT currval('posts_id_seq')").await;
            shown.extend(recalled.iter().flat_map(Reply::integers));
            assert!(!shown.contains(&vec![others]), "{others} is in {shown:?}");
        });
    }
}

#[test]
fn a_number_of_an_altered_sequence_does_not_commit_under_the_new_definition() {
    // A lone one draws by its forecast, and is gathered once.
    tell(async |bank| assert_draws_again_once_altered(bank, false).await);
    tell_catching(&["gather-again-in-another-epoch"], async |bank| {
        assert_draws_again_once_altered(bank, true).await;
    });
}

async fn assert_draws_again_once_altered(bank: &Bank<'_>, is_gathered_twice: bool) {
    let whole = [POST];
    let (mut teller, mut other) = (rehearse(bank, &whole).await, bank.teller().await);
    if is_gathered_twice {
        // A connection that has just sent several transactions together draws by no forecast.
        let two = ["BEGIN", POST, "COMMIT"].repeat(2).join("; ");
        for _ in 0..2 {
            teller.run(&two).await.unwrap();
        }
    }
    let (cluster, mut is_first) = (&bank.cluster, true);
    tap(cluster, &cluster.coordinators[0], move |passages| {
        let is_a_draw = passages.contains(&Passage::Sent(Method::Advance));
        match is_a_draw && std::mem::take(&mut is_first) {
            true => Fate::Hold,
            false => Fate::Deliver,
        }
    });
    let late = number(&mut teller, &whole);
    let late = bank.stalled(10 * MILLISECOND, late).await;
    other.run(ALTER).await.unwrap();
    let others = number(&mut other, &[DRAW]).await;
    for _ in 0..REHEARSALS {
        number(&mut other, &whole).await;
    }
    cluster.network.release();
    assert_ne!(late.await, others);
}

#[test]
fn a_pipeline_shares_its_draws_and_leaves_the_session_its_last_numbers() {
    tell(async |bank| {
        let whole = ["BEGIN", MAIL, MAIL, POST, "COMMIT"];
        let mut teller = rehearse(bank, &whole[1..4]).await;
        teller.run("BEGIN; COMMIT").await.unwrap();
        let pipeline = whole.repeat(5).join("; ");
        teller.run(&pipeline).await.unwrap();
        let draws = count_sent(
            &bank.cluster,
            &bank.cluster.coordinators[0],
            Method::Advance,
        );
        teller.run(&pipeline).await.unwrap();
        assert!(draws.get() < 5, "{}", draws.get());
        let last = "SELECT currval('mails_id_seq'), lastval(), count(*), max(id) FROM posts";
        assert_eq!(
            teller.run(last).await.unwrap().integers(),
            [[28, 14, 14, 14]]
        );
    });
}

#[test]
fn it_also_follows_holders_who_left_no_version() {
    let child = "INSERT INTO mails (about) VALUES (bob)";
    let lock = |mode| format!("SELECT FROM accounts WHERE id = bob FOR {mode}");
    for (first, rival, ending) in [
        (PAY, &*lock("SHARE"), "COMMIT"),
        (PAY, PAY, "ROLLBACK"),
        (PAY, PAY, "ROLLBACK TO s"),
        (child, &*lock("UPDATE"), "COMMIT"),
    ] {
        tell_catching(&["backdate-over-a-row-lock"], async |bank| {
            assert_follows(bank, &[first, POST], &[rival, DRAW], ending).await;
        });
    }
}

#[test]
fn the_row_locks_that_a_function_takes_blind_count_on_either_side() {
    let (call, child) = (
        "SELECT lock_and_post(bob)",
        "INSERT INTO mails (about) VALUES (bob)",
    );
    let function = "CREATE FUNCTION lock_and_post(account bigint) RETURNS int LANGUAGE plpgsql AS $$ \
                    DECLARE n int; BEGIN PERFORM 1 FROM accounts WHERE id = account FOR UPDATE; \
                    INSERT INTO posts DEFAULT VALUES RETURNING id INTO n; RETURN n; END $$";
    let pairs: [(&[&str], &[&str]); 4] = [
        (&[call], &[PAY, POST]),
        (&[call], &[child, POST]),
        (&[call], &[call]),
        (&[PAY, POST], &[call]),
    ];
    for (whole, rival) in pairs {
        tell_catching(&["draw-ahead-of-the-lock"], async |bank| {
            bank.teller().await.run(function).await.unwrap();
            let (mut teller, mut other) = (rehearse(bank, whole).await, bank.reader().await);
            other.run("ROLLBACK").await.unwrap();
            for _ in 0..REHEARSALS {
                number(&mut other, rival).await;
                bank.sim.sleep(300 * MILLISECOND).await;
                number(&mut teller, whole).await;
                bank.sim.sleep(300 * MILLISECOND).await;
            }
            let (cluster, fused) = (&bank.cluster, Passage::Sent(Method::Fused));
            divert(cluster, &cluster.coordinators[0], fused, Fate::Hold);
            let late = bank
                .stalled(10 * MILLISECOND, number(&mut teller, whole))
                .await;
            let rivals = number(&mut other, rival).await;
            bank.sim.sleep(10 * MILLISECOND).await;
            cluster.network.release();
            assert!(late.await > rivals, "{whole:?}, {rival:?}");
        });
    }
}

#[test]
fn no_addition_goes_beside_a_backdated_one() {
    tell_catching(&["share-a-backdated-lock"], async |bank| {
        let (mut teller, mut other) = (rehearse(bank, &[PAY, POST]).await, bank.reader().await);
        other.run(&format!("{PAY}; ROLLBACK")).await.unwrap();
        bank.sim.sleep(300 * MILLISECOND).await;
        let (cluster, decide) = (&bank.cluster, Passage::Sent(Method::LogDecisions));
        divert(cluster, &cluster.coordinators[0], decide, Fate::Hold);
        let first = bank
            .stalled(50 * MILLISECOND, number(&mut teller, &[PAY, POST]))
            .await;
        let second = bank.stalled(50 * MILLISECOND, other.run(PAY)).await;
        cluster.network.release();
        assert_eq!(first.await, REHEARSALS + 1);
        second.await.unwrap();
    });
}

#[test]
fn a_lone_client_skips_no_number_that_postgresql_would_not() {
    tell(async |bank| {
        let mut teller = rehearse(bank, &[PAY, POST, MAIL]).await;
        for _ in 0..3 {
            let declined = teller.run(&[OVERDRAW, POST, MAIL].join("; ")).await;
            assert_eq!(state(declined), "23514");
        }
        assert_eq!(number(&mut teller, &["BEGIN", PAY, POST]).await, 5);
        teller.run("COMMIT").await.unwrap();
        for expected in 6..30 {
            assert_eq!(number(&mut teller, &[PAY, POST]).await, expected);
        }
        assert_eq!(number(&mut teller, &[MAIL]).await, 5);
    });
}

/// Every other client is declined, and tries to give its number back.
#[test]
fn a_crowd_shares_its_draws_and_is_given_no_number_twice() {
    const CLIENTS: usize = 16;
    let bugs = ["give-back-a-merged-draw"];
    tell_catching(&bugs, async |bank| {
        let mut teller = rehearse(bank, &[POST]).await;
        teller.run(OVERDRAW).await.unwrap_err();
        let mut tellers = join_all((0..CLIENTS).map(|_| bank.teller())).await;
        bank.cluster.network.set_conditions(Conditions {
            latency: MILLISECOND..=MILLISECOND,
            ..Conditions::default()
        });
        let draws = count_sent(
            &bank.cluster,
            &bank.cluster.coordinators[0],
            Method::Advance,
        );
        join_all(tellers.iter_mut().map(|it| number(it, &[POST]))).await;
        assert!(draws.get() < CLIENTS / 2, "{}", draws.get());
        let declined =
            format!("INSERT INTO posts VALUES (nextval('posts_id_seq') / 0); {OVERDRAW}");
        for _ in 0..3 {
            let all = tellers
                .iter_mut()
                .zip([POST, &declined].into_iter().cycle());
            let outcomes = join_all(all.map(|(teller, sql)| teller.run(sql))).await;
            assert!(outcomes.iter().step_by(2).all(Result::is_ok));
        }
        let last = number(&mut teller, &["SELECT max(id) FROM posts"]).await;
        assert!(number(&mut teller, &[DRAW]).await > last);
    });
}

#[test]
fn no_number_is_given_back_once_another_has_drawn() {
    tell_catching(&["give-back-numbers-behind-anothers"], async |bank| {
        let (mut teller, mut other) = (rehearse(bank, &[PAY, POST]).await, bank.reader().await);
        teller.run(OVERDRAW).await.unwrap_err();
        other.run("ROLLBACK").await.unwrap();
        let (cluster, fused) = (&bank.cluster, Passage::Sent(Method::Fused));
        divert(cluster, &cluster.coordinators[0], fused, Fate::Hold);
        let declined = format!("{OVERDRAW}; {POST}");
        let declined = bank.stalled(10 * MILLISECOND, teller.run(&declined)).await;
        let between = number(&mut other, &[DRAW]).await;
        assert_eq!(between, REHEARSALS + 2);
        cluster.network.release();
        assert_eq!(state(declined.await), "23514");
        assert!(number(&mut other, &[DRAW]).await > between);
    });
}

/// The first statement is the same each time, and what follows it is not.
#[test]
fn a_wrong_forecast_skips_no_number() {
    tell(async |bank| {
        let mut teller = rehearse(bank, &[POST, MAIL]).await;
        let (mut posts, mut mails) = (REHEARSALS, REHEARSALS);
        let read = "SELECT 1 FROM accounts WHERE id = bob";
        for unusual in [&[POST][..], &[POST, MAIL, MAIL], &[POST, read, MAIL]] {
            for whole in [unusual].into_iter().chain([&[POST, MAIL][..]; 20]) {
                teller.run(&whole.join("; ")).await.unwrap();
                posts += 1;
                mails += whole.iter().filter(|it| **it == MAIL).count() as i64;
            }
        }
        let last = "SELECT max(id), (SELECT max(id) FROM mails) FROM posts";
        assert_eq!(teller.run(last).await.unwrap().integers(), [[posts, mails]]);
    });
}
