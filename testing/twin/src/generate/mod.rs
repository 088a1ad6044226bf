//! Drawing tables and queries from a seed.
//!
//! Queries are built as text, from the top down. Each part is asked for a [`Kind`] of value, and
//! told what it may read and how often it will be computed, which keeps the whole query cheap.

mod condition;
mod expression;
mod from;
mod grouping;
mod kind;
mod query;
mod select;
mod window;
mod world;
mod write;

use std::fmt;

use fastrand::Rng;
use kind::Kind;
pub use window::for_postgres;

const QUESTIONS: usize = 250;
/// Roughly how many rows a query may go through.
const MAX_WORK: usize = 20_000;

pub struct Round {
    pub seed: u64,
    pub setup: Vec<String>,
    pub questions: Vec<Question>,
    /// What to run after an error.
    pub recovery: Vec<String>,
    pub teardown: Vec<String>,
}

pub struct Question {
    pub text: String,
    /// Whether its ORDER BY leaves no choice.
    pub is_ordered: bool,
    pub risk: Risk,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Risk {
    None,
    /// It may divide by zero, or get two rows from a scalar subquery.
    MayFail,
    /// It has one mistake in it on purpose.
    Slip,
}

/// A table, a view or a WITH query.
#[derive(Clone)]
struct Source {
    name: String,
    columns: Vec<Term>,
    /// Its first columns, if they are a primary key.
    key_width: usize,
    rows: usize,
}

/// A column, or anything else that can be read like one.
#[derive(Clone, PartialEq)]
struct Term {
    text: String,
    kind: Kind,
}

/// Where a part of a query stands.
#[derive(Clone)]
struct Place {
    own: Vec<Term>,
    /// Those of the queries around it.
    outer: Vec<Term>,
    /// How often it may be computed.
    runs: usize,
    /// How many more queries may nest inside it.
    depth: usize,
}

struct Generator {
    rng: Rng,
    sources: Vec<Source>,
    aliases: usize,
    /// The risk that this query may take, and that which it has taken.
    allowed: Risk,
    taken: Risk,
}

impl Round {
    pub fn draw(seed: u64) -> Self {
        let mut generator = Generator {
            rng: Rng::with_seed(seed),
            sources: Vec::new(),
            aliases: 0,
            allowed: Risk::None,
            taken: Risk::None,
        };
        let mut round = generator.world(seed);
        round.questions = (0..QUESTIONS).map(|_| generator.question()).collect();
        round
    }
}

impl fmt::Display for Round {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.setup.iter()).try_for_each(|statement| writeln!(f, "{statement};"))?;
        writeln!(f, "-- The queries.")?;
        (self.questions.iter()).try_for_each(|question| writeln!(f, "{};", question.text))
    }
}

impl Place {
    fn top(depth: usize) -> Self {
        Self {
            own: Vec::new(),
            outer: Vec::new(),
            runs: 1,
            depth,
        }
    }

    /// That of a query nested here.
    fn inside(&self) -> Self {
        Self {
            own: Vec::new(),
            outer: [&self.own[..], &self.outer].concat(),
            runs: self.runs,
            depth: self.depth.saturating_sub(1),
        }
    }

    /// This one, but with only `own` to read and no room for subqueries.
    fn only(&self, own: &[Term]) -> Self {
        Self {
            own: own.to_vec(),
            outer: Vec::new(),
            depth: 0,
            ..*self
        }
    }
}

impl Generator {
    fn question(&mut self) -> Question {
        self.aliases = 0;
        self.taken = Risk::None;
        self.allowed = match self.rng.u8(..100) {
            0..12 => Risk::Slip,
            12..16 => Risk::MayFail,
            _ => Risk::None,
        };
        let place = Place::top(self.pick(&[0, 0, 1, 1, 1, 2, 2, 3]));
        let (text, is_ordered) = match self.allowed == Risk::None && self.chance(4) {
            true => (self.write(&place), false),
            false => self.statement(&place),
        };
        // A comment keeps Ledgerline from turning the literals into parameters.
        let preamble = self.pick(&["", "/**/ "]);
        Question {
            text: format!("{preamble}{text}"),
            is_ordered,
            risk: self.taken,
        }
    }

    fn chance(&mut self, percent: u8) -> bool {
        self.rng.u8(..100) < percent
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }

    /// From 1 to `most` of `choices`, none twice, in any order.
    fn some<T: Clone>(&mut self, choices: &[T], most: usize) -> Vec<T> {
        let mut chosen = choices.to_vec();
        self.rng.shuffle(&mut chosen);
        chosen.truncate(self.rng.usize(1..=most));
        chosen
    }

    /// Whether to make this query's one mistake here.
    fn slips(&mut self, percent: u8) -> bool {
        self.takes(Risk::Slip, percent)
    }

    fn takes(&mut self, risk: Risk, percent: u8) -> bool {
        let takes = self.allowed == risk && self.taken == Risk::None && self.chance(percent);
        if takes {
            self.taken = risk;
        }
        takes
    }

    fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("x{}", self.aliases)
    }
}

fn texts(terms: &[Term]) -> Vec<String> {
    terms.iter().map(|term| term.text.clone()).collect()
}
