//! Slows those who guess passwords, without letting them lock anyone out.
//!
//! Failures are counted for each role at each address, and more leniently for each address. Once
//! there have been a few, every verdict waits, right or wrong, so a guesser gains nothing by giving
//! up on a slow one. No role is ever locked.
//!
//! Many connections buy no more guesses than a few: each failure takes a turn in a queue, and an
//! attempt that finds the queue full is not judged. That alone bounds the guesses, so a right password
//! need not wait for its turn. A wrong one does, which keeps a pool that retries from filling the queue.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

const FREE_FAILURES_OF_A_ROLE: u32 = 3;
const FREE_FAILURES_OF_AN_ADDRESS: u32 = 30;
const FIRST_DELAY: Duration = Duration::from_millis(125);
pub const MAX_DELAY: Duration = Duration::from_secs(1);
/// How long each further failure holds up the next verdict for its role, and for its address.
const TURN_OF_A_ROLE: Duration = Duration::from_millis(40);
const TURN_OF_AN_ADDRESS: Duration = Duration::from_millis(25);
/// Nobody waits for this much of a queue, so a pool that starts with a wrong password causes none.
const FREE_QUEUE: Duration = Duration::from_secs(8);
/// An attempt that would queue for longer is given no verdict.
const MAX_QUEUE: Duration = Duration::from_secs(10);
/// Failures are forgotten once there has been none for this long.
const MEMORY: Duration = Duration::from_mins(5);
/// Counts are kept by hash, so memory is fixed. At worst a collision delays an innocent login.
const BUCKETS: usize = 16 << 10;

pub struct Throttle {
    hasher: RandomState,
    buckets: Vec<Failures>,
}

#[derive(Clone, Copy, Default)]
struct Failures {
    count: u32,
    /// By the wall clock, which all threads share.
    latest: Duration,
    /// How long the queue was then.
    queue: Duration,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            hasher: RandomState::new(),
            buckets: vec![Failures::default(); BUCKETS],
        }
    }
}

impl Throttle {
    /// How long the verdict on any attempt must wait.
    pub fn delay(&mut self, source: IpAddr, role: &str, now: Duration) -> Duration {
        let of_role = self.failures(source, Some(role), now).count;
        let of_address = self.failures(source, None, now).count;
        let excess = (of_role.checked_sub(FREE_FAILURES_OF_A_ROLE))
            .max(of_address.checked_sub(FREE_FAILURES_OF_AN_ADDRESS));
        let doubled = |times| FIRST_DELAY.saturating_mul(2_u32.saturating_pow(times));
        excess.map_or(Duration::ZERO, doubled).min(MAX_DELAY)
    }

    /// How long a refusal must.
    pub fn delay_of_failure(&mut self, source: IpAddr, role: &str, now: Duration) -> Duration {
        (self.delay(source, role, now)).max(self.queue(source, role, now))
    }

    /// Whether an attempt must be turned away unjudged.
    pub fn is_swamped(&mut self, source: IpAddr, role: &str, now: Duration) -> bool {
        self.queue(source, role, now) > MAX_QUEUE
    }

    fn queue(&mut self, source: IpAddr, role: &str, now: Duration) -> Duration {
        let of_role = self.failures(source, Some(role), now).queue_at(now);
        let longest = of_role.max(self.failures(source, None, now).queue_at(now));
        longest.saturating_sub(FREE_QUEUE)
    }

    pub fn note_failure(&mut self, source: IpAddr, role: &str, now: Duration) {
        self.failures(source, Some(role), now)
            .add(now, FREE_FAILURES_OF_A_ROLE, TURN_OF_A_ROLE);
        self.failures(source, None, now)
            .add(now, FREE_FAILURES_OF_AN_ADDRESS, TURN_OF_AN_ADDRESS);
    }

    /// The address's own count stands, or one known password would buy guesses at the others.
    pub fn note_success(&mut self, source: IpAddr, role: &str, now: Duration) {
        self.failures(source, Some(role), now).count = 0;
    }

    /// An address never shares a bucket with a role, whose success would clear its count.
    fn failures(&mut self, source: IpAddr, role: Option<&str>, now: Duration) -> &mut Failures {
        let pair = self.hasher.hash_one((source, role)) as usize % (BUCKETS / 2);
        let failures = &mut self.buckets[2 * pair + usize::from(role.is_some())];
        if now.abs_diff(failures.latest) > MEMORY {
            failures.count = 0;
        }
        failures
    }
}

