//! Bound expressions. As in PostgreSQL, the casts that the binder added are written out.

use catalog::Table;
use types::identifier::quote;
use types::signature::{Coercion, coercion, is_built_in};
use types::{
    Collation, Comparison, Expr, Function, Modifier, Operation, Pattern, Service, Test, Type, Value,
};

use super::parentheses::{Shape, Side};
use super::typing::written;
use super::{Layout, list};
use crate::Mirror;

/// Prints expressions over the rows of one table.
pub struct Printer<'a> {
    pub(super) mirror: &'a Mirror,
    pub(super) columns: &'a [catalog::Column],
    layout: Layout,
    /// Whether the expressions read two rows, as [`catalog::Trigger::condition`] does.
    pub(super) is_of_trigger: bool,
}

/// With no parentheses around it yet.
struct Printed(String, Shape);

impl Mirror {
    pub(super) fn printer<'a>(&'a self, table: &'a Table, layout: Layout) -> Printer<'a> {
        self.printer_over(&table.columns, layout)
    }

    pub(super) fn printer_over<'a>(
        &'a self,
        columns: &'a [catalog::Column],
        layout: Layout,
    ) -> Printer<'a> {
        let mirror = self;
        Printer {
            mirror,
            columns,
            layout,
            is_of_trigger: false,
        }
    }
}

