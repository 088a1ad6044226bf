//! Expressions.

use super::Printer;
use crate::ast::{
    Call, CallArguments, Case, Expression, Literal, QualifiedName, Quantifier, Subquery,
    SubqueryUse, Subscript, TypeName,
};

const EFFORT_FOR_A_NODE: usize = 256;

/// The functions that are written without parentheses, unless they are given a precision.
const KEYWORD_FUNCTIONS: [&str; 11] = [
    "current_catalog",
    "current_date",
    "current_role",
    "current_schema",
    "current_time",
    "current_timestamp",
    "current_user",
    "localtime",
    "localtimestamp",
    "session_user",
    "user",
];

impl Printer<'_> {
    pub fn expression(&mut self, written: &Expression) -> &mut Self {
        let revised = self.revised(self.reviser.expression(written));
        self.node(revised.as_ref().unwrap_or(written))
    }

    pub(super) fn expressions(&mut self, all: &[Expression]) -> &mut Self {
        self.joined(", ", all, Self::expression)
    }

    pub(super) fn operand(&mut self, written: &Expression) -> &mut Self {
        let revised = self.revised(self.reviser.expression(written));
        let value = revised.as_ref().unwrap_or(written);
        let is_open = !is_term(value);
        self.put_if(is_open, "(").node(value).put_if(is_open, ")")
    }

    fn enclosed(&mut self, word: &str, all: &[Expression]) -> &mut Self {
        self.put(word).put("(").expressions(all).put(")")
    }

    fn node(&mut self, value: &Expression) -> &mut Self {
        use Expression::*;
        base::effort::progress(EFFORT_FOR_A_NODE);
        match value {
            Literal(it) => self.literal(it),
            Parameter(index) => self.put(&format!("${}", index + 1)),
            Column(column) => {
                if let Some(table) = &column.table {
                    self.qualified(table).put(".");
                }
                self.name(&column.name)
            }
            WholeRow(table, _) => self.qualified(table).put(".*"),
            Subquery(it) => self.subquery(it),
            Grouping(all) => self.enclosed("GROUPING", all),
            Default => self.put("DEFAULT"),
            Operator(name, operands) => {
                let (last, first) = operands.split_last().expect("an operator has an operand");
                for first in first {
                    self.operand(first).put(" ");
                }
                self.operator(name).operand(last)
            }
            Quantified(name, quantifier, pair) => {
                let word = match quantifier {
                    Quantifier::Any => "ANY ",
                    Quantifier::All => "ALL ",
                };
                self.operand(&pair[0]).put(" ").operator(name);
                self.enclosed(word, &pair[1..])
            }
            Call(it) => self.call(it),
            Cast(value, to) => {
                self.put("CAST(").expression(value).put(" AS ");
                self.type_name(to).put(")")
            }
            Collate(value, name) => self.operand(value).put(" COLLATE ").name(name),
            Array(all) => self.put("ARRAY[").expressions(all).put("]"),
            Row(all) => self.enclosed("ROW", all),
            Subscript(whole, all) => self.put("(").expression(whole).put(")").subscripts(all),
            Field(record, Some(name)) => self.put("(").expression(record).put(").").name(name),
            Field(record, None) => self.all_fields(record),
            And(all) => self.joined(" AND ", all, Self::operand),
            Or(all) => self.joined(" OR ", all, Self::operand),
            Not(it) => self.put("NOT ").operand(it),
            IsNull(it) => self.operand(it).put(" IS NULL"),
            IsNotNull(it) => self.operand(it).put(" IS NOT NULL"),
            IsTruth(it, Some(true)) => self.operand(it).put(" IS TRUE"),
            IsTruth(it, Some(false)) => self.operand(it).put(" IS FALSE"),
            IsTruth(it, None) => self.operand(it).put(" IS UNKNOWN"),
            IsDistinct(pair) => self.joined(" IS DISTINCT FROM ", &pair[..], Self::operand),
            In(subject, all) => self.operand(subject).enclosed(" IN ", all),
            Between(all) => self.between(" BETWEEN ", all),
            BetweenEither(all) => self.between(" BETWEEN SYMMETRIC ", all),
            Case(it) => self.case(it),
            Coalesce(all) => self.enclosed("COALESCE", all),
            NullIf(pair) => self.enclosed("NULLIF", &pair[..]),
            Greatest(all) => self.enclosed("GREATEST", all),
            Least(all) => self.enclosed("LEAST", all),
        }
    }

    fn all_fields(&mut self, record: &Expression) -> &mut Self {
        match self.revised(self.reviser.fields(record)) {
            Some(fields) => self.expressions(&fields),
            None => self.put("(").expression(record).put(").*"),
        }
    }

    fn literal(&mut self, literal: &Literal) -> &mut Self {
        match literal {
            Literal::Null => self.put("NULL"),
            Literal::Boolean(truth) => self.put(&truth.to_string()),
            Literal::Integer(number) => self.put(&number.to_string()),
            Literal::Number(digits) => self.put(digits),
            Literal::Bits(bits) => self.put(&bits[..1]).put("'").put(&bits[1..]).put("'"),
            Literal::String(text) => self.put("'").put(&text.replace('\'', "''")).put("'"),
        }
    }

    /// With a blank after it.
    fn operator(&mut self, name: &str) -> &mut Self {
        let Some((schema, symbol)) = name.rsplit_once('.') else {
            return self.put(name).put(" ");
        };
        self.put("OPERATOR(").name(schema);
        self.put(".").put(symbol).put(") ")
    }

    fn between(&mut self, word: &str, all: &[Expression; 3]) -> &mut Self {
        self.operand(&all[0]).put(word);
        self.joined(" AND ", &all[1..], Self::operand)
    }

    fn case(&mut self, case: &Case) -> &mut Self {
        self.put("CASE").optional(" ", case.subject.as_ref());
        for (when, then) in &case.arms {
            self.put(" WHEN ").expression(when);
            self.put(" THEN ").expression(then);
        }
        self.optional(" ELSE ", case.otherwise.as_ref()).put(" END")
    }

    pub(super) fn subscripts(&mut self, all: &[Subscript]) -> &mut Self {
        self.joined("", all, |it, subscript| match subscript {
            Subscript::One(only) => it.put("[").expression(only).put("]"),
            Subscript::Slice(lower, upper) => {
                it.put("[").optional("", lower.as_ref()).put(":");
                it.optional(" ", upper.as_ref()).put("]")
            }
        })
    }

    pub(super) fn type_name(&mut self, ty: &TypeName) -> &mut Self {
        let (schema, name) = (ty.schema.clone(), ty.name.clone());
        self.qualified(&QualifiedName { schema, name });
        self.clause(["(", ")"], &ty.modifiers, |it, n| it.put(&n.to_string()));
        self.put_if(ty.is_array, "[]")
    }

    fn subquery(&mut self, Subquery { usage, query }: &Subquery) -> &mut Self {
        match usage {
            SubqueryUse::Scalar => self,
            SubqueryUse::Exists => self.put("EXISTS "),
            SubqueryUse::Array => self.put("ARRAY"),
            SubqueryUse::Any(subject, name) => self.subject(subject).operator(name).put("ANY "),
            SubqueryUse::All(subject, name) => self.subject(subject).operator(name).put("ALL "),
        }
        .enclosed_query(query)
    }

    fn subject(&mut self, values: &[Expression]) -> &mut Self {
        match values {
            [only] if !matches!(only, Expression::Row(_)) => self.operand(only),
            _ => self.enclosed("ROW", values),
        }
        .put(" ")
    }

    fn call(&mut self, call: &Call) -> &mut Self {
        let Call {
            function,
            arguments,
            names,
            is_variadic,
            order,
            within_group,
            filter,
            over,
        } = call;
        let (before, values) = match arguments {
            CallArguments::Star => ("(*", &[][..]),
            CallArguments::All(all) => ("(", &all[..]),
            CallArguments::Distinct(all) => ("(DISTINCT ", &all[..]),
        };
        if matches!(function.schema.as_deref(), None | Some("pg_catalog"))
            && KEYWORD_FUNCTIONS.contains(&&*function.name)
        {
            self.put(&function.name.to_ascii_uppercase());
            return self.clause(["(", ")"], values, Self::expression);
        }
        self.qualified(function).put(before);
        self.joined(", ", values.iter().enumerate(), |it, (place, value)| {
            it.put_if(*is_variadic && place + 1 == values.len(), "VARIADIC ");
            if let Some(named) = (place + names.len()).checked_sub(values.len()) {
                it.name(&names[named]).put(" => ");
            }
            it.expression(value)
        });
        self.put_if(*within_group, ") WITHIN GROUP (");
        self.order_by(order).put(")");
        if let Some(filter) = filter {
            self.put(" FILTER (WHERE ").expression(filter).put(")");
        }
        self.joined("", over.as_deref(), Self::over)
    }
}

/// Whether no operator beside it could take a part of it.
fn is_term(value: &Expression) -> bool {
    use Expression::*;
    match value {
        Literal(self::Literal::Integer(number)) => *number >= 0,
        Literal(self::Literal::Number(digits)) => !digits.starts_with('-'),
        Subquery(it) => !matches!(it.usage, SubqueryUse::Any(..) | SubqueryUse::All(..)),
        Literal(_) | Parameter(_) | Column(_) | Call(_) | Cast(..) | Array(_) | Row(_) => true,
        Subscript(..) | Field(..) | Case(_) | Coalesce(_) | NullIf(_) => true,
        _ => false,
    }
}