impl Failures {
    fn queue_at(&self, now: Duration) -> Duration {
        self.queue.saturating_sub(now.abs_diff(self.latest))
    }

    fn add(&mut self, now: Duration, free: u32, turn: Duration) {
        self.queue = self.queue_at(now) + turn * u32::from(self.count >= free);
        (self.count, self.latest) = (self.count.saturating_add(1), now);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const GUESSER: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1));
    const NOW: Duration = Duration::from_hours(1);

    #[test]
    fn guesses_at_one_role_wait_ever_longer_up_to_a_bound_and_are_forgotten() {
        let mut throttle = Throttle::default();
        let delays = [(); 9].map(|()| {
            let delay = throttle.delay(GUESSER, "teller", NOW);
            throttle.note_failure(GUESSER, "teller", NOW);
            delay.as_millis()
        });
        assert_eq!(delays, [0, 0, 0, 125, 250, 500, 1000, 1000, 1000]);
        assert!(
            throttle
                .delay(GUESSER, "teller", NOW + MEMORY * 2)
                .is_zero()
        );
    }

    #[test]
    fn guesses_that_come_all_at_once_are_judged_in_turn_or_not_at_all() {
        let (mut throttle, mut delays) = (Throttle::default(), Vec::new());
        for _ in 0..1000 {
            if !throttle.is_swamped(GUESSER, "teller", NOW) {
                delays.push(throttle.delay_of_failure(GUESSER, "teller", NOW));
                throttle.note_failure(GUESSER, "teller", NOW);
            }
        }
        assert!(delays.len() < 460 && delays.last() == Some(&MAX_QUEUE));
        let prompt = delays.iter().filter(|it| **it <= MAX_DELAY).count();
        assert!((200..230).contains(&prompt));
        assert!(!throttle.is_swamped(GUESSER, "teller", NOW + MAX_DELAY));
    }

    /// The longest wait of a right password for `role`, while that many connections fail at
    /// `teller`'s, each again as soon as it is told.
    fn longest_wait_beside(connections: usize, role: &str) -> Duration {
        let (mut throttle, mut longest) = (Throttle::default(), Duration::ZERO);
        let mut turns = vec![NOW; connections];
        for _ in 0..5000 {
            let turn = turns.iter_mut().min().unwrap();
            let now = *turn;
            assert!(!throttle.is_swamped(GUESSER, role, now));
            assert!(!throttle.is_swamped(GUESSER, "teller", now));
            longest = longest.max(throttle.delay(GUESSER, role, now));
            *turn += throttle.delay_of_failure(GUESSER, "teller", now);
            throttle.note_failure(GUESSER, "teller", now);
        }
        longest
    }

    #[test]
    fn a_pool_with_a_stale_password_keeps_out_nobody_at_its_address() {
        assert_eq!(longest_wait_beside(25, "teller"), MAX_DELAY);
        assert_eq!(longest_wait_beside(200, "auditor"), MAX_DELAY);
        assert_eq!(longest_wait_beside(240, "teller"), MAX_DELAY);
    }

    #[test]
    fn no_roles_success_clears_the_count_of_its_address() {
        let mut throttle = Throttle::default();
        (0..40).for_each(|_| throttle.note_failure(GUESSER, "teller", NOW));
        (0..20 * BUCKETS).for_each(|role| throttle.note_success(GUESSER, &role.to_string(), NOW));
        assert_eq!(throttle.delay(GUESSER, "teller", NOW), MAX_DELAY);
    }

    #[test]
    fn guesses_at_many_roles_slow_their_address_and_not_the_roles_owners_elsewhere() {
        let mut throttle = Throttle::default();
        (0..40).for_each(|role| throttle.note_failure(GUESSER, &role.to_string(), NOW));
        assert_eq!(throttle.delay(GUESSER, "another", NOW), MAX_DELAY);
        let elsewhere = (0..100).map(|last| IpAddr::from([10, 0, 1, last]));
        let slowed = elsewhere.filter(|it| !throttle.delay(*it, "7", NOW).is_zero());
        assert!(slowed.count() < 5, "only a collision may slow another");
    }
}
