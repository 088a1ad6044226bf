//! Statements whose literals are lifted, against their plain twin: the same text with a comment,
//! which sends it to the parser as it is.

use proptest::prelude::*;
use proptest::sample::select;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use sim::{Cluster, Layout, Protocol};
use simhost::Sim;

const STATEMENTS: usize = 6000;

const TABLE: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n bigint CHECK (n <> 2), d numeric(12, 2), s text);
    INSERT INTO t VALUES (0, 0, 0, ''), (1, -1, 1.5, '1'), (2, 2147483648, NULL, 'it''s')";

/// Where a parameter is not what its literal is. Chance seldom finds these.
const TRAPS: [&str; 6] = [
    "SELECT 1 WHERE ('5' BETWEEN 1 AND '10')",
    "SELECT 1 WHERE ('1' IS NULL)",
    "UPDATE t SET n = -2147483648 - 1",
    "UPDATE t SET n = -9223372036854775808 - 1",
    "UPDATE t SET d = 1.25::numeric(4, 1)",
    "SELECT 1; SELECT 1 WHERE extract(1 FROM 1) = 1",
];

const NUMBERS: &str = "0 1 2 5 007 10 1.50 0.005 2147483647 2147483648 2147483649 \
    9223372036854775807 9223372036854775808 9223372036854775809";
const STRINGS: &str = "'1' '5' '10' '1.5' '-2' '' 't' 'it''s' 'é;' '%s' '2147483648'";
const ODDITIES: &str = "id n d s NULL true 1e2 .5 E'1' U&'1' '1'\n'0' int'1' 1x ( ;";

/// In these, each `_` stands for an expression.
const FORMS: &str = "-_ ~ - -_ ~ -(_) ~ (_) ~ _+_ ~ _ - _ ~ _*_ ~ _/_ ~ _%_ ~ _||_ ~ _=_ ~ (_<_) \
    ~ _::text ~ _::int ~ _::numeric(4, 1) ~ (_ BETWEEN _ AND _) ~ (_ BETWEEN SYMMETRIC _ AND _) \
    ~ (_ IN (_, _)) ~ (_ IS NULL) ~ (_ LIKE _) ~ CASE _ WHEN _ THEN _ ELSE _ END ~ coalesce(_, _) \
    ~ nullif(_, _) ~ greatest(_, _) ~ concat(_, _) ~ abs(_) ~ round(_, _) ~ extract(_ FROM _)";
const STATEMENT_FORMS: &str = "UPDATE t SET s = _ ~ UPDATE t SET s = (_) WHERE id = 1 \
    ~ UPDATE t SET n = n + _ WHERE id = _ ~ UPDATE t SET d=_ RETURNING _ ~ DELETE FROM t WHERE _ \
    ~ INSERT INTO t (id, d) VALUES (_, _) ~ INSERT INTO t (id, s) VALUES (7, _); SELECT _ \
    ~ SELECT id FROM t WHERE id >= _ ORDER BY 1 LIMIT _ ~ SELECT 1 WHERE true LIMIT _ OFFSET _ \
    ~ WITH w AS (UPDATE t SET n = n + _ WHERE id = _ RETURNING id) SELECT id, _ FROM w ORDER BY 1 \
    ~ WITH w AS (SELECT id FROM t WHERE id < _) SELECT max(_), id + 1 FROM w GROUP BY id + 1 ORDER BY 2 \
    ~ SELECT count(*) FILTER (WHERE n > _), id + 1 FROM t GROUP BY id + 1 ORDER BY 2";

fn words(text: &'static str) -> impl Strategy<Value = String> {
    select(Vec::from_iter(text.split(' '))).prop_map(str::to_owned)
}

fn filled(forms: &'static str, part: BoxedStrategy<String>) -> impl Strategy<Value = String> {
    let fill = |(form, parts): (&str, Vec<String>)| {
        let fill_next = |text: String, part: &String| text.replacen('_', part, 1);
        parts.iter().fold(form.to_owned(), fill_next)
    };
    let forms = select(Vec::from_iter(forms.split(" ~ ")));
    (forms, prop::collection::vec(part, 4)).prop_map(fill)
}

fn any_statement() -> impl Strategy<Value = String> {
    let leaf = prop_oneof![6 => words(NUMBERS), 4 => words(STRINGS), 1 => words(ODDITIES)].boxed();
    let simple = prop_oneof![leaf.clone(), filled(FORMS, leaf.clone())].boxed();
    let any = prop_oneof![leaf.clone(), filled(FORMS, leaf), filled(FORMS, simple)];
    filled(STATEMENT_FORMS, any.boxed())
}

#[test]
fn lifting_literals_changes_no_answer_and_no_error() {
    let sim = Sim::new(0);
    sim.run(async {
        // With one shard, which of two rows fails first does not depend on the network.
        let layout = Layout {
            shards: 1,
            ..Layout::default()
        };
        let cluster = Cluster::start(&sim, &layout).await;
        let mut db = cluster.connect(0).await.unwrap();
        db.execute(TABLE).await.unwrap();
        let mut outcome = async |sql: String| {
            let script = ["BEGIN", &sql, "SELECT * FROM t ORDER BY id"].map(Into::into);
            let replies = db.send(&script, Protocol::Simple).await;
            db.execute("ROLLBACK").await.unwrap();
            (replies.succeeded, replies.failure)
        };
        let (statements, mut runner) = (any_statement(), TestRunner::deterministic());
        let drawn = (0..STATEMENTS).map(|_| statements.new_tree(&mut runner).unwrap().current());
        let mut successes = 0;
        for sql in TRAPS.map(str::to_owned).into_iter().chain(drawn) {
            let plain = outcome(format!("/**/ {sql}")).await;
            assert_eq!(outcome(sql.clone()).await, plain, "{sql}");
            successes += usize::from(plain.1.is_none());
        }
        assert!(successes > STATEMENTS / 5, "only {successes} succeeded");
    });
}
