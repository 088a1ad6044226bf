//! Encrypted backups.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use super::{Follower, ask, assert_is_furnished, await_coverage, fixture, furnish};
use crate::bad_input::assert_refused;
use crate::commands::printed;
use crate::fixture::{BINARY, TestCluster, ledgerline};
use crate::monitoring::answers;
use crate::tools::output;

/// Writes a key that is all one `digit`, and returns its file's path.
fn key_file(folder: &TempDir, digit: &str) -> String {
    let path = folder.path().join(format!("{digit}.key"));
    tls::files::write(&path, &(digit.repeat(64) + "\n")).unwrap();
    path.display().to_string()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    entries
        .flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] })
        .collect()
}

fn shows(folder: &Path, text: &str) -> bool {
    (files(folder).iter()).any(|it| String::from_utf8_lossy(&fs::read(it).unwrap()).contains(text))
}

/// The backup at `place` is no longer opened by the key of ones. A plain backup of `old` shows its cards, and takes no key.
fn assert_only_its_key_opens(old: &TestCluster, folder: &TempDir, place: &str) {
    let (first, plain) = (key_file(folder, "1"), folder.path().join("plain"));
    let backup = |words: &str| ledgerline(&format!("backup --to {place} {words}"));
    printed(old.command(&format!("backup --to {}", plain.display())));
    assert!(shows(&plain, "QZXJ"));
    assert_refused(backup("--check"), "give its key with --key-file");
    assert_refused(
        old.command(&format!("backup --to {place} --follow")),
        "is encrypted",
    );
    assert_refused(
        backup(&format!("--check --key-file {first}")),
        "does not open",
    );
    assert_refused(
        backup(&format!("--check --key-file {}", key_file(folder, "g"))),
        "hexadecimal",
    );
    let keyed = format!(
        "backup --follow --to {} --key-file {first}",
        plain.display()
    );
    assert_refused(old.command(&keyed), "is not encrypted");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_encrypted_backup_hides_its_rows_and_goes_on_through_a_change_of_key() {
    let (folder, old) = (TempDir::new().unwrap(), TestCluster::start().await);
    let (first, second) = (key_file(&folder, "1"), key_file(&folder, "2"));
    let encrypted = folder.path().join("encrypted");
    let place = encrypted.display().to_string();
    let backup = |words: &str| ledgerline(&format!("backup --to {place} {words}"));
    let follow = |key: &str| {
        Follower::start(old.with_environment(BINARY).args([
            "backup",
            "--to",
            &place,
            "--key-file",
            key,
        ]))
    };
    furnish(&old);
    let follower = follow(&first);
    // The second time stands for a repeat after a crash.
    for _ in 0..2 {
        printed(backup(&format!("--key-file {first} --rekey {second}")));
    }
    let check = || backup(&format!("--check --key-file {second}"));
    await_coverage(
        &ask(
            &old,
            "CREATE TABLE cards AS SELECT 'QZXJ4111' AS card; SELECT ledgerline.now()",
        ),
        check,
    )
    .await;
    drop(follower);
    let follower = follow(&second);
    ask(&old, "INSERT INTO cards VALUES ('later')");
    answers(
        &old,
        "coordinator-1",
        "/metrics",
        "ledgerline_continuous_backup_lag_seconds{backup=",
    )
    .await;
    await_coverage(&ask(&old, "SELECT ledgerline.now()"), check).await;
    drop(follower);

    assert!(!shows(&encrypted, "QZXJ4111"));
    assert_only_its_key_opens(&old, &folder, &place);
    drop(old);

    for file in ["key", "manifest"].map(|it| encrypted.join(it)) {
        let sound = fs::read(&file).unwrap();
        fs::write(&file, &sound[1..]).unwrap();
        assert_refused(check(), "fails its checksum");
        fs::write(&file, sound).unwrap();
    }
    let new = TestCluster::start().await;
    printed(new.command(&format!("restore --from {place} --key-file {second}")));
    assert_is_furnished(&new);
    assert_eq!(ask(&new, "TABLE cards ORDER BY 1"), "QZXJ4111\nlater\n");
}

/// If this fails, backups that users keep would be misread. Never make the fixture again.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_format_2_is_restored() {
    let (folder, cluster) = (TempDir::new().unwrap(), TestCluster::start().await);
    output(
        Command::new("tar")
            .arg("-xf")
            .arg(fixture("backup-2.tar.xz"))
            .current_dir(&folder),
    );
    let (place, key) = (folder.path().display(), key_file(&folder, "2"));
    printed(cluster.command(&format!("restore --from {place} --key-file {key}")));
    assert_is_furnished(&cluster);
}
