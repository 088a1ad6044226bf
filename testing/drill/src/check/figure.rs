//! A measurement, and whether it meets its target.

#[derive(Clone, Copy, Debug, Default)]
pub struct Figure<T> {
    pub value: T,
    pub misses_target: bool,
}
