//! The values at which code tends to break, as text. `boundaries.txt` lists them in pools, each
//! named for the types or the kind of argument that it suits.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::LazyLock;

use super::template::{self, Piece, Template};
use crate::random::Random;

/// The pools for the text arguments of functions whose names contain these words.
const HINTS: [(&str, &str); 6] = [
    ("patterns", "regexp ~ like similar substring"),
    ("pictures", "to_char to_date to_timestamp to_number"),
    ("formats", "format"),
    ("units", "date_ extract timezone make_"),
    ("encodings", "code convert"),
    ("objects", "has_ pg_ to_reg setting config check_"),
];

#[derive(Clone, Default)]
pub struct Pool {
    pub small: Vec<String>,
    huge: Vec<Template>,
}

static POOLS: LazyLock<BTreeMap<&str, Pool>> = LazyLock::new(|| {
    let mut pools = BTreeMap::new();
    for section in include_str!("boundaries.txt").split("== ").skip(1) {
        let (names, lines) = section.split_once('\n').expect("a pool has values");
        let mut pool = Pool::default();
        for line in lines.lines() {
            match Template::parse(line) {
                template if template.repeats() => pool.huge.push(template),
                _ => pool.small.push(line.to_owned()),
            }
        }
        pools.extend(names.split(' ').map(|name| (name, pool.clone())));
    }
    pools
});

pub fn pool(name: &str) -> Option<&'static Pool> {
    POOLS.get(name)
}

/// Any pool: for a type that has none yet, or for input that is meant for another type.
pub fn any_pool(random: &mut Random) -> &'static Pool {
    let pool = POOLS.values().nth(random.below(POOLS.len()));
    pool.expect("the index is in range")
}

/// The name of the pool that suits the text arguments of `function`.
pub fn hint(function: &str) -> Option<&'static str> {
    let suits = |words: &str| words.split(' ').any(|word| function.contains(word));
    HINTS.iter().find(|it| suits(it.1)).map(|it| it.0)
}

impl Pool {
    /// A listed value, or now and then a splice of two.
    pub fn small(&self, random: &mut Random) -> String {
        let value = random.choose(&self.small);
        if !random.one_in(15) {
            return value.clone();
        }
        let other = random.choose(&self.small);
        let head = value.chars().take(random.below(value.len() + 1));
        let tail = other.chars().skip(random.below(other.len() + 1));
        head.chain(tail).collect()
    }

    pub fn huge(&self, random: &mut Random) -> String {
        if self.huge.is_empty() {
            return self.small(random);
        }
        let template = random.choose(&self.huge);
        // Limits on digits and on depth lie far below those on bytes.
        let most = *random.choose(&[300, 16_000, 131_000, usize::MAX]);
        let repetitions = template::size(random, template.max_repetitions().min(most));
        let mut value = String::new();
        template.expand(repetitions, |piece, index| match piece {
            Piece::Text(text) => value.push_str(text),
            _ => write!(value, "{index}").expect("a string takes anything"),
        });
        value
    }
}
