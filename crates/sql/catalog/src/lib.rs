//! What exists in a database: its schemas, tables, indexes, views, sequences and types, and who
//! may use them.
//!
//! A [`Catalog`] is all of that at one moment. It is a value: cheap to copy, and never changed
//! under anyone who holds it.
//!
//! Invariants:
//! - An object keeps its [`Oid`] for life, and objects refer to each other only by that.
//! - A column keeps its position for life, even once dropped. Stored expressions read positions.
//! - A `TableId` names stored rows, and is never used again. Whatever discards or rewrites all of an
//!   object's rows gives it a new one.
//!
//! This crate knows nothing of SQL's syntax, of transactions, or of how a catalog is stored.

mod acl;
mod acl_item;
mod binary_rows;
mod bindings;
mod catalog;
mod cluster;
mod column;
mod constraint;
mod entry;
mod event_trigger;
mod expressions;
mod extension;
mod facade;
mod index;
mod interpreter;
mod invariants;
mod materialized;
mod meaning;
mod namespace;
mod object;
mod partition;
mod permit;
mod protection;
mod publication;
mod reshape;
mod rewrite_rule;
mod rights;
mod role;
mod router;
mod routine;
mod saslprep;
mod sequence;
mod table;
mod temporary;
mod trigger;
mod truncation;
mod typing;
mod user_type;
mod verifier;
mod view;

pub use acl::{Acl, DefaultAcl, Grant, Privileges, Securable};
pub use bindings::{Bindings, BoundName, BoundRow, Caller, Referents, RivalFinder, Speller};
pub use catalog::{Catalog, Relation};
pub use cluster::{Cluster, Database, Setting};
pub use column::{Column, Identity, Presence, Source};
pub use constraint::{Constraint, Deferral, ForeignKey, Match, ReferentialAction, Rule};
pub use entry::Entry;
pub use event_trigger::{DdlEvent, EventTrigger};
pub use extension::{AvailableExtension, Extension};
pub use index::{Index, IndexKey, IndexMethod, IndexState, Uniqueness};
pub use interpreter::{Computed, Interpreter, calls_a_routine};
pub use materialized::Materialized;
pub use meaning::{Depth, Meaning};
pub use namespace::{Namespace, SearchPath};
pub use object::{Object, Oid, Schema};
pub use partition::{Bound as PartitionBound, Partition, Partitioning, RangeEnd, Strategy};
pub use permit::{Actor, LabelUse, Need, Needs, Permit, Terms, Use};
pub use protection::Protection;
pub use publication::{Publication, PublishedSchema, PublishedTable, Publishes, ReplicaIdentity};
pub use rewrite_rule::RewriteRule;
pub use rights::{Extent, Rights, denied, denied_for};
pub use role::{Membership, Role};
pub use router::{Leaf, Router, repositioned};
pub use routine::{
    Aggregation, Body, Parameter, ParameterMode, Routine, RoutineKind, RoutineType, Stability,
    Support, Traits,
};
pub use sequence::{Owner, Sequence};
pub use table::{AdmittedRow, Gate, Persistence, Table, TableKind, Version};
pub use temporary::{OnCommit, PG_TEMP};
pub use trigger::{Firing, ReplicationRole, Trigger, TriggerEvent, TriggerLevel, TriggerTiming};
pub use truncation::{Emptied, Reached};
pub use typing::{FullType, Guards};
pub use user_type::{Domain, Form, Label, UserType};
pub use verifier::Verifier;
pub use view::{View, ViewColumn, ViewLiteral, ViewRow, ViewSource, ViewType};

/// The version of PostgreSQL whose behaviour Ledgerline follows.
pub const POSTGRES_VERSION: &str = "15.0";
