//! The faults against throughput, latency and each shard's commits, as SVG.

use std::time::Duration;

use indicatif::HumanCount;

use super::page::escape;
use crate::record::{Fault, Harm, Moment, Record, Span, Tick};

const WIDTH: f64 = 1200.0;
const LEFT: f64 = 60.0;
const RIGHT: f64 = 1130.0;
const HEIGHT: f64 = 690.0;
const THROUGHPUT: Panel = Panel::between(160.0, 320.0);
const LATENCY: Panel = Panel::between(365.0, 525.0);
const SHARDS: Panel = Panel::between(570.0, 665.0);
/// The latency panel runs from 1 ms through this many powers of ten.
const DECADES: i32 = 4;
/// A shorter time between two commits is no gap.
const MIN_GAP: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
struct Panel {
    top: f64,
    bottom: f64,
}

struct Drawing<'a> {
    record: &'a Record,
    shapes: Vec<String>,
}

pub fn draw(record: &Record) -> String {
    let shapes = Vec::new();
    let mut drawing = Drawing { record, shapes };
    for (number, fault) in (1..).zip(&record.faults) {
        drawing.fault(number, fault);
    }
    drawing.throughput();
    drawing.latency();
    drawing.shards();
    drawing.seconds();
    let shapes = drawing.shapes.join("\n");
    format!("<svg viewBox='0 0 {WIDTH} {HEIGHT}' role='img'>\n{shapes}\n</svg>")
}

impl Drawing<'_> {
    fn fault(&mut self, number: usize, fault: &Fault) {
        let kind = match fault.harm {
            Harm::Overload => "load",
            harm if harm.is_to_disk() => "disk",
            harm if harm.is_partition() || harm == Harm::Slow => "network",
            _ => "process",
        };
        let span = fault.began.until(fault.ended);
        let panel = Panel::between(THROUGHPUT.top - 30.0, SHARDS.bottom);
        let band = self.rectangle("band", span, panel);
        let (x, y) = (self.x(fault.began) + 8.0, panel.top - 4.0);
        let nodes = escape(&fault.nodes.join(", "));
        self.shapes.push(format!(
            "<g class='{kind}'><title>{fault}: {nodes}</title>{band}<text class='label' \
             transform='translate({x:.1} {y}) rotate(-38)'>{number} {fault}</text></g>"
        ));
    }

    fn throughput(&mut self) {
        let rate = |tick: &Tick| tick.commits as f64 / tick.span.length().as_secs_f64().max(1e-3);
        let peak = self.record.ticks.iter().map(rate).fold(1.0, f64::max);
        let step = round_up(peak / 4.0);
        let steps = (peak / step).ceil();
        for line in 0..=steps as u64 {
            let label = HumanCount(line * step as u64).to_string();
            self.grid_line(THROUGHPUT.y(line as f64 / steps), &label);
        }
        let points = self.points(&self.record.ticks, |tick| {
            THROUGHPUT.y(rate(tick) / (steps * step))
        });
        let base = THROUGHPUT.bottom;
        self.line("commits", &format!("{LEFT},{base} {points} {RIGHT},{base}"));
        self.title(THROUGHPUT, "Commits a second");
    }

    fn latency(&mut self) {
        let y = |ms: f64| LATENCY.y(ms.log10() / f64::from(DECADES));
        for ms in (0..=DECADES).map(|power| 10f64.powi(power)) {
            let label = match ms {
                1000.0.. => format!("{} s", ms / 1000.0),
                _ => format!("{ms} ms"),
            };
            self.grid_line(y(ms), &label);
        }
        let ticks = &self.record.ticks;
        let stretches = ticks
            .split(|it| it.commits == 0)
            .filter(|it| !it.is_empty());
        for ticks in stretches {
            self.line("p99", &self.points(ticks, |tick| y(tick.p99_ms)));
            self.line("p50", &self.points(ticks, |tick| y(tick.p50_ms)));
        }
        let title = "Latency from each transfer's intended start: \
                     <tspan class='p50'>median</tspan> and <tspan class='p99'>99th percentile</tspan>";
        self.title(LATENCY, title);
    }

    fn shards(&mut self) {
        let shards = &self.record.opening.shards;
        let pitch = (SHARDS.bottom - SHARDS.top) / shards.len() as f64;
        for (index, &shard) in shards.iter().enumerate() {
            let top = SHARDS.top + pitch * index as f64;
            let strip = Panel::between(top, top + pitch * 0.75);
            self.shapes
                .push(self.rectangle("serving", self.record.span(), strip));
            for gap in self.record.gaps(shard) {
                if gap.length() >= MIN_GAP {
                    let (shape, time) = (self.rectangle("gap", gap, strip), gap.length());
                    let title = format!("<title>shard {shard}: {time:.2?}</title>");
                    self.shapes.push(format!("<g>{title}{shape}</g>"));
                }
            }
        }
        self.title(SHARDS, "Each shard: red while it commits nothing");
    }

    fn seconds(&mut self) {
        let span = self.record.span();
        let length = span.length().as_secs();
        for second in (0..=length).step_by(round_up(length as f64 / 12.0) as usize) {
            let (x, y) = (
                self.x(Moment(span.began.0 + second * 1_000_000)),
                HEIGHT - 6.0,
            );
            let label = format!("<text x='{x:.1}' y='{y}' text-anchor='middle'>{second} s</text>");
            self.shapes.push(label);
        }
    }

    fn title(&mut self, panel: Panel, title: &str) {
        let y = panel.top - 12.0;
        self.shapes.push(format!(
            "<text class='title' x='{LEFT}' y='{y}'>{title}</text>"
        ));
    }

    fn grid_line(&mut self, y: f64, label: &str) {
        let x = LEFT - 8.0;
        self.shapes.push(format!(
            "<path class='grid' d='M{LEFT} {y:.1}H{RIGHT}'/>\
             <text x='{x}' y='{y:.1}' dy='4' text-anchor='end'>{label}</text>"
        ));
    }

    fn line(&mut self, class: &str, points: &str) {
        self.shapes
            .push(format!("<polyline class='{class}' points='{points}'/>"));
    }

    fn points(&self, ticks: &[Tick], y: impl Fn(&Tick) -> f64) -> String {
        let point = |tick: &Tick| format!("{:.1},{:.1} ", self.x(tick.span.ended), y(tick));
        ticks.iter().map(point).collect()
    }

    fn rectangle(&self, class: &str, span: Span, panel: Panel) -> String {
        let (x, y) = (self.x(span.began), panel.top);
        let (width, height) = ((self.x(span.ended) - x).max(1.0), panel.bottom - y);
        format!(
            "<rect class='{class}' x='{x:.1}' y='{y:.1}' width='{width:.1}' height='{height:.1}'/>"
        )
    }

    fn x(&self, moment: Moment) -> f64 {
        let whole = self.record.span();
        let share = whole
            .began
            .until(moment)
            .length()
            .div_duration_f64(whole.length());
        LEFT + (RIGHT - LEFT) * share.min(1.0)
    }
}

impl Panel {
    const fn between(top: f64, bottom: f64) -> Self {
        Self { top, bottom }
    }

    fn y(self, share: f64) -> f64 {
        self.bottom - (self.bottom - self.top) * share.clamp(0.0, 1.0)
    }
}

/// To 1, 2 or 5 times a power of ten, and to at least 1.
fn round_up(number: f64) -> f64 {
    let power = 10f64.powf(number.max(1.0).log10().floor());
    let mut candidates = [1.0, 2.0, 5.0].map(|digit| digit * power).into_iter();
    candidates.find(|it| *it >= number).unwrap_or(10.0 * power)
}
