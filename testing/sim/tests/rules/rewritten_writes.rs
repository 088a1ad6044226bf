//! Rules, triggers on views and event triggers hold on every route, and through an unseen retry.

use crate::stage::{Alice, Bob, SECOND, tell};

const POSTINGS: &str = "
    CREATE VIEW postings AS SELECT id, 0::bigint AS amount FROM accounts;
    CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.id; RETURN NEW; END $$;
    CREATE TRIGGER post INSTEAD OF INSERT ON postings FOR EACH ROW EXECUTE FUNCTION post()";

#[test]
fn a_rule_stops_the_transfers_that_had_a_template() {
    tell(async |bank| {
        let (mut client, mut migration) = (bank.teller().await, bank.reader().await);
        migration.run("COMMIT").await.unwrap();
        for (rule, balances) in [
            ("WHERE false", [95, 105]),
            ("WHERE new.balance < 93", [93, 110]),
            ("", [93, 110]),
        ] {
            let create = format!(
                "CREATE OR REPLACE RULE r AS ON UPDATE TO accounts {rule} DO INSTEAD NOTHING"
            );
            migration.run(&create).await.unwrap();
            for _ in 0..5 {
                let transfer = client.pipeline(&[(Alice, -1), (Bob, 1)], "COMMIT").await;
                transfer.last().unwrap();
            }
            assert_eq!(bank.balances().await, balances);
        }
    });
}

#[test]
fn a_views_trigger_takes_each_row_once_from_a_repeated_insert_a_copy_and_a_retry() {
    tell(async |bank| {
        let mut client = bank.teller().await;
        client.run(POSTINGS).await.unwrap();
        let post = "INSERT INTO postings VALUES (alice, 1)";
        for _ in 0..5 {
            assert_eq!(client.run(post).await.unwrap().count(), 1);
        }
        let rows = client.spell("bob\t1\nbob\t2\n");
        let copy = client
            .client
            .copy_in("COPY postings FROM STDIN", &rows)
            .await;
        assert_eq!(copy.last().unwrap().count(), 2);
        let mut rival = bank.holder(post).await;
        let work =
            format!("BEGIN; TABLE accounts; INSERT INTO postings VALUES (bob, 1); {post}; COMMIT");
        let work = bank.stalled(SECOND / 2, client.run(&work)).await;
        rival.run("COMMIT").await.unwrap();
        work.await.unwrap();
        assert_eq!(bank.balances().await, [107, 104]);
    });
}

#[test]
fn an_event_trigger_counts_once_for_a_definition_that_is_run_again() {
    tell(async |bank| {
        let (mut client, pay) = (
            bank.teller().await,
            "UPDATE accounts SET balance = balance + 1",
        );
        let schema = format!(
            "CREATE FUNCTION charge() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN {pay}; END $$; \
             CREATE EVENT TRIGGER charge ON ddl_command_end EXECUTE FUNCTION charge()"
        );
        client.run(&schema).await.unwrap();
        let mut rival = bank.holder(pay).await;
        let work = "BEGIN; TABLE accounts; CREATE TABLE notes (id int); COMMIT";
        let work = bank.stalled(SECOND / 2, client.run(work)).await;
        rival.run("COMMIT").await.unwrap();
        work.await.unwrap();
        assert_eq!(bank.balances().await, [102, 102]);
    });
}
