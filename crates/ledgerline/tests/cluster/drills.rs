//! The drill, whole and in its parts.

use std::fs;

use tempfile::TempDir;

use crate::commands::printed;
use crate::fixture::{BINARY, TestCluster, ledgerline, room};

const LIGHT_LOAD: &str = "--accounts 1000 --clients 8 --rate 100";

/// What the command printed, once it has succeeded.
fn succeed(words: &str) -> String {
    let output = ledgerline(words);
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{printed}");
    printed
}

#[tokio::test]
async fn a_short_drill_finds_every_promise_about_faults_kept() {
    let (_room, folder) = (room().await, TempDir::new().unwrap());
    let dir = folder.path().display();
    let printed = succeed(&format!(
        "drill --seed 1 --schedule short --hold-seconds 1 --coordinators 2 {LIGHT_LOAD} --dir {dir}"
    ));
    let is_kept = |promise| {
        let mut lines = printed.lines();
        lines.any(|line| line.contains(promise) && line.contains(" kept "))
    };
    let promises = "Saved,Whole,In order,Forward,Partitions,Old disks,No stall,Backed up";
    assert!(promises.split(',').all(is_kept), "{printed}");
    assert!(folder.path().join("drill.html").exists());
}

#[tokio::test]
async fn a_drill_of_changes_breaks_no_promise_and_fails_no_open_transaction() {
    let (_room, folder) = (room().await, TempDir::new().unwrap());
    let dir = folder.path().display();
    let schedule = "kill-splitting:data,drain:data,replace:primary";
    succeed(&format!(
        "drill --seed 1 --schedule {schedule} --hold-seconds 1 --coordinators 2 {LIGHT_LOAD} --dir {dir}"
    ));
}

#[tokio::test]
async fn a_record_of_any_cluster_can_be_checked_later_and_a_doctored_one_fails() {
    let (cluster, folder) = (TestCluster::start().await, TempDir::new().unwrap());
    let (addresses, dir) = (cluster.sql_addresses().join(" "), folder.path().display());
    let words = format!("drill record {addresses} --seconds 2 {LIGHT_LOAD} --dir {dir}");
    let mut recorder = cluster.with_environment(BINARY);
    printed(recorder.args(words.split(' ')).output().unwrap());
    assert!(succeed(&format!("drill check {dir}")).contains("not tested"));

    let path = folder.path().join("clients.jsonl");
    let stamp = r#"{"stamp": {"span": {"began": 1, "ended": 2}, "timestamp": 7}}"#;
    let record = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{record}{stamp}\n{stamp}\n")).unwrap();
    let output = ledgerline(&format!("drill check {dir}"));
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("7 was issued twice"));
}

#[tokio::test]
async fn one_command_gets_over_a_power_cut_less_a_machine_and_one_over_a_last_copy() {
    let (_room, folder) = (room().await, TempDir::new().unwrap());
    let dir = folder.path().display();
    succeed(&format!(
        "drill --seed 1 --schedule losses --hold-seconds 1 --coordinators 2 {LIGHT_LOAD} --dir {dir}"
    ));
}