impl Printer<'_> {
    pub fn whole(&self, expression: &Expr, ty: Type) -> String {
        self.argument(expression, Some(ty))
    }

    pub fn plain(&self, expression: &Expr) -> String {
        self.argument(expression, None)
    }

    /// What is stored in a column of this type, less the casts that storing it implies.
    pub fn assigned(&self, expression: &Expr, (ty, modifier): catalog::FullType) -> String {
        let is_implied = |from| coercion(from, ty).is_some_and(|it| it <= Coercion::Assignment);
        let type_of = |operand: &Expr| match operand {
            Expr::Constant(Value::Text(_)) => Some(Type::Text),
            _ => self.type_of(operand),
        };
        match expression {
            // A cast to some other domain was written, and has checks of its own.
            Expr::Apply(Operation::Guarded(_, domain), _)
                if domain.as_domain().is_some() && Some(*domain) != modifier =>
            {
                self.argument(expression, None)
            }
            Expr::Apply(
                Operation::Fit(..)
                | Operation::Guarded(..)
                | Operation::Written(Type::Composite(_)),
                operands,
            ) => self.assigned(&operands[0], (ty, modifier)),
            Expr::Apply(Operation::Cast(to), operands)
                if *to == ty && type_of(&operands[0]).is_some_and(is_implied) =>
            {
                self.argument(&operands[0], None)
            }
            _ => self.argument(expression, self.type_as(expression, Some(ty)).or(Some(ty))),
        }
    }

    pub fn index_key(&self, expression: &Expr, ty: Type) -> String {
        let printed = self.print(expression, Some(ty));
        let is_column = matches!((expression, printed.1), (Expr::Column(_), Shape::Closed));
        let is_bare = is_column || printed.1 == Shape::Call;
        let text = self.within(printed, Shape::Closed, Side::First);
        if is_bare { text } else { format!("({text})") }
    }

    fn within(&self, Printed(text, shape): Printed, parent: Shape, side: Side) -> String {
        let is_enclosed = match self.layout {
            Layout::Exact => shape.is_open(),
            Layout::Pretty => shape.needs_parentheses(parent, side),
        };
        if is_enclosed {
            format!("({text})")
        } else {
            text
        }
    }

    fn argument(&self, expression: &Expr, ty: Option<Type>) -> String {
        self.within(self.print(expression, ty), Shape::Closed, Side::First)
    }

    fn arguments(&self, expressions: &[Expr], ty: Option<Type>) -> String {
        list(expressions.iter().map(|it| self.argument(it, ty)))
    }

    /// As a value of type `wanted`, if that is given.
    fn print(&self, expression: &Expr, wanted: Option<Type>) -> Printed {
        let own = self.type_as(expression, wanted);
        let ty = own.or(wanted);
        let printed = match expression {
            Expr::Column(at) if self.is_of_trigger => {
                let name = quote(&self.columns[*at].name);
                Printed(format!("{}.{name}", ["old", "new"][at % 2]), Shape::Closed)
            }
            Expr::Parameter(row) if self.is_of_trigger => {
                Printed(["old.*", "new.*"][*row].to_owned(), Shape::Closed)
            }
            Expr::Column(position) => {
                let name = quote(&self.columns[*position].name);
                Printed(name.into(), Shape::Closed)
            }
            Expr::Parameter(index) => Printed(format!("${}", index + 1), Shape::Closed),
            Expr::Constant(value) => Printed(self.mirror.constant(value, ty), Shape::Closed),
            Expr::Apply(Operation::Omitted, operands) => self.print(&operands[0], ty),
            // Which fields that null has is not stored, but each of them is null too.
            Expr::Apply(Operation::Field(_), row) if self.is_bare_null(&row[0]) => {
                self.print(&row[0], ty)
            }
            Expr::Apply(operation, operands) => self.operation(*operation, operands, ty),
        };
        match (own, wanted) {
            (Some(Type::Composite(_)), Some(Type::Record)) => printed,
            (Some(own), Some(wanted)) if own != wanted => self.cast(printed, wanted, None),
            _ => printed,
        }
    }

    fn operation(&self, operation: Operation, operands: &[Expr], ty: Option<Type>) -> Printed {
        use Operation::*;
        let call = |name, ty| {
            let arguments = self.arguments(operands, ty);
            Printed(format!("{name}({arguments})"), Shape::Call)
        };
        let array = |ty| {
            let elements = self.arguments(operands, ty);
            Printed(format!("ARRAY[{elements}]"), Shape::Closed)
        };
        match (operation, operands) {
            (And, _) => self.infix("AND", Shape::And, operands, |_| ty),
            (Or, _) => self.infix("OR", Shape::Or, operands, |_| ty),
            (Not, [operand]) => self.negation(operand),
            (IsNull | IsTrue | IsFalse, [operand]) => self.test(operand, operation, false),
            (RowIsNull | RowIsNotNull, [row]) => self.test(row, operation, false),
            (IsDistinctFrom | NullIf, [a, b]) if self.compares_hidden_citext(operands, ty) => {
                self.through_arrays(operation, a, b)
            }
            (IsDistinctFrom, _) => self.comparison("IS DISTINCT FROM", operands),
            (Compare(comparison), _) => self.comparison(comparison.symbol(), operands),
            (In, [needle, rest @ ..]) => self.membership(needle, Comparison::Equal, "ANY", rest),
            (Any(test), [value, array]) => self.quantified(value, test, "ANY", array),
            (All(test), [value, array]) => self.quantified(value, test, "ALL", array),
            (Arithmetic(arithmetic, ty), _) => self.arithmetic(arithmetic.symbol(), ty, operands),
            (Case, _) => self.case(None, operands, ty),
            (Switch, [subject, arms @ ..]) => self.case(Some(subject), arms, ty),
            (Coalesce, _) => call("COALESCE", ty),
            (NullIf, [local, moment, _]) => self.local_null_if(local, moment, ty),
            (NullIf, _) => call("NULLIF", ty),
            (Greatest, _) => call("GREATEST", ty),
            (Least, _) => call("LEAST", ty),
            (Cast(ty) | Service(self::Service::Reference(ty)), [operand, ..]) => {
                self.conversion(operand, ty)
            }
            (Collate(collation), [operand]) => self.collated(operand, collation, ty),
            (Written(ty), [operand]) => self.print(operand, Some(ty)),
            (Function(function, ty), [text, ..]) if function.name() == "enum_in" => {
                self.cast(self.print(text, None), ty, None)
            }
            (Fit(ty, modifier) | Cut(ty, modifier), [operand]) => self.fit(operand, ty, modifier),
            (Array(ty), []) => Printed(
                format!("ARRAY[]::{}", self.mirror.type_name(ty, None)),
                Shape::Cast,
            ),
            (Array(ty), _) => array(ty.element()),
            (Matrix(ty), _) => array(Some(ty)),
            (Subscript | Slice, [array, rest @ ..]) => self.subscript(array, operation, rest),
            (Service(self::Service::Routine(it)), _)
                if let Some(routine) = self.mirror.catalog().routine(catalog::Oid(it.oid)) =>
            {
                self.routine_call(routine, operands)
            }
            (Record | Field(_) | Guarded(..) | Subject(_), _) => {
                self.of_user_type(operation, operands)
            }
            _ => match self.declared_as(operation, operands, ty) {
                Some(function) => self.call(function, written(function, operands)),
                None => call(&format!("{operation:?}"), None),
            },
        }
    }

    /// The operations on records and on the values of domains.
    fn of_user_type(&self, operation: Operation, operands: &[Expr]) -> Printed {
        let text = match (operation, operands) {
            (Operation::Guarded(ty, domain), [value, ..]) if domain.as_domain().is_some() => {
                return self.cast(self.print(value, Some(ty)), ty, Some(domain));
            }
            (Operation::Guarded(ty, _), [value, ..]) => return self.print(value, Some(ty)),
            (Operation::Record, [values @ .., Expr::Constant(Value::Record(template))]) => {
                let fields = values.iter().zip(template.fields().iter());
                format!(
                    "ROW({})",
                    list(fields.map(|(value, field)| self.whole(value, field.ty)))
                )
            }
            (Operation::Field(index), [record]) => {
                let field = self.field_of(record, index);
                let name = field.map_or(format!("f{}", index + 1), |it| quote(&it.name).into());
                format!("({}).{name}", self.argument(record, None))
            }
            _ => "VALUE".to_owned(),
        };
        Printed(text, Shape::Closed)
    }

    fn routine_call(&self, routine: &catalog::Routine, operands: &[Expr]) -> Printed {
        let settled = |place: usize| match operands.get(routine.inputs().count())? {
            Expr::Constant(Value::Record(it)) => Some(it.fields().get(place)?.ty),
            _ => None,
        };
        let namesakes = Vec::from_iter(self.mirror.catalog().routines_named(&routine.name));
        let mut parameters = namesakes
            .iter()
            .filter(|it| it.oid != routine.oid)
            .flat_map(|it| it.inputs());
        // An argument may be of a domain, which only a cast keeps from the overload for that.
        let has_rival = parameters.any(|it| it.ty.modifier().is_some());
        // With an argument left out, the call might be of another overload.
        let is_alone = namesakes
            .iter()
            .filter(|it| it.schema == routine.schema)
            .count()
            == 1;
        let mut arguments = Vec::new();
        for (place, (parameter, operand)) in routine.inputs().zip(operands).enumerate() {
            let value = match parameter.ty.pattern() {
                _ if is_alone && matches!(operand, Expr::Apply(Operation::Omitted, _)) => continue,
                Pattern::Exactly(ty)
                    if has_rival && parameter.ty.modifier().is_none() && ty != Type::Record =>
                {
                    self.cast(self.print(operand, Some(ty)), ty, None).0
                }
                Pattern::Exactly(ty) => self.argument(self.as_given(operand), Some(ty)),
                _ if let Some(cast) = self.cast_to_base_type(operand) => cast,
                _ => self.argument(operand, settled(place)),
            };
            let value = match arguments.len() < place {
                true => format!("{} => {value}", quote(&parameter.name)),
                false => value,
            };
            arguments.push(match parameter.mode {
                catalog::ParameterMode::Variadic => format!("VARIADIC {value}"),
                _ => value,
            });
        }
        let visible = self.mirror.namespace.routines(None, &routine.name);
        let name = match visible.iter().any(|it| it.schema != routine.schema)
            || is_built_in(&routine.name)
        {
            true => self.mirror.qualified(routine.schema, &routine.name),
            false => self.mirror.bare_routine_name(routine),
        };
        Printed(format!("{name}({})", list(arguments)), Shape::Call)
    }

    /// An argument without its conversion to its parameter's domain, if it had that domain already.
    /// Printed as a cast, that would be kept, and an index would no longer match the call that made it.
    fn as_given<'e>(&self, operand: &'e Expr) -> &'e Expr {
        let Expr::Apply(guard @ Operation::Guarded(ty, domain), inner) = operand else {
            return operand;
        };
        let has_domain = match &inner[0] {
            Expr::Column(at) => {
                (self.columns[*at].ty, self.columns[*at].modifier) == (*ty, Some(*domain))
            }
            Expr::Apply(operation, _) => operation == guard,
            _ => false,
        };
        if has_domain { &inner[0] } else { operand }
    }

    /// An argument that is marked as of a base type, if it would be read as of a domain without a cast.
    fn cast_to_base_type(&self, operand: &Expr) -> Option<String> {
        let Expr::Apply(Operation::Written(ty), inner) = operand else {
            return None;
        };
        (self.type_of(&inner[0]) == Some(*ty) && self.may_have_a_domain(&inner[0]))
            .then(|| self.cast(self.print(operand, None), *ty, None).0)
    }

    /// IS DISTINCT FROM and NULLIF have no place for a schema. But an array's elements are compared as
    /// their type says, whatever the search path.
    fn through_arrays(&self, operation: Operation, one: &Expr, other: &Expr) -> Printed {
        if operation == Operation::IsDistinctFrom {
            let arrays = [one, other].map(in_array);
            return self.infix("IS DISTINCT FROM", Shape::Operator, &arrays, |_| None);
        }
        let (array, unwanted) = (self.plain(&in_array(one)), self.whole(other, Type::Citext));
        Printed(
            format!("(array_remove({array}, {unwanted}))[1]"),
            Shape::Closed,
        )
    }

    /// Whether these are compared as `citext`, whose operators the search path does not lead to.
    /// `result` is the type of the whole, which is all that nulls leave to go by.
    fn compares_hidden_citext(&self, operands: &[Expr], result: Option<Type>) -> bool {
        self.common_type(operands).or(result) == Some(Type::Citext)
            && self.mirror.extension_qualifier("citext").is_some()
    }

    fn collated(&self, operand: &Expr, collation: Collation, ty: Option<Type>) -> Printed {
        let operand = self.within(self.print(operand, ty), Shape::Collate, Side::First);
        let name = quote(collation.name());
        Printed(format!("{operand} COLLATE {name}"), Shape::Collate)
    }

    fn local_null_if(&self, local: &Expr, moment: &Expr, ty: Option<Type>) -> Printed {
        let local = self.argument(local, ty);
        let moment = self.argument(moment, Some(Type::TimestampTz));
        Printed(format!("NULLIF({local}, {moment})"), Shape::Call)
    }

    /// `wanted` gives the type of the operand at each place.
    fn infix(
        &self,
        symbol: &str,
        shape: Shape,
        operands: &[Expr],
        wanted: impl Fn(usize) -> Option<Type>,
    ) -> Printed {
        let operands = operands.iter().enumerate().map(|(place, operand)| {
            let side = if place == 0 { Side::First } else { Side::Later };
            self.within(self.print(operand, wanted(place)), shape, side)
        });
        Printed(Vec::from_iter(operands).join(&format!(" {symbol} ")), shape)
    }

    fn negation(&self, operand: &Expr) -> Printed {
        use Operation::{In, IsFalse, IsNull, IsTrue};
        match (operand, operand.operands()) {
            (&Expr::Apply(test @ (IsNull | IsTrue | IsFalse), _), [tested]) => {
                self.test(tested, test, true)
            }
            (Expr::Apply(In, _), [needle, rest @ ..]) => {
                self.membership(needle, Comparison::NotEqual, "ALL", rest)
            }
            _ => {
                let operand = self.print(operand, Some(Type::Boolean));
                let operand = self.within(operand, Shape::Not, Side::First);
                Printed(format!("NOT {operand}"), Shape::Not)
            }
        }
    }

    /// `IS NULL` of a row asks about each of its fields, but [`Operation::IsNull`] asks about the whole.
    fn test(&self, operand: &Expr, test: Operation, is_negated: bool) -> Printed {
        let (word, is_negated) = match test {
            Operation::IsTrue => ("TRUE", is_negated),
            Operation::IsFalse => ("FALSE", is_negated),
            Operation::RowIsNull => ("NULL", false),
            Operation::RowIsNotNull => ("NULL", true),
            _ if self.is_row(operand) => ("DISTINCT FROM NULL", !is_negated),
            _ => ("NULL", is_negated),
        };
        let verb = if is_negated { "IS NOT" } else { "IS" };
        let operand = self.within(self.print(operand, None), Shape::Operator, Side::First);
        Printed(format!("{operand} {verb} {word}"), Shape::Operator)
    }

    /// The type as which values are compared, unless they are integers, which need not agree.
    fn compared_as<'e>(&self, operands: impl IntoIterator<Item = &'e Expr>) -> Option<Type> {
        match self.common_type(operands)? {
            Type::Varchar | Type::Name | Type::Char => Some(Type::Text),
            Type::Oid => Some(Type::BigInt),
            ty => Some(ty).filter(|ty| !ty.is_integer()),
        }
    }

    fn comparison(&self, symbol: &str, operands: &[Expr]) -> Printed {
        let ty = self.compared_as(operands);
        let symbol = self.operator(symbol, (ty == Some(Type::Citext)).then_some("citext"));
        self.infix(&symbol, Shape::Operator, operands, |_| ty)
    }

    /// An operator as it must be written, given the extension that it is from.
    fn operator(&self, symbol: &str, extension: Option<&str>) -> String {
        let schema = extension.and_then(|it| self.mirror.extension_qualifier(it));
        schema.map_or(symbol.to_owned(), |schema| {
            format!("OPERATOR({schema}.{symbol})")
        })
    }

    fn membership(&self, needle: &Expr, test: Comparison, word: &str, list: &[Expr]) -> Printed {
        let ty = self.common_type([needle].into_iter().chain(list));
        match (list, ty.unwrap_or(Type::Text).array()) {
            ([only], _) => self.comparison(test.symbol(), &[needle.clone(), only.clone()]),
            (_, array) => {
                let array = Operation::Array(array.unwrap_or(Type::Void));
                self.quantified(
                    needle,
                    Test::Compare(test),
                    word,
                    &Expr::Apply(array, list.to_vec()),
                )
            }
        }
    }

    fn quantified(&self, value: &Expr, test: Test, word: &str, array: &Expr) -> Printed {
        let is_caseless = self.type_of(value) == Some(Type::Citext);
        let symbol = match test {
            Test::Compare(comparison) => {
                self.operator(comparison.symbol(), is_caseless.then_some("citext"))
            }
            Test::Function(function) => {
                self.operator(function.name(), function.declaration().extension)
            }
        };
        let ty = match self.type_of(array).and_then(Type::element) {
            Some(Type::Varchar | Type::Name | Type::Char) => Some(Type::Text),
            element => element.filter(|ty| !ty.is_integer()),
        };
        // A function's two operands need not be of one type.
        let declared = match test {
            Test::Function(function) => function.declaration().parameters.first(),
            Test::Compare(_) => None,
        };
        let value = match declared.map(|it| it.pattern) {
            Some(Pattern::Exactly(declared)) => self.print(value, Some(declared)),
            Some(_) => self.print(value, None),
            None => self.print(value, ty),
        };
        let value = self.within(value, Shape::Quantified, Side::First);
        let array = self.argument(array, ty.and_then(Type::array));
        Printed(
            format!("{value} {symbol} {word} ({array})"),
            Shape::Quantified,
        )
    }

    fn arithmetic(&self, symbol: &str, ty: Type, operands: &[Expr]) -> Printed {
        // Integers of two widths give the wider, so only one operand need be of the result's type.
        let is_evident = operands.iter().any(|it| self.type_of(it) == Some(ty));
        // A constant may have been written as of that type, and has kept no trace of it.
        let widened = operands
            .iter()
            .position(|it| matches!(it, Expr::Constant(_)));
        let wanted = |place: usize| match self.type_of(&operands[place]) {
            // A shift's distance is an integer, whatever is shifted.
            own if ["<<", ">>"].contains(&symbol) => match place {
                0 => Some(ty),
                _ => own.or(Some(Type::Integer)),
            },
            // A smallint constant looks like an integer.
            Some(own) if own.size_bytes() > ty.size_bytes() => Some(ty),
            Some(own) if own.is_integer() && (is_evident || place != widened.unwrap_or(0)) => None,
            _ => Some(ty),
        };
        self.infix(symbol, Shape::of_operator(symbol), operands, wanted)
    }

    fn case(&self, subject: Option<&Expr>, operands: &[Expr], ty: Option<Type>) -> Printed {
        let mut text = "\nCASE".to_owned();
        let tested = subject
            .and_then(|it| self.type_of(it))
            .unwrap_or(Type::Boolean);
        if let Some(subject) = subject {
            text += &format!(" {}", self.whole(subject, tested));
        }
        for arm in operands.chunks(2) {
            let result = self.argument(&arm[arm.len() - 1], ty);
            text += &match arm {
                [when, _] => format!("\n    WHEN {} THEN {result}", self.whole(when, tested)),
                _ => format!("\n    ELSE {result}"),
            };
        }
        Printed(text + "\nEND", Shape::Closed)
    }

    fn cast(&self, operand: Printed, ty: Type, modifier: Option<Modifier>) -> Printed {
        let operand = self.within(operand, Shape::Cast, Side::First);
        let ty = self.mirror.type_name(ty, modifier);
        let text = match self.layout {
            Layout::Exact => format!("({operand})::{ty}"),
            Layout::Pretty => format!("{operand}::{ty}"),
        };
        Printed(text, Shape::Cast)
    }

    fn conversion(&self, operand: &Expr, ty: Type) -> Printed {
        let printed = self.print(operand, None);
        let is_textual = [self.type_of(operand), Some(ty)].contains(&Some(Type::Text));
        let shape = match is_textual && printed.1.is_open() {
            true => Shape::Conversion,
            false => Shape::Cast,
        };
        Printed(self.cast(printed, ty, None).0, shape)
    }

    fn fit(&self, operand: &Expr, ty: Type, modifier: Modifier) -> Printed {
        let operand = match operand {
            Expr::Apply(Operation::Cast(to), operands) if *to == ty => &operands[0],
            _ => operand,
        };
        self.cast(self.print(operand, None), ty, Some(modifier))
    }

    fn subscript(&self, array: &Expr, operation: Operation, subscripts: &[Expr]) -> Printed {
        let mut text = match (array, self.argument(array, None)) {
            (Expr::Column(_), name) => name,
            (_, array) => format!("({array})"),
        };
        for bounds in subscripts.chunks(if operation == Operation::Slice { 2 } else { 1 }) {
            let bounds = Vec::from_iter(bounds.iter().map(|it| self.argument(it, None)));
            text += &format!("[{}]", bounds.join(":"));
        }
        Printed(text, Shape::Closed)
    }

    fn call(&self, function: Function, operands: &[Expr]) -> Printed {
        let (name, parameters) = (function.name(), &function.declaration().parameters);
        let wanted = |place: usize| match parameters.get(place).or(parameters.last())?.pattern {
            Pattern::Exactly(ty) => Some(ty),
            _ => None,
        };
        match (operands, Type::from_catalog_name(name)) {
            ([operand], Some(ty)) => self.cast(self.print(operand, wanted(0)), ty, None),
            ([zone, time], _) if name == "timezone" => {
                let (time, zone) = (
                    self.argument(time, wanted(1)),
                    self.argument(zone, wanted(0)),
                );
                Printed(format!("({time} AT TIME ZONE {zone})"), Shape::Closed)
            }
            ([Expr::Constant(Value::Text(field)), time], _) if name == "extract" => {
                let (field, time) = (quote(field), self.argument(time, wanted(1)));
                Printed(format!("EXTRACT({field} FROM {time})"), Shape::Call)
            }
            ([operand], _)
                if name == "pg_typeof"
                    && let Some(cast) = self.cast_to_base_type(operand) =>
            {
                Printed(format!("pg_typeof({cast})"), Shape::Call)
            }
            ([operand], _) if function.is_operator() => {
                let operand = self.print(operand, wanted(0));
                let operand = self.within(operand, Shape::Operator, Side::First);
                Printed(format!("{name} {operand}"), Shape::Operator)
            }
            _ if function.is_operator() => {
                let symbol = self.operator(name, function.declaration().extension);
                self.infix(&symbol, Shape::of_operator(&symbol), operands, wanted)
            }
            _ => {
                // A keyword such as CURRENT_TIMESTAMP takes nothing but digits.
                let is_keyword = (types::identifier::RESERVED.split_whitespace())
                    .any(|it| it == name)
                    && (operands.iter())
                        .all(|it| matches!(it, Expr::Constant(Value::Integer(0..))));
                let operands = operands.iter().enumerate();
                let arguments = list(operands.map(|(place, it)| self.argument(it, wanted(place))));
                let text = match (is_keyword, &arguments[..]) {
                    (true, "") => name.to_ascii_uppercase(),
                    (true, _) => format!("{}({arguments})", name.to_ascii_uppercase()),
                    _ if let Some(schema) = (function.declaration().extension)
                        .and_then(|it| self.mirror.extension_qualifier(it)) =>
                    {
                        format!("{schema}.{name}({arguments})")
                    }
                    _ if self.mirror.is_library_hidden(name) => {
                        format!("pg_catalog.{}({arguments})", quote(name))
                    }
                    (false, _) => format!("{}({arguments})", quote(name)),
                };
                Printed(text, Shape::Call)
            }
        }
    }
}

/// An array of one `citext`.
fn in_array(value: &Expr) -> Expr {
    let ty = Type::Citext.array().expect("citext has arrays");
    Expr::Apply(Operation::Array(ty), vec![value.clone()])
}
