//! Random definitions and writes: triggers, functions, cascades, domains and upserts.
//!
//! A [`History`] is played twice, once on a plain table and once on a partitioned one, and each time
//! on both databases. After every step the answers, the rows and what the triggers have logged must
//! agree, and each of Ledgerline's indexes must agree with its table.

mod definitions;
mod play;
mod statements;

use std::fmt;

use crate::dice::Dice;

const STEPS: usize = 60;

pub struct History {
    seed: u64,
    /// How the table `t` is made, if plain and if partitioned.
    tables: [String; 2],
    steps: Vec<Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Layout {
    Plain,
    Partitioned,
}

struct Step {
    text: String,
    kind: Kind,
    /// Present if it makes sense in only one.
    layout: Option<Layout>,
    /// Whether it runs in a block, and the statements that begin that.
    opening: Option<&'static str>,
}

enum Kind {
    Definition,
    /// Its rows come in a stated order, or there is only one.
    Write,
    /// With its data.
    Copy(String),
    /// Whether it fails may depend on the order of its rows. It runs in a block, so that it can be undone.
    UnorderedWrite,
}

impl History {
    pub fn draw(seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        let tables = dice.tables();
        let step = |place| match place % 20 {
            0 => dice.refill(),
            1..4 => dice.definition(),
            _ if dice.one_in(4) => dice.definition(),
            _ => dice.write(),
        };
        let steps = (0..STEPS).map(step).collect();
        Self {
            seed,
            tables,
            steps,
        }
    }

    fn setup(&self, layout: Layout) -> String {
        let (seed, table) = (self.seed, &self.tables[layout as usize]);
        let schema = include_str!("schema.sql");
        format!("CREATE SCHEMA writes_{seed}; SET search_path = writes_{seed};\n{schema};\n{table}")
    }

    fn teardown(&self) -> String {
        format!("DROP SCHEMA writes_{} CASCADE", self.seed)
    }

    fn steps_in(&self, layout: Layout) -> impl Iterator<Item = &Step> {
        (self.steps.iter()).filter(move |it| it.layout.is_none_or(|it| it == layout))
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for layout in [Layout::Plain, Layout::Partitioned] {
            writeln!(f, "-- {layout:?}\n{};", self.setup(layout))?;
            for step in self.steps_in(layout) {
                step.opening.iter().try_for_each(|it| write!(f, "{it}; "))?;
                writeln!(f, "{};", step.text)?;
                if let Kind::Copy(data) = &step.kind {
                    writeln!(f, "{data}\\.")?;
                }
                step.opening
                    .iter()
                    .try_for_each(|_| writeln!(f, "COMMIT;"))?;
            }
            writeln!(f, "{};", self.teardown())?;
        }
        Ok(())
    }
}
