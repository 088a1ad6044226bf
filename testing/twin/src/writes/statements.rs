//! The writes of a history. In a pattern, `@` stands for the table.

use super::{Dice, Kind, Layout, Step};

const LISTED: &str = "(id, k, owner, amount, price, code)";
const ROW: &str =
    "({10}, {6}, {{6}|{6}|NULL}, {100}.{1000}, {{30}.555|{30}|DEFAULT|census()}, {'a'|'bb'|NULL})";
const LINE: &str = "{10}\t{6}\t{6}\t{100}.{1000}\t{30}\t{a|bb|\\N}\n";

const CONFLICTS: &[&str] = &[
    "",
    "ON CONFLICT {|(id, k)} DO NOTHING",
    "ON CONFLICT (id, k) DO UPDATE SET {amount = r.amount + excluded.price / 7|code = excluded.code|price = poke({0|r.id})|owner = excluded.owner|k = {6}} {||WHERE r.amount > 40}",
];

/// `#` stands for an insert of listed rows.
const INSERTS: &[&str] = &[
    "#",
    "# RETURNING *",
    "# RETURNING id, k, {census()|holders(code)|poke({0|id})|recode(id, k)}",
    "WITH w AS (# RETURNING id, k, code, {0|census()|recode(id, k)}) SELECT *, {0|census()|holders(code)|poke({0|id})|recode(id, k)} FROM w {||LIMIT 1}",
    "WITH w AS (# RETURNING *) INSERT INTO log SELECT concat_ws(' ', id, k, {census()|holders(code)|recode(id, k)}) FROM w",
];

const ASSIGNMENTS: &[&str] = &[
    "amount = {amount - 10.005|amount / 3|third(amount) * 3|NULL}",
    "price = {price + 0.125|DEFAULT|poke(0)|(SELECT count(*) FROM t WHERE t.k = r.k)}",
    "code = {concat(code, 'x')|'z'}, owner = {7}",
    "k = {{6}|(k + {6}) % 6}",
    "id = id + {1|3|5}",
];

/// `=` after `SET` stands for an assignment.
const CHANGES: &[&str] = &[
    "UPDATE @ r SET = WHERE {id = {10}|k = {6}|id % 3 = {3}|amount > {100}|true} RETURNING id, k, amount, price",
    "UPDATE @ r SET = WHERE {id = {10} AND k = {6}|id = {10}|id IN ({10}, {10})}",
    "UPDATE @ r SET = FROM (VALUES ({6}), ({6})) v (n) WHERE owner = n RETURNING id, k, n",
    "DELETE FROM @ WHERE {id = {10}|id = {10} AND k = {6}|amount < {30}} {|RETURNING id, k, code}",
    "WITH gone AS (DELETE FROM @ WHERE id = {10} RETURNING *) INSERT INTO t (id, k, amount) SELECT id + 1, k, amount FROM gone",
    "INSERT INTO @ (id, k, amount) SELECT id + {1|2|10}, k, amount / 3 FROM t WHERE k = {6} AND id < 10 {|ON CONFLICT DO NOTHING}",
    // What these functions give, taken together, is the same in any order of the rows.
    "UPDATE @ r SET = WHERE {id = {10} AND k = {6}|id IN ({10}, {10})|k = {6}} RETURNING id, k, recode(id, k)",
    "UPDATE @ SET code = 'n' WHERE code <> 'n' AND {id = {10}|k = {6}} RETURNING holders('n')",
    "DELETE FROM @ WHERE {id = {10}|k = {6}} RETURNING {census()|recode(id, k)}",
    "WITH w AS (UPDATE @ SET price = price + 1 WHERE {id = {10}|k = {6}} RETURNING id, k, {0|recode(id, k)}) SELECT *, recode(id, k) FROM w",
    "WITH w AS (DELETE FROM @ WHERE {id = {10}|k = {6}} RETURNING {0|census()} AS n) {|INSERT INTO log} SELECT concat(n, ' ', census()) FROM w",
    "DELETE FROM owners WHERE id {= {6}|IN ({6}, {6})}",
    "UPDATE owners SET id = {8} WHERE id = {6}",
    "INSERT INTO owners SELECT generate_series(0, 5) ON CONFLICT DO NOTHING",
];

const MERGE: &str = "MERGE INTO t r USING (VALUES (1 + {4}, {6}), (5 + {5}, {6})) v (i, n) ON id = i AND k = n
    WHEN MATCHED AND amount < 30 THEN DELETE WHEN MATCHED THEN UPDATE SET = WHEN NOT MATCHED THEN INSERT (id, k, amount) VALUES (i, n, 50.505)";

/// A statement's reads may show its own changes only if its transaction has written the table before.
const OPENINGS: &[&str] = &[
    "BEGIN",
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
    "BEGIN; UPDATE t SET hits = hits + 1 WHERE id IN (1, 4, 6)",
];

impl Dice {
    pub(super) fn refill(&mut self) -> Step {
        let rows = self.fill(&["SELECT i % 10, (i + i / 10 + {6}) % 6, i % 6, 20 + i * 3, i, 'a' FROM generate_series(0, 19) i"]);
        Step {
            text: format!("INSERT INTO t {LISTED} {rows} ON CONFLICT DO NOTHING"),
            kind: Kind::Write,
            layout: None,
            opening: None,
        }
    }

    pub(super) fn write(&mut self) -> Step {
        let table = self.fill(&["{t|t|t|t|t|t|t|{p0|p1|p1b}}"]);
        let mut layout = (table != "t").then_some(Layout::Partitioned);
        let count = self.0.usize(1..4);
        let (text, kind) = match self.0.u32(..40) {
            0 => (self.fill(&["TRUNCATE {@|@|owners CASCADE}"]), Kind::Write),
            1..4 => {
                let data = (0..count).map(|_| self.fill(&[LINE])).collect();
                (format!("COPY @ {LISTED} FROM STDIN"), Kind::Copy(data))
            }
            4..16 => {
                let rows = Vec::from_iter((0..count).map(|_| self.fill(&[ROW]))).join(", ");
                let conflict = self.fill(CONFLICTS);
                let insert = format!("INSERT INTO @ AS r {LISTED} VALUES {rows} {conflict}");
                (self.fill(INSERTS).replace('#', &insert), Kind::Write)
            }
            16..18 => {
                layout = Some(Layout::Plain);
                (self.fill(&[MERGE]), Kind::UnorderedWrite)
            }
            _ => (self.fill(CHANGES), Kind::UnorderedWrite),
        };
        let assignment = format!("SET {}", self.fill(ASSIGNMENTS));
        let is_in_block = matches!(kind, Kind::UnorderedWrite) || self.one_in(3);
        Step {
            text: text.replace('@', &table).replace("SET =", &assignment),
            kind,
            layout,
            opening: is_in_block.then(|| self.pick(OPENINGS)),
        }
    }
}
