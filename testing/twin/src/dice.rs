//! Seeded choices among patterns of SQL.

use fastrand::Rng;

pub struct Dice(pub Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Rng::with_seed(seed))
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())].clone()
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.0.u32(..count) == 0
    }

    /// One of `patterns`, with each `{a|b|c}` in it replaced by one of its choices, and each `{n}`
    /// by a number below `n`.
    pub fn fill(&mut self, patterns: &[&str]) -> String {
        let mut text = self.pick(patterns).to_owned();
        while let Some(end) = text.find('}') {
            let start = text[..end].rfind('{').expect("braces match");
            let inside = &text[start + 1..end];
            let chosen = match inside.parse::<u32>() {
                Ok(bound) => self.0.u32(..bound).to_string(),
                Err(_) => self.pick(&Vec::from_iter(inside.split('|'))).to_owned(),
            };
            text.replace_range(start..=end, &chosen);
        }
        text
    }
}
