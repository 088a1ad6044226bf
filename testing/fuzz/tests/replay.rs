//! Replays what fuzzing has found.

use std::thread;

use base::effort::{self, Effort, SLICE};
use fastrand::Rng;
use fuzz::{TARGETS, Target, corpus};

/// An eighth of what a node's threads have.
const STACK_BYTES: usize = 8 << 20;

/// Runs `check` on each target and its corpus, side by side.
fn for_each_corpus(check: fn(&Target, Vec<Vec<u8>>)) {
    thread::scope(|scope| {
        for target in TARGETS {
            let inputs = corpus::load(target.name).unwrap();
            assert!(!inputs.is_empty(), "{} has no corpus", target.name);
            let thread = thread::Builder::new().name(target.name.into());
            let thread = thread.stack_size(STACK_BYTES);
            (thread.spawn_scoped(scope, move || check(target, inputs))).unwrap();
        }
    });
}

#[test]
fn every_saved_input_is_harmless() {
    for_each_corpus(|target, inputs| {
        for input in inputs {
            assert_eq!(target.run(&input), Ok(()), "{}", corpus::escape(&input));
        }
    });
}

/// A fuzzer's inputs are short, and so cannot nest deeply enough to overflow a stack.
#[test]
fn a_saved_input_stays_harmless_when_its_parts_are_repeated() {
    const TRIES: usize = 300;
    const REPEATS: usize = 5000;
    for_each_corpus(|target, inputs| {
        let mut random = Rng::with_seed(0);
        for _ in 0..TRIES {
            let mut rest = &random.choice(&inputs).unwrap()[..];
            let mut cut = |most: usize| rest.split_off(..random.usize(..=most.min(rest.len())));
            let parts = [usize::MAX, 12, 12, 4].map(|most| cut(most).unwrap());
            let [head, opening, middle, closing] = parts;
            let (opened, closed) = (opening.repeat(REPEATS), closing.repeat(REPEATS));
            let outcome = target.run(&[head, &opened, middle, &closed, rest].concat());
            let (parts, rest) = (parts.map(corpus::escape), corpus::escape(rest));
            assert_eq!(outcome, Ok(()), "{parts:?} {rest}");
        }
    });
}

/// Each name is found by trying all those before it. Unless that is counted, it cannot be cancelled.
#[test]
fn naming_thousands_of_constraints_alike_counts_as_effort() {
    let text = format!("ALTER TABLE t ADD f int{}", " REFERENCES t".repeat(1000));
    let effort = Effort::from_now();
    engine::fuzz::script(text.as_bytes());
    assert!(effort.spent() > 50 * SLICE);
}

#[test]
fn a_target_fails_if_it_panics_even_inside_a_boundary_of_its_own() {
    let contained = |_: &[u8]| drop(effort::within(1, || panic!("planted")));
    assert!(Target::new("open", |_| panic!("planted")).run(b"").is_err());
    assert!(Target::new("contained", contained).run(b"").is_err());
}

#[test]
fn a_target_fails_if_it_takes_a_length_on_trust() {
    let trusting = Target::new("trusting", |input| {
        std::hint::black_box(Vec::<u8>::with_capacity(usize::from(input[0]) << 20));
    });
    assert!(trusting.run(&[0]).is_ok() && trusting.run(&[9]).is_err());
}
