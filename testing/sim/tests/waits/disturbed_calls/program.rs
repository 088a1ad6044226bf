//! Draws a routine whose every step credits an account of its own, by an amount that has effects.

use simhost::Random;

pub const STEPS: usize = 4;
/// No other amount comes to as much as one payment that is taken from the slot.
pub const PAYMENT: i64 = 1_000_000;

/// `$K` is the step's number.
const AMOUNTS: [&str; 8] = [
    "abs($K + 1)",
    "noted($K, 7)",
    "next_due('dues', false)",
    "next_due('dues', true)",
    "next_due('noting_$K', false)",
    "counted()",
    "locked()",
    "abs(1 + 1000000 * fresh_payments())",
];
/// Each works its amount `$A` out before it comes to the account.
const CREDITS: [&str; 7] = [
    "UPDATE accounts SET balance = balance + due FROM $A due WHERE owner = $K",
    "UPDATE accounts SET balance = balance + (SELECT $A) WHERE id = $K",
    "INSERT INTO accounts VALUES ($K, $K, $A) ON CONFLICT (owner)
        DO UPDATE SET balance = accounts.balance + excluded.balance",
    "MERGE INTO accounts USING (SELECT $A AS due) it ON owner = $K
        WHEN MATCHED THEN UPDATE SET balance = balance + due",
    "INSERT INTO journal SELECT $K, 0 FROM credit($K, $A)",
    "INSERT INTO orders VALUES ($K, $A, false)",
    "INSERT INTO orders VALUES ($K, $A, true)",
];
const WRAPPERS: [&str; 5] = [
    "$S;",
    "$S;",
    "BEGIN $S; EXCEPTION WHEN OTHERS THEN RAISE NOTICE 'caught %', SQLSTATE; END;",
    "BEGIN $S; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END;",
    "CALL carry_out($command$$S$command$, false);",
];
const ENDINGS: [&str; 5] = [
    "COMMIT;",
    "COMMIT;",
    "COMMIT AND CHAIN;",
    "ROLLBACK;",
    "CALL carry_out('SELECT 1', true);",
];
const LEVELS: [&str; 4] = [
    "DEFAULT",
    "'read committed'",
    "'repeatable read'",
    "serializable",
];

#[derive(Debug)]
pub struct Program {
    pub level: &'static str,
    pub definition: String,
    pub call: &'static str,
    /// How many steps each of its transactions ends after.
    pub ends: Vec<usize>,
}

impl Program {
    pub fn draw(random: &Random) -> Self {
        let (is_procedure, mut body, mut ends) = (random.chance(0.7), String::new(), vec![0]);
        for step in 0..STEPS {
            if ends.last() == Some(&step) {
                body += "c := 'dues'; OPEN c FOR SELECT generate_series(10, 49);\n";
            }
            let text = format!(
                "c := 'noting_$K'; OPEN c FOR SELECT noted($K, n) FROM generate_series(3, 5) n; {}\n",
                random.pick(&WRAPPERS)
            );
            let text = (text.replace("$S", random.pick(&CREDITS)))
                .replace("$A", random.pick(&AMOUNTS))
                .replace("$K", &step.to_string());
            // A block that is undone closes any cursor that it has opened.
            body += &match text.contains("'undo'") {
                true => text.replace("'dues', true", "'dues', false"),
                false => text,
            };
            if is_procedure && random.chance(0.5) {
                body += random.pick(&ENDINGS);
                ends.push(step + 1);
            }
        }
        ends.push(STEPS);
        let (heading, call) = match is_procedure {
            true => ("PROCEDURE program()", "CALL program()"),
            false => ("FUNCTION program() RETURNS void", "SELECT program()"),
        };
        let definition = format!(
            "CREATE {heading} LANGUAGE plpgsql AS $body$ DECLARE c refcursor; BEGIN\n{body} END $body$"
        );
        Self {
            level: random.pick(&LEVELS),
            definition,
            call,
            ends,
        }
    }

    /// Whether a rival's plain update must never fail it.
    pub fn outlasts_any_conflict(&self) -> bool {
        let retries_statements = LEVELS[..2].contains(&self.level);
        self.ends.len() == 2 || retries_statements && !self.definition.contains("next_due('noting")
    }
}
