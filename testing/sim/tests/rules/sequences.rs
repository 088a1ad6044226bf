//! A sequence is drawn from a reserve in its leader's memory, and still neither repeats nor goes back.

use base::GroupId;
use rpc::Method;
use simhost::Fate;
use types::Value;

use crate::stage::{
    Bank, LEASE, MILLISECOND, Passage, SECOND, Teller, divert, route_to, tap, tell, tell_catching,
};

async fn integer(teller: &mut Teller, sql: &str) -> i64 {
    teller.run(sql).await.unwrap().integers()[0][0]
}

async fn draw(teller: &mut Teller) -> i64 {
    integer(teller, "SELECT nextval('tickets')").await
}

/// A client of each coordinator, and the group that keeps a sequence from which they drew 1 and 2.
async fn open_sequence(bank: &Bank<'_>) -> (Teller, Teller, GroupId) {
    let (mut first, mut second) = (bank.teller().await, bank.reader().await);
    second.run("ROLLBACK").await.unwrap();
    first.run("CREATE SEQUENCE tickets").await.unwrap();
    let oid = integer(&mut first, "SELECT 'tickets'::regclass::oid::bigint").await;
    let slot = types::key::slot(&Value::Integer(oid));
    let group = route_to(bank.cluster.map().shard_for(slot)).shard;
    assert_eq!([draw(&mut second).await, draw(&mut first).await], [1, 2]);
    (first, second, group.into())
}

#[test]
fn draws_go_on_while_the_disks_are_slow() {
    tell(async |bank| {
        let (mut first, mut second, _) = open_sequence(bank).await;
        bank.slow_down_disks(500 * MILLISECOND);
        let both = async { [draw(&mut first).await, draw(&mut second).await] };
        assert_eq!(bank.within(100 * MILLISECOND, both).await, [3, 4]);
    });
}

#[test]
fn a_crash_repeats_no_number_however_far_the_log_lags() {
    tell_catching(&["answer-a-draw-before-it-is-logged"], async |bank| {
        let (mut first, mut second, group) = open_sequence(bank).await;
        let leader = bank.cluster.leader(group).unwrap();
        let holders = bank.cluster.holders(group);
        (bank.cluster.network).isolate(&leader, holders.iter().map(|it| &**it));
        bank.cluster.forbid_detours();
        let (host, mut last) = (bank.sim.host(), 2);
        while let Ok(number) = host.timeout(50 * MILLISECOND, draw(&mut first)).await
            && last < 100
        {
            last = number;
        }
        leader.crash();
        assert!(draw(&mut second).await > last);
    });
}

#[test]
fn a_deposed_leaders_reserve_is_not_drawn_after_its_successors_numbers() {
    let bugs = [
        "draw-within-an-earlier-lease",
        "trust-a-draw-past-the-lease",
    ];
    tell_catching(&bugs, async |bank| {
        let (mut first, mut second, group) = open_sequence(bank).await;
        first.run("BEGIN").await.unwrap();
        draw(&mut first).await;
        // The first coordinator's spare timestamps stay fresh, and only it reaches the old leader.
        let [stale, other] = [0, 1].map(|it| &bank.cluster.coordinators[it]);
        stale.set_clock_rate(0);
        bank.cluster.forbid_detours();
        let old = bank.depose(group).await;
        (bank.cluster.network).isolate(&old, [&**other]);
        let newer = draw(&mut second).await;
        stale.set_clock_rate(100);
        let late = (bank.sim.host()).timeout(SECOND, draw(&mut first)).await;
        assert!(late.is_err() || late.is_ok_and(|late| late > newer));
    });
}

#[test]
fn a_handover_skips_no_number() {
    tell_catching(&["leave-with-a-reserve"], async |bank| {
        let (mut first, _, group) = open_sequence(bank).await;
        bank.hand_over(group).await;
        assert_eq!(draw(&mut first).await, 3);
    });
}

#[test]
fn a_handover_skips_no_number_that_a_late_timestamp_has_yet_to_confirm() {
    tell_catching(&["forget-who-handed-over"], async |bank| {
        let (mut first, mut second, group) = open_sequence(bank).await;
        let (cluster, coordinator) = (&bank.cluster, &bank.cluster.coordinators[0]);
        first.run("BEGIN").await.unwrap();
        assert_eq!(draw(&mut first).await, 3);
        // It keeps its spare timestamps, and waits for a fresh one.
        coordinator.set_clock_rate(0);
        let asks = [Method::Timestamps, Method::UnconfirmedTimestamps].map(Passage::Sent);
        tap(cluster, coordinator, move |all| {
            match all.iter().any(|it| asks.contains(it)) {
                true => Fate::Hold,
                false => Fate::Deliver,
            }
        });
        let late = bank.stalled(20 * MILLISECOND, draw(&mut first)).await;
        bank.hand_over(group).await;
        assert_eq!(draw(&mut second).await, 5);
        bank.sim.sleep(2 * LEASE).await;
        cluster.network.release();
        coordinator.set_clock_rate(100);
        assert_eq!(late.await, 4);
    });
}

