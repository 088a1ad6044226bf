//! Nobody gets in without credentials: on any port, at any time, however many try.

mod clients;
mod fleet;
mod floods;
mod joining;
mod nodes;
mod renewal;
mod rules;
