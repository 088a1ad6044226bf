//! The table of a history, and the changes to it.
//!
//! If `t` is partitioned, it has `p0`, `p1` and `p2`. `p1` has `p1a` and `p1b`, and that keeps its
//! columns at other positions.

use super::{Dice, Kind, Layout, Step};

const COLUMNS: &str = "id int NOT NULL, k int NOT NULL, owner int, amount cash, price numeric(6, 2), code varchar(3), hits int DEFAULT 0";
const SHUFFLED: &str = "hits int DEFAULT 0, gone int, code varchar(3), price numeric(6, 2), amount cash, owner int, k int NOT NULL, id int NOT NULL";

/// The bounds of `p0`, `p1` and `p2` under each strategy.
const STRATEGIES: [(&str, [&str; 3]); 3] = [
    (
        "RANGE",
        [
            "FOR VALUES FROM (0) TO (2)",
            "FOR VALUES FROM (2) TO (4)",
            "DEFAULT",
        ],
    ),
    (
        "LIST",
        [
            "FOR VALUES IN (0, 3)",
            "FOR VALUES IN (1, 4)",
            "FOR VALUES IN (2, 5)",
        ],
    ),
    (
        "HASH",
        [
            "FOR VALUES WITH (MODULUS 3, REMAINDER 0)",
            "FOR VALUES WITH (MODULUS 3, REMAINDER 1)",
            "FOR VALUES WITH (MODULUS 3, REMAINDER 2)",
        ],
    ),
];

/// `@` stands for the table. No statement trigger replaces a row trigger, since PostgreSQL then leaves
/// the copies of that firing.
const COMMANDS: &[&str] = &[
    "CREATE {|OR REPLACE} TRIGGER g{4} {BEFORE|AFTER} {INSERT|UPDATE|DELETE|UPDATE OF amount, k|INSERT OR UPDATE OR DELETE} ON @ FOR EACH ROW EXECUTE FUNCTION note()",
    "CREATE {|OR REPLACE} TRIGGER g{4} BEFORE {INSERT|UPDATE|INSERT OR UPDATE OR DELETE} ON @ FOR EACH ROW EXECUTE FUNCTION {adjust|adjust_record|skip|steer}()",
    "CREATE OR REPLACE TRIGGER g{4} {BEFORE|AFTER} {INSERT|UPDATE|DELETE} ON @ FOR EACH ROW EXECUTE FUNCTION meddle()",
    "CREATE OR REPLACE TRIGGER g{4} {BEFORE|AFTER} UPDATE ON @ FOR EACH ROW WHEN (NEW.amount {>|<>} OLD.{amount|price}) EXECUTE FUNCTION note()",
    "CREATE OR REPLACE TRIGGER s{2} {BEFORE|AFTER} {UPDATE|DELETE|TRUNCATE|INSERT OR UPDATE OR DELETE OR TRUNCATE} ON @ EXECUTE FUNCTION note()",
    "CREATE OR REPLACE TRIGGER s{2} {BEFORE|AFTER} {INSERT|UPDATE|DELETE} ON @ EXECUTE FUNCTION meddle()",
    "DROP TRIGGER {g{4}|g{4}|s{2}} ON @",
    "ALTER TRIGGER g{4} ON @ RENAME TO g{4}",
    "CREATE INDEX i{4} ON {|||ONLY} @ ({hits|amount|owner, code|(price * 2)}) {||WHERE id > 3}",
    "CREATE UNIQUE INDEX i{4} ON {|||ONLY} @ (k, id{|, code})",
    "DROP INDEX i{4}",
    "ALTER TABLE {|||ONLY} @ RENAME {x{2} TO x{2}|CONSTRAINT c{2} TO c{2}|CONSTRAINT f{2} TO f{2}}",
    "ALTER TABLE @ ADD CONSTRAINT f0 FOREIGN KEY (owner) REFERENCES owners ON DELETE {CASCADE|SET NULL|SET DEFAULT|RESTRICT|NO ACTION} ON UPDATE {CASCADE|SET NULL|NO ACTION}",
    "ALTER TABLE @ ADD CONSTRAINT f0 FOREIGN KEY (k) REFERENCES owners ON DELETE CASCADE ON UPDATE CASCADE",
];

const ACTIONS: &[&str] = &[
    "ADD x{2} {int|cash|numeric(4, 1)} {|DEFAULT 1.255|NOT NULL DEFAULT {9}|CHECK (id < 100)}",
    "ADD y numeric(8, 1) GENERATED ALWAYS AS ({amount / 3|price + k|hits}) STORED",
    "DROP {x{2}|y}",
    "ALTER {x{2}|price|owner} {SET DEFAULT {5}|DROP DEFAULT|SET NOT NULL|DROP NOT NULL}",
    "ALTER x{2} TYPE {bigint|cash|numeric(4, 1)} {|USING id}",
    "ADD CONSTRAINT c{2} CHECK ({amount < 95|price <> 7|id + k < 16}) {|NOT VALID}",
    "{VALIDATE|DROP} CONSTRAINT {c|f}{2}",
    "ALTER CONSTRAINT f{2} {DEFERRABLE INITIALLY DEFERRED|NOT DEFERRABLE}",
    "{ENABLE|DISABLE} TRIGGER {USER|g{4}}",
    "{ADD PRIMARY KEY (id, k)|DROP CONSTRAINT t_pkey}",
];

impl Dice {
    /// How to make `t`, if plain and if partitioned.
    pub(super) fn tables(&mut self) -> [String; 2] {
        let key = if self.one_in(4) {
            ""
        } else {
            ", PRIMARY KEY (id, k)"
        };
        let plain = format!("CREATE TABLE t ({COLUMNS}{key})");
        let (strategy, [first, second, third]) = self.pick(&STRATEGIES);
        let partitioned = format!(
            "{plain} PARTITION BY {strategy} (k);
CREATE TABLE p0 PARTITION OF t {first};
CREATE TABLE p1 PARTITION OF t {second} PARTITION BY RANGE (id);
CREATE TABLE p2 PARTITION OF t {third};
CREATE TABLE p1a PARTITION OF p1 FOR VALUES FROM (MINVALUE) TO (5);
CREATE TABLE p1b ({SHUFFLED});
ALTER TABLE p1b DROP gone;
ALTER TABLE p1 ATTACH PARTITION p1b DEFAULT;
CREATE PROCEDURE reattach() LANGUAGE sql AS 'ALTER TABLE t ATTACH PARTITION p1 {second}'"
        );
        [plain, partitioned]
    }

    pub(super) fn definition(&mut self) -> Step {
        let table = self.fill(&["t", "t", "t", "{p0|p1|p1b}"]);
        let alter = self.fill(&["ALTER TABLE {||||ONLY} @"]);
        let text = match self.0.u32(..10) {
            0..2 if table != "t" => self.fill(&[
                "ALTER TABLE t DETACH PARTITION p1",
                "CALL reattach()",
                "CALL reattach()",
            ]),
            0..6 => self.fill(COMMANDS),
            6..9 => format!("{alter} {}", self.fill(ACTIONS)),
            // On a partitioned table, PostgreSQL finds no column of the same statement's for SET NOT NULL.
            _ => format!(
                "{alter} {}, {}",
                self.fill(&ACTIONS[..3]),
                self.fill(ACTIONS).replace("SET NOT NULL", "SET DEFAULT 2")
            ),
        };
        Step {
            text: text.replace('@', &table),
            kind: Kind::Definition,
            layout: (table != "t").then_some(Layout::Partitioned),
            opening: None,
        }
    }
}