#[test]
fn a_successor_does_not_confirm_the_number_of_a_deposed_leader() {
    tell_catching(&["answer-for-a-deposed-leader"], async |bank| {
        let (mut first, mut second, group) = open_sequence(bank).await;
        first.run("BEGIN").await.unwrap();
        draw(&mut first).await;
        let [stale, other] = [0, 1].map(|it| &bank.cluster.coordinators[it]);
        stale.set_clock_rate(0);
        bank.cluster.forbid_detours();
        let old = bank.depose(group).await;
        (bank.cluster.network).isolate(&old, [&**other]);
        let newer = draw(&mut second).await;
        let late = bank.stalled(20 * MILLISECOND, draw(&mut first)).await;
        old.crash();
        stale.set_clock_rate(100);
        assert!(late.await > newer);
    });
}

#[test]
fn a_crash_skips_no_number_of_an_idle_sequence() {
    tell(async |bank| {
        let (mut first, _, group) = open_sequence(bank).await;
        bank.sim.sleep(3 * SECOND).await;
        bank.cluster.leader(group).unwrap().crash();
        assert_eq!(draw(&mut first).await, 3);
    });
}

#[test]
fn a_lease_that_lapses_under_a_sound_leader_skips_no_number() {
    tell(async |bank| {
        let (mut first, ..) = open_sequence(bank).await;
        bank.cluster.coordinators[0].set_clock_rate(0);
        bank.sim.sleep(2 * LEASE).await;
        assert_eq!(draw(&mut first).await, 3);
    });
}

#[test]
fn the_reserve_shows_neither_in_the_position_nor_after_a_change_of_course() {
    tell(async |bank| {
        let (mut first, mut second, group) = open_sequence(bank).await;
        let position = "SELECT last_value FROM tickets";
        assert_eq!(integer(&mut second, position).await, 2);
        first.run("SELECT setval('tickets', 10)").await.unwrap();
        assert_eq!(draw(&mut second).await, 11);
        let widen = "ALTER SEQUENCE tickets INCREMENT 1000";
        first.run(widen).await.unwrap();
        assert_eq!(draw(&mut second).await, 1011);
        bank.cluster.leader(group).unwrap().crash();
        assert!(draw(&mut first).await > 1011);
    });
}

#[test]
fn sessions_that_each_cache_a_whole_sequence_do_not_stop_its_node() {
    tell(async |bank| {
        let create = "CREATE SEQUENCE tickets CACHE 9223372036854775807 CYCLE";
        bank.teller().await.run(create).await.unwrap();
        for _ in 0..5 {
            assert_eq!(draw(&mut bank.teller().await).await, 1);
        }
    });
}

#[test]
fn a_writer_whose_draw_is_overtaken_by_an_alter_is_shown_no_repeated_number() {
    tell(async |bank| {
        let (mut first, _, _) = open_sequence(bank).await;
        let mut writer = bank.holder("DELETE FROM accounts WHERE id = bob").await;
        let (cluster, advance) = (&bank.cluster, Passage::Sent(Method::Advance));
        divert(cluster, &cluster.coordinators[1], advance, Fate::Hold);
        let late = bank.stalled(20 * MILLISECOND, draw(&mut writer)).await;
        first.run("ALTER SEQUENCE tickets CACHE 1").await.unwrap();
        assert_eq!(draw(&mut first).await, 3);
        cluster.network.release();
        assert_eq!(late.await, 4);
        writer.run("COMMIT").await.unwrap();
    });
}

/// Draws 5,000 numbers every 10 ms for a second, and returns the last.
async fn rush(bank: &Bank<'_>, teller: &mut Teller) -> i64 {
    teller
        .run("ALTER SEQUENCE tickets CACHE 5000")
        .await
        .unwrap();
    let (began, mut last) = (bank.sim.now(), 0);
    while bank.sim.now() - began < SECOND {
        last = draw_a_cacheful(teller).await;
        bank.sim.sleep(10 * MILLISECOND).await;
    }
    last
}

async fn draw_a_cacheful(teller: &mut Teller) -> i64 {
    teller.run("DISCARD SEQUENCES").await.unwrap();
    draw(teller).await + 4999
}

#[test]
fn a_busy_sequence_gives_thousands_of_numbers_without_waiting_for_its_log() {
    tell(async |bank| {
        let (mut first, ..) = open_sequence(bank).await;
        rush(bank, &mut first).await;
        bank.slow_down_disks(500 * MILLISECOND);
        for _ in 0..2 {
            (bank.within(100 * MILLISECOND, draw_a_cacheful(&mut first))).await;
        }
    });
}

#[test]
fn a_crash_skips_at_most_a_tenth_of_a_seconds_draws_and_few_once_a_rush_is_over() {
    tell(async |bank| {
        let (mut first, mut second, group) = open_sequence(bank).await;
        let last = rush(bank, &mut first).await;
        bank.cluster.leader(group).unwrap().crash();
        let skipped = draw(&mut second).await - last - 1;
        assert!((0..=50_000).contains(&skipped), "{skipped}");
    });
    tell_catching(&["keep-a-rushs-reserve"], async |bank| {
        let (mut first, _, group) = open_sequence(bank).await;
        let mut last = integer(
            &mut first,
            "SELECT max(nextval('tickets')) FROM generate_series(1, 5000)",
        )
        .await;
        for _ in 0..30 {
            bank.sim.sleep(100 * MILLISECOND).await;
            last = draw(&mut first).await;
        }
        bank.cluster.leader(group).unwrap().crash();
        let skipped = draw(&mut first).await - last - 1;
        assert!((0..=1024).contains(&skipped), "{skipped}");
    });
}
