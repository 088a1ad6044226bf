//! The scripts in `tests/sql`, on the PostgreSQL 15 at `PGPORT`. `./dev compat recorded` starts one.

#[path = "cluster/login.rs"]
mod login;
#[path = "cluster/scripts.rs"]
mod scripts;

#[tokio::test(flavor = "multi_thread")]
async fn postgres_gives_the_answers_that_are_written_down() {
    let port = std::env::var("PGPORT").map_or(5432, |port| port.parse().unwrap());
    scripts::run_scripts(&scripts::scripts_in("postgres"), &[port], "").await;
}
