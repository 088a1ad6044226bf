//! The rows that a statement may read, lock or change, told from its text alone.
//!
//! A footprint may be too large but never too small. It names rows only by a column called `id`,
//! and takes any other condition to mean the whole table.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// Advisory locks count as the rows of a table with this name.
const ADVISORY: &str = "advisory locks";
const DEFINING: [&str; 8] = [
    "alter", "comment", "create", "drop", "lock", "refresh", "reindex", "truncate",
];
const WRITING: [&str; 4] = ["delete", "insert", "merge", "update"];
/// The word after any of these names a table, a view or an index.
const BEFORE_A_TABLE: [&str; 12] = [
    "copy",
    "exists",
    "from",
    "index",
    "into",
    "join",
    "lock",
    "references",
    "table",
    "truncate",
    "update",
    "view",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Read,
    Lock,
    Write,
    Define,
}

#[derive(Clone, Debug)]
pub struct Footprint {
    pub access: Access,
    tables: Vec<String>,
    /// `None` for all of them.
    rows: Option<Vec<RangeInclusive<i64>>>,
}

#[derive(Default)]
pub struct Linked {
    /// Those that have had an index, a foreign key, a view or a routine, through which any of their rows may collide.
    tables: BTreeSet<String>,
    /// Each may write any of those tables.
    routines: BTreeSet<String>,
}

/// A statement in lower case, cut into names, numbers and single signs.
pub struct Words(Vec<String>);

impl Words {
    pub fn of(sql: &str) -> Self {
        let is_inside = |it: char| it.is_alphanumeric() || it == '_';
        let (mut words, mut was_inside) = (Vec::<String>::new(), false);
        for letter in sql.chars().map(|it| it.to_ascii_lowercase()) {
            match words.last_mut() {
                Some(word) if was_inside && is_inside(letter) => word.push(letter),
                _ if letter.is_whitespace() => {}
                _ => words.push(letter.into()),
            }
            was_inside = is_inside(letter);
        }
        Self(words)
    }

    fn all(&self) -> Vec<&str> {
        self.0.iter().map(String::as_str).collect()
    }

    pub fn has(&self, word: &str) -> bool {
        self.0.iter().any(|it| it == word)
    }

    pub fn starts_with(&self, start: &[&str]) -> bool {
        self.0.len() >= start.len() && self.0.iter().zip(start).all(|(one, other)| one == other)
    }

    /// The number that this statement gives to `setting`, if it is such a `SET`.
    pub fn sets(&self, setting: &str) -> Option<u64> {
        let is_it = self.starts_with(&["set"]) && self.has(setting);
        let number = |word: &String| word.trim_end_matches(char::is_alphabetic).parse().ok();
        is_it.then(|| self.0.iter().find_map(number))?
    }

    fn access(&self) -> Access {
        let starts = |word: &&str| self.starts_with(&[word]);
        if DEFINING.iter().any(starts) {
            Access::Define
        } else if self.starts_with(&["select"]) {
            match self.has("for") || self.has_advisory_lock() {
                true => Access::Lock,
                false => Access::Read,
            }
        } else if self.has("stdin") || WRITING.iter().any(|it| self.has(it)) {
            Access::Write
        } else if self.starts_with(&["declare"]) && self.has("share") {
            Access::Lock
        } else {
            Access::Read
        }
    }

    pub fn has_advisory_lock(&self) -> bool {
        (self.0.iter()).any(|it| it.contains("advisory_") && it.contains("_lock"))
    }

    /// Whether the statement gives rows a new primary key.
    pub fn sets_id(&self) -> bool {
        (self.0.array_windows()).any(|[word, column]| word == "set" && column == "id")
    }

    pub fn names_every_table_of(&self, other: &Self) -> bool {
        let tables = self.tables();
        other.tables().iter().all(|it| tables.contains(it))
    }

