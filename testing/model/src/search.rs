//! Explicit-state search. States are remembered by 64-bit fingerprints.
//!
//! A state costs eight bytes, so hundreds of millions fit. With that many, the chance that two
//! collide, and one is skipped, is about 0.1%.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::hash::{Hash, Hasher};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use base::HashMap;

pub trait Model: Sync {
    type State: Clone + Hash + Send + Sync;
    type Step: Debug + Copy;
    fn initial(&self) -> Self::State;
    fn steps(&self, state: &Self::State, next: &mut impl FnMut(Self::Step, Self::State));
    fn violation(&self, state: &Self::State) -> Option<&'static str>;
}

pub struct Report {
    pub states: u64,
    pub violation: Option<&'static str>,
    pub trace: Vec<String>,
}

/// Gathers bytes into words before it mixes them, since a state is hashed a byte at a time.
struct Fingerprint {
    mixed: u128,
    word: u64,
}

impl Fingerprint {
    fn mix(&self) -> u128 {
        (self.mixed ^ u128::from(self.word))
            .wrapping_mul(0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645)
            .rotate_left(64)
    }
}

impl Hasher for Fingerprint {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            // The word's leading 1 marks how full it is.
            if self.word >> 56 != 0 {
                (self.mixed, self.word) = (self.mix(), 1);
            }
            self.word = self.word << 8 | u64::from(byte);
        }
    }

    /// Only the lengths of arrays and the numbers of variants come here, and all are small.
    #[inline]
    fn write_usize(&mut self, number: usize) {
        self.write(&[number as u8]);
    }

    fn finish(&self) -> u64 {
        let last = Self {
            mixed: self.mix(),
            word: 0,
        };
        (last.mix() as u64).max(1)
    }
}

fn fingerprint(state: &impl Hash) -> u64 {
    let mut hasher = Fingerprint {
        mixed: 0x243f_6a88_85a3_08d3_1319_8a2e_0370_7344,
        word: 1,
    };
    state.hash(&mut hasher);
    hasher.finish()
}

struct Seen(Vec<AtomicU64>);

impl Seen {
    fn cell(&self, print: u64, probe: usize) -> &AtomicU64 {
        &self.0[(print as usize).wrapping_add(probe) & (self.0.len() - 1)]
    }

    /// `None` if the table is full.
    fn insert(&self, print: u64) -> Option<bool> {
        for probe in 0..10_000 {
            let cell = self.cell(print, probe);
            let found = match cell.load(Relaxed) {
                0 => cell.compare_exchange(0, print, Relaxed, Relaxed),
                other => Err(other),
            };
            match found {
                Ok(_) => return Some(true),
                Err(other) if other == print => return Some(false),
                Err(_) => {}
            }
        }
        None
    }
}

/// Visits every reachable state, depth first, until one is a violation.
pub fn exhaust<M: Model>(model: &M, table_bits: u32, threads: usize) -> Report {
    let seen = Seen((0..1u64 << table_bits).map(|_| AtomicU64::new(0)).collect());
    let (pool, idle) = (Mutex::new(vec![model.initial()]), AtomicUsize::new(threads));
    let (states, violation, stop) = (AtomicU64::new(0), Mutex::new(None), AtomicBool::new(false));
    seen.insert(fingerprint(&model.initial()));
    let is_new = |print| {
        seen.insert(print).unwrap_or_else(|| {
            stop.store(true, Relaxed);
            panic!("the table of states is full")
        })
    };
    let work = || {
        let (mut stack, mut successors, mut count) = (Vec::new(), Vec::new(), 0);
        while !stop.load(Relaxed) {
            let mut spare = pool.lock().unwrap();
            let Some(state) = spare.pop() else {
                if idle.load(Relaxed) == threads {
                    break;
                }
                drop(spare);
                std::thread::yield_now();
                continue;
            };
            idle.fetch_sub(1, Relaxed);
            drop(spare);
            stack.push(state);
            while let Some(state) = stack.pop().filter(|_| !stop.load(Relaxed)) {
                count += 1;
                if let Some(what) = model.violation(&state) {
                    *violation.lock().unwrap() = Some(what);
                    stop.store(true, Relaxed);
                }
                model.steps(&state, &mut |_, next| {
                    successors.push((fingerprint(&next), next))
                });
                // Touching all the cells first lets their cache misses overlap.
                successors
                    .iter()
                    .for_each(|(print, _)| _ = seen.cell(*print, 0).load(Relaxed));
                stack.extend(
                    successors
                        .drain(..)
                        .filter(|it| is_new(it.0))
                        .map(|it| it.1),
                );
                if stack.len() > 1 && idle.load(Relaxed) > 0 {
                    pool.lock().unwrap().push(stack.remove(0));
                }
            }
            let _pool = pool.lock().unwrap();
            idle.fetch_add(1, Relaxed);
        }
        states.fetch_add(count, Relaxed);
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    Report {
        states: states.into_inner(),
        violation: violation.into_inner().unwrap(),
        trace: Vec::new(),
    }
}

/// Searches breadth first, and so gives a shortest trace to a violation.
pub fn shortest<M: Model>(model: &M) -> Report {
    let mut parents = HashMap::from_iter([(fingerprint(&model.initial()), None)]);
    let mut queue = VecDeque::from([model.initial()]);
    let (mut violation, mut trace) = (None, Vec::new());
    while let Some(state) = queue.pop_front() {
        let mut print = fingerprint(&state);
        violation = model.violation(&state);
        if violation.is_some() {
            while let Some((parent, step)) = parents[&print] {
                trace.insert(0, format!("{step:?}"));
                print = parent;
            }
            break;
        }
        model.steps(&state, &mut |step: M::Step, next| {
            parents.entry(fingerprint(&next)).or_insert_with(|| {
                queue.push_back(next);
                Some((print, step))
            });
        });
    }
    let states = parents.len() as u64;
    Report {
        states,
        violation,
        trace,
    }
}
