//! Random transactions that cross additions with savepoints and DDL.
//!
//! Each runs on a table whose columns are reservable, and then on one whose columns are not. Every
//! statement must end alike on both, and so must the rows.

use sim::{Client, Cluster, Layout};
use simhost::{Random, Sim};

const TRANSACTIONS: usize = 12;
const ROUNDS: usize = 5;
/// Stands in a statement for the option that makes a column reservable, or for one that does nothing.
const OPTION: &str = "$option";
const LEVELS: [&str; 4] = [
    "",
    "ISOLATION LEVEL READ COMMITTED",
    "ISOLATION LEVEL READ COMMITTED",
    "ISOLATION LEVEL SERIALIZABLE",
];
/// Each but the first has room for only one or two additions of 60, in either direction.
const COLUMN_DEFINITIONS: [&str; 10] = [
    "int DEFAULT 1000",
    "int DEFAULT 100 CHECK ($column >= 0 AND $column <= 200)",
    "int DEFAULT 2147483547",
    "int DEFAULT -2147483547",
    "smallint DEFAULT 0 CHECK ($column BETWEEN -150 AND 150)",
    "bigint DEFAULT 9223372036854775707",
    "bigint DEFAULT -9223372036854775707",
    "numeric(3, 1) DEFAULT 0",
    "numeric DEFAULT 0.25 CHECK ($column < 100 AND $column > -100)",
    "bigint",
];

/// `ADDITION_SEEDS=100..5000` searches further.
#[test]
fn additions_to_reservable_columns_equal_plain_updates_across_savepoints_and_ddl() {
    let seeds = std::env::var("ADDITION_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let (sim, random) = (Sim::new(seed), Random::new(seed));
        sim.run(async {
            let cluster = Cluster::start(&sim, &Layout::default()).await;
            let mut client = cluster.connect(0).await.unwrap();
            for number in 0..TRANSACTIONS {
                let script = draw_script(&random);
                println!("seed {seed}: {script:?}");
                let (reserved, plain) = (format!("reserved_{number}"), format!("plain_{number}"));
                let found = play(&mut client, &script, &reserved, "reservable = true").await;
                let wanted = play(&mut client, &script, &plain, "reservable = false").await;
                assert_eq!(found, wanted);
            }
        });
    }
}

/// What became of each statement. One that fails is followed by a rollback to the last savepoint.
async fn play(client: &mut Client, script: &[String], table: &str, option: &str) -> Vec<String> {
    let mut outcomes = Vec::new();
    for sql in script {
        let sql = sql.replace("$table", table).replace(OPTION, option);
        outcomes.push(match client.execute(&sql).await {
            Ok(reply) => format!("{reply:?}"),
            Err(failure) => {
                let state = failure.state().expect("no node stops").to_owned();
                assert!(!state.starts_with("XX"), "{sql}: {failure}");
                client.execute("ROLLBACK TO s").await.unwrap();
                state
            }
        });
    }
    outcomes
}

/// Each round changes the table's definition, makes a few additions, and is then kept or rolled back.
fn draw_script(random: &Random) -> Vec<String> {
    let usual = random.pick(&[-60, 60]);
    let amount = || random.pick(&[usual, usual, usual, usual, -usual, 1]);
    let add = |column: &str| format!("{column} = {column} + {}", amount());
    let update = |changes: String| format!("UPDATE $table SET {changes} WHERE id = 1");
    let mut script = vec![
        "CREATE TABLE $table (id int PRIMARY KEY, a int CHECK (a >= 0))".to_owned(),
        format!("ALTER TABLE $table ALTER a SET ({OPTION})"),
        "INSERT INTO $table VALUES (1, 10000)".to_owned(),
        format!("BEGIN {}", random.pick(&LEVELS)),
        update(add("a")),
        "SAVEPOINT s".to_owned(),
    ];
    // The script does not know what has failed, so a statement may name a column that is not there.
    let (mut columns, mut saved) = (vec!["a".to_owned()], vec!["a".to_owned()]);
    for round in 0..ROUNDS {
        let (column, other) = (format!("c{round}"), random.pick(&columns));
        let definition = random.pick(&COLUMN_DEFINITIONS).replace("$column", &column);
        script.push(format!("ALTER TABLE $table ADD {column} {definition}"));
        script.push(format!("ALTER TABLE $table ALTER {column} SET ({OPTION})"));
        columns.push(column.clone());
        // A column that is given no amount of its own still widens the row.
        let target = random.pick(&[&column, &column, &other]).clone();
        for _ in 0..random.within(1..=3) {
            script.push(match random.below(16) {
                0 => random.pick(&[
                    format!("ALTER TABLE $table ADD CHECK ({other} + {column} > 0)"),
                    format!("ALTER TABLE $table ALTER {column} TYPE numeric"),
                    format!("ALTER TABLE $table ALTER {column} SET DEFAULT 5"),
                    format!("ALTER TABLE $table DROP {other}"),
                    "TABLE $table".to_owned(),
                ]),
                1..3 => update(format!("{}, {}", add(&other), add(&column))),
                _ => update(add(&target)),
            });
        }
        if random.chance(0.6) {
            columns.clone_from(&saved);
            script.push("ROLLBACK TO s".to_owned());
        } else {
            saved.clone_from(&columns);
            script.push("SAVEPOINT s".to_owned());
        }
    }
    script.extend(["COMMIT", "TABLE $table"].map(str::to_owned));
    script
}
