//! OVER and WINDOW. A named window is written out wherever it is used.

use super::expr::{number, text};
use super::*;

/// A window of a WINDOW clause, respelled.
#[derive(Clone)]
pub(super) struct NamedWindow {
    name: String,
    window: WindowSpec,
    weight: usize,
    is_used: bool,
}

impl Scope {
    /// The keys of the windows that nothing names. They must have types, and an aggregate among them groups the rows.
    pub(super) fn keys_of_unused_windows(self) -> Vec<Expr> {
        let keys =
            |it: WindowSpec| it.partition_by.into_iter().chain(it.order_by.into_iter().map(|key| key.expr));
        self.windows.into_iter().filter(|named| !named.is_used).flat_map(|named| keys(named.window)).collect()
    }
}

impl Binder<'_> {
    pub(super) fn define_window(&mut self, definition: NamedWindowDefinition) -> Result<()> {
        let (NamedWindowDefinition(name, window), before) = (definition, self.weight);
        self.check_name(&name)?;
        if self.scope().windows.iter().any(|other| other.name == fold(&name)) {
            return self.reject(format!("the window {name} is defined twice"), name.span);
        }
        let window = self.over(match window {
            NamedWindowExpr::NamedWindow(other) => WindowType::NamedWindow(other),
            NamedWindowExpr::WindowSpec(window) => WindowType::WindowSpec(window),
        })?;
        let named = NamedWindow { name: fold(&name), window, weight: self.weight - before, is_used: false };
        self.scope().windows.push(named);
        Ok(())
    }

    /// A window that names no other.
    pub(super) fn over(&mut self, window: WindowType) -> Result<WindowSpec> {
        let WindowSpec { window_name, mut partition_by, mut order_by, window_frame } = match window {
            WindowType::NamedWindow(name) => return self.named_window(&name),
            WindowType::WindowSpec(window) => window,
        };
        self.check_order(&order_by)?;
        self.exprs(partition_by.iter_mut().chain(order_by.iter_mut().map(|key| &mut key.expr)))?;
        let mut keys = partition_by.iter().chain(order_by.iter().map(|key| &key.expr));
        if let Some(scope) = self.scopes.last_mut() {
            scope.has_window_by_constant |= keys.any(expr::is_plain_constant);
        }
        if let Some(name) = window_name {
            let WindowSpec { window_name: _, partition_by: partition, order_by: order, window_frame: frame } =
                self.named_window(&name)?;
            if !partition_by.is_empty() || !order_by.is_empty() && !order.is_empty() || frame.is_some() {
                return self
                    .reject(format!("a window may only add an order and a frame to {name}"), name.span);
            }
            partition_by = partition;
            order_by.extend(order);
        }
        let window_frame = window_frame.map(|frame| self.frame(frame)).transpose()?;
        Ok(WindowSpec { window_name: None, partition_by, order_by, window_frame })
    }

    fn named_window(&mut self, name: &Ident) -> Result<WindowSpec> {
        self.check_name(name)?;
        let mut windows = self.scopes.last_mut().into_iter().flat_map(|scope| &mut scope.windows);
        let Some(named) = windows.find(|window| window.name == fold(name)) else {
            return self.reject(format!("there is no window {name} here"), name.span);
        };
        named.is_used = true;
        let named = named.clone();
        self.add_weight(named.weight).map(|()| named.window)
    }

    fn frame(&self, WindowFrame { units, start_bound, end_bound }: WindowFrame) -> Result<WindowFrame> {
        let place = |bound: &WindowFrameBound| match bound {
            WindowFrameBound::Preceding(_) => 0,
            WindowFrameBound::CurrentRow => 1,
            WindowFrameBound::Following(_) => 2,
        };
        if place(&start_bound) > place(end_bound.as_ref().unwrap_or(&WindowFrameBound::CurrentRow)) {
            return Err(SqlError::new("a frame cannot start on a later side of its row than it ends"));
        }
        let distance = |distance: Option<Box<Expr>>| distance.map(|it| self.distance(&it, units)).transpose();
        let end = |bound| match bound {
            WindowFrameBound::CurrentRow => Ok(bound),
            WindowFrameBound::Preceding(how_far) => distance(how_far).map(WindowFrameBound::Preceding),
            WindowFrameBound::Following(how_far) => distance(how_far).map(WindowFrameBound::Following),
        };
        Ok(WindowFrame { units, start_bound: end(start_bound)?, end_bound: end_bound.map(end).transpose()? })
    }

    /// A number of rows, or else the text of a number or of an interval, which the type of the order decides between.
    fn distance(&self, distance: &Expr, units: WindowFrameUnits) -> Result<Box<Expr>> {
        let whole = constants::whole_number(distance).map(|(whole, _)| whole);
        let spelled = match units {
            WindowFrameUnits::Rows | WindowFrameUnits::Groups => whole.filter(|&rows| rows >= 0).map(number),
            WindowFrameUnits::Range => {
                let decimal = || constants::decimal(distance).map(str::to_owned);
                whole
                    .map(|it| it.to_string())
                    .or_else(decimal)
                    .or_else(|| constants::interval(distance))
                    .map(as_text)
            }
        };
        match spelled.or_else(|| parameters::kept(distance)) {
            Some(spelled) => Ok(Box::new(spelled)),
            None => {
                self.refuse(format!("a frame that reaches `{:.60}`", distance.to_string()), distance.span())
            }
        }
    }
}

/// DataFusion hands on the text of an interval, whatever it says.
fn as_text(distance: String) -> Expr {
    Expr::Interval(Interval {
        value: Box::new(text(distance)),
        leading_field: None,
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    })
}
