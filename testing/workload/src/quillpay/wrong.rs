//! The wrong answers that a check has found: all are counted, and the first few described.

use std::fmt;

use serde::{Deserialize, Serialize};

const MAX_EXAMPLES: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WrongAnswers {
    pub count: u64,
    pub examples: Vec<String>,
}

impl WrongAnswers {
    pub(super) fn add(&mut self, description: fmt::Arguments<'_>) {
        self.count += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(description.to_string());
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.examples.extend_from_slice(&other.examples);
        self.examples.truncate(MAX_EXAMPLES);
    }

    pub fn expect_none(&self) -> anyhow::Result<()> {
        match self.examples.first() {
            None => Ok(()),
            Some(first) => anyhow::bail!("wrong answers: {}; the first: {first}", self.count),
        }
    }
}

impl fmt::Display for WrongAnswers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.count)?;
        let mut examples = self.examples.iter();
        examples.try_for_each(|example| write!(f, "\n  {example}"))
    }
}
