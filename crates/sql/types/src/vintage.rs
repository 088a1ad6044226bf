//! Whether a row or a definition is new, or comes back from a dump.

/// Earlier releases stored some things that are now refused. Their dumps must still restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Vintage {
    #[default]
    New,
    /// The session has turned `check_function_bodies` off, as every dump begins by doing.
    Restored,
}
