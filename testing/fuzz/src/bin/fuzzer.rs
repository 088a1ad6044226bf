//! libFuzzer, on the target that `FUZZ_TARGET` names. `./dev fuzz` builds and runs this.
//!
//! libFuzzer wants each input in a file of its own. So this also takes `unpack FOLDER` and
//! `pack FOLDER`, which read and write the target's corpus, and `targets`, which lists them all.

#![no_main]

use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs, io, process};

use fastrand::Rng;
use fuzz::{TARGETS, Target, corpus};
use libfuzzer_sys::{fuzz_crossover, fuzz_mutator, fuzz_target, fuzzer_mutate};

/// The most words that one splice takes out, or puts in.
const MAX_SPLICED_WORDS: usize = 12;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    Target::named(&name).expect("FUZZ_TARGET names a target")
});

fuzz_target!(init: run_own_command().expect("the command succeeds"), |input: &[u8]| {
    if let Err(failure) = TARGET.run(input) {
        panic!("{failure}");
    }
});

/// Returns only if the arguments are for libFuzzer.
fn run_own_command() -> io::Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["targets"] => TARGETS.iter().for_each(|it| println!("{}", it.name)),
        ["unpack", folder] => {
            for (number, input) in corpus::load(TARGET.name)?.iter().enumerate() {
                fs::write(Path::new(folder).join(number.to_string()), input)?;
            }
        }
        ["pack", folder] => {
            let inputs = fs::read_dir(folder)?.map(|file| fs::read(file?.path()));
            corpus::save(TARGET.name, &inputs.collect::<io::Result<Vec<_>>>()?)?;
        }
        _ => return Ok(()),
    }
    process::exit(0)
}

// With a mutator of our own, libFuzzer picks between that and the crossover evenly.
fuzz_mutator!(
    |data: &mut [u8], size: usize, max_size: usize, _seed: u32| {
        fuzzer_mutate(data, size, max_size)
    }
);

// Replaces some words of one input with some of another's. PostgreSQL's grammar is C that reports
// no coverage, and hardly any change of single bytes gets past it.
fuzz_crossover!(|first: &[u8], second: &[u8], out: &mut [u8], seed: u32| {
    let mut random = Rng::with_seed(seed.into());
    let (cut, graft) = (words(first, &mut random), words(second, &mut random));
    let spliced = [&first[..cut.start], &second[graft], &first[cut.end..]].concat();
    let length = spliced.len().min(out.len());
    out[..length].copy_from_slice(&spliced[..length]);
    length
});

/// A run of whole words, mostly a short one. A byte that is no letter or digit is a word by itself.
fn words(input: &[u8], random: &mut Rng) -> Range<usize> {
    let is_letter = |at: usize| {
        (input.get(at)).is_some_and(|byte| byte.is_ascii_alphanumeric() || *byte == b'_')
    };
    let is_edge = |at: &usize| *at == 0 || !(is_letter(at - 1) && is_letter(*at));
    let mut edges = (random.usize(..=input.len())..=input.len()).filter(is_edge);
    let start = edges.next().unwrap_or(input.len());
    let most = random.usize(1..=MAX_SPLICED_WORDS);
    start..edges.take(random.usize(..=most)).last().unwrap_or(start)
}
