//! Turns an engine's error into one that tells the operator what to do.

use std::fmt::Display;
use std::path::Path;

use storage::DiskError;

/// Describes a failure of the engine whose files are in `path`, within a node's folder.
pub fn failure(path: &Path, error: impl Display) -> DiskError {
    let error = error.to_string();
    let folder = path.parent().unwrap_or(path).display();
    // Both engines flatten the system's error into text.
    let says = |words: &[&str]| words.iter().any(|word| error.contains(word));
    let hint = if says(&["No space left", "nospace", "quota exceeded"]) {
        format!("make room for {folder}, then start the node again")
    } else if says(&["Permission denied", "Read-only file system"]) {
        format!("let this user write to {folder}, then start the node again")
    } else if says(&["Too many open files"]) {
        "raise the limit on open files (ulimit -n), then start the node again".to_owned()
    } else {
        format!(
            "if the other nodes are healthy, empty {folder} and start this node again: \
             it refills from its peers"
        )
    };
    DiskError(format!("{}: {error}\nhint: {hint}", path.display()))
}
