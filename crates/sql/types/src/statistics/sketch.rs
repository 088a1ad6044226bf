//! Counts distinct values in fixed space, by HyperLogLog (Flajolet et al., 2007).

use serde::{Deserialize, Serialize};

/// The count is off by about 1.04 over the root of this, or 3%.
const REGISTERS: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sketch(Vec<u8>);

impl Default for Sketch {
    fn default() -> Self {
        Self(vec![0; REGISTERS])
    }
}

impl Sketch {
    #[inline]
    pub fn add(&mut self, hash: u64) {
        let register = &mut self.0[hash as usize % REGISTERS];
        *register = (*register).max(hash.leading_zeros() as u8 + 1);
    }

    pub fn merge(&mut self, other: &Self) {
        (self.0.iter_mut().zip(&other.0)).for_each(|(own, its)| *own = (*own).max(*its));
    }

    pub fn count(&self) -> f64 {
        let (all, empty) = (
            REGISTERS as f64,
            self.0.iter().filter(|it| **it == 0).count(),
        );
        let sum: f64 = self.0.iter().map(|&it| 0.5_f64.powi(it.into())).sum();
        match 0.7213 / (1.0 + 1.079 / all) * all * all / sum {
            few if few <= 2.5 * all && empty > 0 => all * (all / empty as f64).ln(),
            many => many,
        }
    }
}
