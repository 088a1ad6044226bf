//! The names that PostgreSQL gives to what a statement leaves unnamed. Migrations count on them.

use schema::{Oid, Table};

use super::editor::Editor;

pub const MAX_NAME_BYTES: usize = 63;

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
fn choose(table: &str, columns: &[&str], suffix: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let columns = columns.join("_");
    let numbered = (1..).map(|number| format!("{suffix}{number}"));
    let suffixes = [suffix.to_owned()].into_iter().chain(numbered);
    let mut names = suffixes.map(|suffix| compose(table, &columns, &suffix));
    names
        .find(|name| !is_taken(name))
        .expect("there is no end to them")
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
        choose(&table.name, columns, suffix, |name| {
            self.has_constraint(table.schema, name)
                || (has_index && self.catalog().relation_in(table.schema, name).is_some())
        })
    }

    fn has_constraint(&self, schema: Oid, name: &str) -> bool {
        let mut tables = self.catalog().tables().filter(|it| it.schema == schema);
        tables.any(|table| table.constraint_named(name).is_some())
    }
}

/// Numbers each name that repeats an earlier one.
pub fn told_apart(names: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut apart: Vec<String> = Vec::new();
    for name in names {
        let numbered = (1..).map(|number| format!("{name}{number}"));
        let mut candidates = [name.clone()].into_iter().chain(numbered);
        let free = candidates.find(|it| !apart.contains(it));
        apart.extend(free);
    }
    apart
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