    fn tables(&self) -> Vec<String> {
        let is_index = self.has("index");
        let names_one = |word: &str| BEFORE_A_TABLE.contains(&word) || is_index && word == "on";
        let is_name = |word: &str| {
            word.starts_with(char::is_alphabetic) && !["if", "on", "set", "stdin"].contains(&word)
        };
        let pairs = self.0.array_windows();
        let named = pairs.filter(|[before, name]| names_one(before) && is_name(name));
        let advisory = self.has_advisory_lock().then(|| ADVISORY.to_owned());
        let tables = named.map(|[_, name]| name.clone()).chain(advisory);
        BTreeSet::from_iter(tables).into_iter().collect()
    }

    fn rows(&self) -> Option<Vec<RangeInclusive<i64>>> {
        let words = self.all();
        let after = |word| Some(&words[words.iter().position(|it| *it == word)? + 1..]);
        let one = |word: &str| word.parse().ok().map(|id| id..=id);
        if self.has_advisory_lock() {
            return Some(vec![one(after("(")?.first()?)?]);
        }
        if let Some(tuples) = after("values") {
            let firsts = tuples.array_windows().filter(|[sign, _]| *sign == "(");
            return (firsts.filter(|[_, first]| *first != ")"))
                .map(|[_, first]| one(first))
                .collect();
        }
        match after("where").filter(|_| !self.has("or") && !self.sets_id())? {
            ["id", "=", id, ..] => Some(vec![one(id)?]),
            ["id", "between", first, "and", last, ..] => {
                Some(vec![first.parse().ok()?..=last.parse().ok()?])
            }
            ["id", "in", "(", list @ ..] => {
                let items = list.iter().take_while(|it| **it != ")");
                items.filter(|it| **it != ",").map(|it| one(it)).collect()
            }
            _ => None,
        }
    }
}

impl Linked {
    pub fn learn(&mut self, statement: &Words) {
        let links = ["index", "references", "unique", "view"];
        if statement.access() == Access::Define && links.iter().any(|it| statement.has(it)) {
            self.tables.extend(statement.tables());
        }
    }

    /// Takes a whole script, since a routine's body has semicolons of its own.
    pub fn learn_routines(&mut self, script: &Words) {
        let made = script.0.array_windows().filter(|[verb, kind, _]| {
            verb == "create" && (kind == "function" || kind == "procedure")
        });
        for [.., name] in made {
            self.routines.insert(name.clone());
            self.tables.extend(script.tables());
        }
    }

    pub fn footprint(&self, statement: &Words) -> Footprint {
        let calls = self.routines.iter().any(|it| statement.has(it));
        let least = if calls { Access::Write } else { Access::Read };
        let (access, mut tables) = (statement.access().max(least), statement.tables());
        if calls || tables.iter().any(|it| self.tables.contains(it)) {
            tables.extend(self.tables.iter().cloned());
            let rows = None;
            return Footprint {
                access,
                tables,
                rows,
            };
        }
        let is_plain = tables.len() == 1 && access != Access::Define;
        Footprint {
            access,
            rows: statement.rows().filter(|_| is_plain),
            tables,
        }
    }
}

impl Footprint {
    pub fn shares_a_table_with(&self, other: &Self) -> bool {
        self.tables.iter().any(|it| other.tables.contains(it))
    }

    pub fn shares_a_row_with(&self, other: &Self) -> bool {
        let overlap = |one: &RangeInclusive<i64>, other: &RangeInclusive<i64>| {
            one.start() <= other.end() && other.start() <= one.end()
        };
        self.shares_a_table_with(other)
            && match (&self.rows, &other.rows) {
                (Some(ours), Some(theirs)) => {
                    (ours.iter()).any(|one| theirs.iter().any(|other| overlap(one, other)))
                }
                _ => true,
            }
    }

    /// Whether the statement can hold one row while it waits for another.
    pub fn has_several_rows(&self) -> bool {
        !matches!(self.rows.as_deref(), Some([only]) if only.start() == only.end())
    }
}
