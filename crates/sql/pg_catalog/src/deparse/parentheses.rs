//! Where PostgreSQL's pretty layout keeps parentheses.

/// What is outermost in a printed expression.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    /// A column, a constant, or something that has brackets or keywords around it.
    Closed,
    Call,
    Cast,
    /// A cast by way of text, of what is itself in parentheses.
    Conversion,
    Collate,
    Product,
    Sum,
    /// Any other operator, or a test such as IS NULL.
    Operator,
    /// `= ANY` and its like.
    Quantified,
    Not,
    And,
    Or,
}

/// Which operand of an operator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    First,
    Later,
}

impl Shape {
    pub fn of_operator(symbol: &str) -> Self {
        match symbol {
            "+" | "-" => Self::Sum,
            "*" | "/" | "%" => Self::Product,
            _ => Self::Operator,
        }
    }

    /// Whether the exact layout always puts it in parentheses.
    pub fn is_open(self) -> bool {
        !matches!(
            self,
            Self::Closed | Self::Call | Self::Cast | Self::Conversion
        )
    }

    pub fn needs_parentheses(self, parent: Self, side: Side) -> bool {
        use Shape::*;
        match (self, parent) {
            (Closed | Call | Cast, _) | (_, Closed | Call) => false,
            (Product, Sum) => false,
            (Product, Product) | (Sum, Sum) => side == Side::Later,
            (Product | Sum | Operator, Not | And | Or) => false,
            (Not | And, And | Or) | (Or, Or) => false,
            _ => true,
        }
    }
}
