//! Searches the scenarios that are too large for the tests, or shows the shortest way to a planted fault.
//!
//! `cargo run --release -p model --example search -- sound|faults [PART OF A NAME]`
//!
//! `sound` uses four threads and 2 GiB.

use std::process::ExitCode;

use model::search::{Model, exhaust, shortest};
use model::{carried, commit, row::Row, standby::Standby};

const THREADS: usize = 4;
const TABLE_BITS: u32 = 28;

/// Returns whether every model whose name holds `part` is sound, or else every one is not.
fn check(models: Vec<(String, impl Model)>, is_sound: bool, part: &str) -> bool {
    let mut is_as_expected = true;
    for (name, model) in models.iter().filter(|it| it.0.contains(part)) {
        let report = if is_sound {
            exhaust(model, TABLE_BITS, THREADS)
        } else {
            shortest(model)
        };
        println!(
            "{name:32}{:>12} states  {}",
            report.states,
            report.violation.unwrap_or("holds")
        );
        report.trace.iter().for_each(|step| println!("    {step}"));
        is_as_expected &= is_sound == report.violation.is_none();
    }
    is_as_expected
}

fn main() -> ExitCode {
    let [mode, part] = [1, 2].map(|place| std::env::args().nth(place).unwrap_or_default());
    let passed = match &*mode {
        "sound" => {
            check(Row::sound(), true, &part)
                & check(vec![("standby".into(), Standby::LARGE)], true, &part)
                & check(commit::large(), true, &part)
                & check(carried::large(), true, &part)
        }
        "faults" => {
            check(Row::faulty(), false, &part)
                & check(Standby::faulty(), false, &part)
                & check(commit::faulty(), false, &part)
                & check(carried::faulty(), false, &part)
        }
        _ => {
            eprintln!("usage: search sound|faults [PART OF A NAME]");
            return ExitCode::from(2);
        }
    };
    ExitCode::from(u8::from(!passed))
}
