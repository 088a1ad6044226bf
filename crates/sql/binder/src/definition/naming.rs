//! The names that PostgreSQL gives to what a statement leaves unnamed. Migrations count on them.

use base::{HashSet, effort};
use catalog::Table;

use super::editor::Editor;

pub const MAX_NAME_BYTES: usize = 63;
const EFFORT_FOR_A_NAME: usize = 100;

/// `table_columns_suffix`, with the longer of the first two cut short until it fits.
fn compose(table: &str, columns: &str, suffix: &str) -> String {
    let separators = if columns.is_empty() { 1 } else { 2 };
    let room = MAX_NAME_BYTES - suffix.len() - separators;
    let (mut left, mut right) = (table.len(), columns.len());
    while left + right > room {
        *if left > right { &mut left } else { &mut right } -= 1;
    }
    let table = &table[..table.floor_char_boundary(left)];
    match &columns[..columns.floor_char_boundary(right)] {
        "" => format!("{table}_{suffix}"),
        columns => format!("{table}_{columns}_{suffix}"),
    }
}

/// The first that is free of those that end in `suffix`, `suffix1`, `suffix2` and so on.
pub fn choose(
    table: &str,
    columns: &[&str],
    suffix: &str,
    is_taken: impl Fn(&str) -> bool,
) -> String {
    let columns = columns.join("_");
    let numbered = (1..).map(|number| format!("{suffix}{number}"));
    let suffixes = [suffix.to_owned()].into_iter().chain(numbered);
    first_free(suffixes.map(|it| compose(table, &columns, &it)), is_taken)
}

/// One statement may ask for thousands of names with one stem, so each try counts as effort.
fn first_free(names: impl Iterator<Item = String>, is_taken: impl Fn(&str) -> bool) -> String {
    let mut names = names.inspect(|_| effort::progress(EFFORT_FOR_A_NAME));
    (names.find(|name| !is_taken(name))).expect("there is no end to them")
}

impl Editor<'_> {
    /// For an index or a sequence.
    pub fn relation_name(&self, table: &Table, columns: &[&str], suffix: &str) -> String {
        choose(&table.name, columns, suffix, |name| {
            self.catalog().relation_in(table.schema, name).is_some()
        })
    }

    /// For a constraint, and any index that keeps it.
    pub fn constraint_name(&self, table: &Table, columns: &[&str], suffix: &str) -> String {
        let has_index = matches!(suffix, "pkey" | "key");
        let neighbours = self
            .catalog()
            .tables()
            .filter(|it| it.schema == table.schema);
        let constraints = neighbours.flat_map(|table| &table.constraints);
        let taken: HashSet<&str> = constraints.map(|it| &*it.name).collect();
        effort::progress(EFFORT_FOR_A_NAME * taken.len());
        choose(&table.name, columns, suffix, |name| {
            taken.contains(name)
                || (has_index && self.catalog().relation_in(table.schema, name).is_some())
        })
    }
}

/// Numbers each name that repeats an earlier one.
pub fn told_apart(names: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut taken = HashSet::default();
    let tell_apart = |name: String| {
        let numbered = (1..).map(|number| format!("{name}{number}"));
        let candidates = [name.clone()].into_iter().chain(numbered);
        let free = first_free(candidates, |it| taken.contains(it));
        taken.insert(free.clone());
        free
    };
    names.into_iter().map(tell_apart).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longer_part_of_a_name_is_cut_first_and_never_within_a_letter() {
        let name = compose(&"t".repeat(60), "id", "seq");
        assert_eq!(name, format!("{}_id_seq", "t".repeat(56)));
        let name = compose(&"é".repeat(30), &"c".repeat(60), "fkey");
        assert_eq!(name, format!("{}_{}_fkey", "é".repeat(14), "c".repeat(28)));
    }
}
