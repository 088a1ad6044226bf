//! Finds every expression that an object stores.
//!
//! Each kind of object is taken apart with no `..`, so that a new field does not compile until somebody has said
//! whether it holds an expression.

use std::rc::Rc;

use types::Expr;

use crate::{
    Column, Constraint, Domain, Form, Index, Object, Parameter, Partitioning, Publication,
    PublishedTable, RewriteRule, Routine, Rule, Source, Table, Trigger, UserType, View,
};

impl Object {
    /// All but those that are worked out from others: a table's `row_rules`, a partition's conditions and a
    /// column's [`domain_default`](Column::domain_default).
    pub fn expressions_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Table(table) => of_table(Rc::make_mut(table)),
            Self::View(view) => of_view(Rc::make_mut(view)),
            Self::Routine(routine) => of_routine(Rc::make_mut(routine)),
            Self::UserType(user_type) => of_user_type(Rc::make_mut(user_type)),
            Self::Publication(publication) => of_publication(Rc::make_mut(publication)),
            Self::Database(_)
            | Self::Role(_)
            | Self::Setting(_)
            | Self::DefaultAcl(_)
            | Self::Schema(_)
            | Self::Sequence(_)
            | Self::Extension(_)
            | Self::EventTrigger(_) => Vec::new(),
        }
    }
}

fn of_table(table: &mut Table) -> Vec<&mut Expr> {
    let Table {
        columns,
        primary_index,
        indexes,
        constraints,
        triggers,
        rewrite_rules,
        partitioning,
        // Its query is text, and has no facade.
        materialized: _,
        partition: _,
        row_rules: _,
        padding: _,
        oid: _,
        schema: _,
        name: _,
        owner: _,
        acl: _,
        id: _,
        version: _,
        oldest_writer: _,
        oldest_reader: _,
        extended: _,
        key: _,
        disabled_foreign_keys: _,
        renamed_labels: _,
        persistence: _,
        on_commit: _,
        replica_identity: _,
        emptied_into: _,
        is_renewed: _,
        options: _,
        comment: _,
    } = table;
    let mut all = Vec::from_iter(columns.iter_mut().filter_map(of_column));
    all.extend(constraints.iter_mut().filter_map(of_constraint));
    all.extend(primary_index.iter_mut().chain(indexes).flat_map(of_index));
    all.extend(triggers.iter_mut().filter_map(of_trigger));
    all.extend(rewrite_rules.iter_mut().filter_map(of_rule));
    if let Some(Partitioning {
        keys,
        strategy: _,
        partitions: _,
    }) = partitioning
    {
        all.extend(keys.iter_mut().map(|key| &mut key.value));
    }
    all
}

fn of_column(column: &mut Column) -> Option<&mut Expr> {
    let Column {
        source,
        domain_default: _,
        name: _,
        number: _,
        ty: _,
        modifier: _,
        presence: _,
        is_not_null: _,
        is_reservable: _,
        zone: _,
        missing: _,
        collation: _,
        acl: _,
        comment: _,
    } = column;
    match source {
        Source::Default(value) | Source::Generated(value) => Some(value),
        Source::Null | Source::Identity(..) => None,
    }
}

fn of_constraint(constraint: &mut Constraint) -> Option<&mut Expr> {
    let Constraint {
        rule,
        oid: _,
        name: _,
        is_validated: _,
        is_no_inherit: _,
        comment: _,
    } = constraint;
    match rule {
        Rule::Check(condition) => Some(condition),
        Rule::PrimaryKey(_) | Rule::Unique(_) | Rule::ForeignKey(_) => None,
    }
}

fn of_index(index: &mut Index) -> impl Iterator<Item = &mut Expr> {
    let Index {
        keys,
        predicate,
        oid: _,
        name: _,
        id: _,
        included: _,
        uniqueness: _,
        state: _,
        method: _,
        options: _,
        comment: _,
        placed_by: _,
        personal_schemas: _,
        zone: _,
        stored_labels: _,
    } = index;
    keys.iter_mut().map(|key| &mut key.value).chain(predicate)
}

fn of_trigger(trigger: &mut Trigger) -> Option<&mut Expr> {
    let Trigger {
        condition,
        oid: _,
        name: _,
        function: _,
        arguments: _,
        timing: _,
        level: _,
        events: _,
        columns: _,
        transition_tables: _,
        deferral: _,
        firing: _,
        comment: _,
    } = trigger;
    condition.as_mut()
}

fn of_rule(rule: &mut RewriteRule) -> Option<&mut Expr> {
    let RewriteRule {
        condition,
        oid: _,
        name: _,
        event: _,
        firing: _,
        comment: _,
    } = rule;
    condition.as_mut()
}

fn of_view(view: &mut View) -> Vec<&mut Expr> {
    let View {
        facade,
        // It is text, which is bound again at each use.
        query: _,
        oid: _,
        schema: _,
        name: _,
        owner: _,
        acl: _,
        columns: _,
        sources: _,
        base: _,
        types: _,
        literals: _,
        search_path: _,
        mentions: _,
        rows: _,
        hidden_extensions: _,
        tells_domains_apart: _,
        calls_new_built_ins: _,
        comment: _,
    } = view;
    (facade.as_mut()).map_or_else(Vec::new, |it| of_table(Rc::make_mut(it)))
}

fn of_routine(routine: &mut Routine) -> Vec<&mut Expr> {
    let Routine {
        parameters,
        // It is text, which is bound again at each use.
        body: _,
        oid: _,
        schema: _,
        name: _,
        owner: _,
        acl: _,
        kind: _,
        returns: _,
        returns_set: _,
        traits: _,
        comment: _,
    } = routine;
    let mut all = Vec::new();
    for Parameter {
        default,
        name: _,
        mode: _,
        ty: _,
    } in parameters
    {
        all.extend(default.iter_mut().map(|it| &mut it.0));
    }
    all
}

fn of_user_type(user_type: &mut UserType) -> Vec<&mut Expr> {
    let UserType {
        form,
        oid: _,
        schema: _,
        name: _,
        owner: _,
        acl: _,
        labels: _,
        comment: _,
    } = user_type;
    match form {
        Form::Enum => Vec::new(),
        Form::Composite(attributes) => attributes.iter_mut().filter_map(of_column).collect(),
        Form::Domain(Domain {
            default,
            constraints,
            ty: _,
            modifier: _,
            is_not_null: _,
        }) => {
            let checks = constraints.iter_mut().filter_map(of_constraint);
            default.iter_mut().chain(checks).collect()
        }
    }
}

fn of_publication(publication: &mut Publication) -> Vec<&mut Expr> {
    let Publication {
        tables,
        oid: _,
        name: _,
        owner: _,
        acl: _,
        comment: _,
        publishes: _,
        is_via_root: _,
        has_all_tables: _,
        schemas: _,
    } = publication;
    let mut all = Vec::new();
    for PublishedTable {
        filter,
        oid: _,
        table: _,
        columns: _,
    } in tables
    {
        all.extend(filter);
    }
    all
}
