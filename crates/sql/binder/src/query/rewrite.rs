//! Moving expressions from one operator's row to another's.

use types::Expr;

use crate::algebra::Relation;

/// Whether `expr`, or anything inside it, passes `test`.
pub fn contains(expr: &Expr, test: &impl Fn(&Expr) -> bool) -> bool {
    test(expr) || expr.operands().iter().any(|it| contains(it, test))
}

/// Replaces the outermost parts of `expr` for which `replacement` has something.
pub fn replace(expr: &mut Expr, replacement: &mut impl FnMut(&Expr) -> Option<Expr>) {
    if let Some(new) = replacement(expr) {
        *expr = new;
    } else if let Expr::Apply(_, operands) = expr {
        operands.iter_mut().for_each(|it| replace(it, replacement));
    }
}

/// Makes `expr` read a row that lacks the first `count` columns.
pub fn shift_left(expr: &mut Expr, count: usize) {
    replace(expr, &mut |part| match part {
        Expr::Column(position) => Some(Expr::Column(position - count)),
        _ => None,
    });
}

/// A copy of `expr` that reads a row with `count` more columns in front.
pub fn shifted_right(expr: &Expr, count: usize) -> Expr {
    let mut copy = expr.clone();
    replace(&mut copy, &mut |part| match part {
        Expr::Column(position) => Some(Expr::Column(position + count)),
        _ => None,
    });
    copy
}

/// Puts the values of a lateral join's slots in their places, so that `expr` can be computed above it.
pub fn fill_slots(expr: &mut Expr, bindings: &[(usize, Expr)]) {
    replace(expr, &mut |part| {
        let bound = bindings.iter().find(|it| *part == Expr::Parameter(it.0));
        bound.map(|(_, value)| value.clone())
    });
}

/// Where `expr` is in `list`, at whose end it is put if need be.
pub fn place(list: &mut Vec<Expr>, expr: Expr) -> usize {
    let known = list.iter().position(|known| *known == expr);
    known.unwrap_or_else(|| {
        list.push(expr);
        list.len() - 1
    })
}

/// The columns of `relation`, to which more may be added before it is projected.
pub fn columns_of(relation: &Relation) -> Vec<Expr> {
    (0..relation.width()).map(Expr::Column).collect()
}

/// Calls `visit` on every operator of a tree, inputs first.
pub fn each_operator(relation: &mut Relation, visit: &mut impl FnMut(&mut Relation)) {
    for input in relation.inputs_mut() {
        each_operator(input, visit);
    }
    visit(relation);
}
