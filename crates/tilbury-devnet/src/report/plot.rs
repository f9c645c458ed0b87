//! The plot of latency over time.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

use super::Report;
use crate::files::write_file;
use crate::histogram::{INFINITE_MS, Quantiles};

const SIZE: (u32, u32) = (960, 400);
const GRAY: RGBColor = RGBColor(150, 150, 150);

impl Report {
    /// Writes an SVG plot of each second's p50 and p99 to `path`, with a line at each handoff and fault. An infinite
    /// latency is drawn at the top edge.
    ///
    /// # Errors
    /// Fails if the file cannot be written.
    pub fn write_plot(&self, path: &Path) -> Result<()> {
        let mut svg = String::new();
        self.draw_chart(&SVGBackend::with_string(&mut svg, SIZE).into_drawing_area())?;
        write_file(path, svg.as_bytes())
    }

    fn draw_chart(&self, area: &DrawingArea<SVGBackend, plotters::coord::Shift>) -> Result<()> {
        let latencies_ms =
            self.windows.iter().flat_map(|it| [it.transfers.latency_ms.p50, it.transfers.latency_ms.p99]);
        let top_ms = 1.25 * latencies_ms.filter(|latency_ms| *latency_ms < INFINITE_MS).fold(1.0, f64::max);
        area.fill(&WHITE)?;
        let mut builder = ChartBuilder::on(area);
        builder.margin(16).x_label_area_size(40).y_label_area_size(64);
        let mut chart = builder.build_cartesian_2d(0.0..self.duration_ms as f64 / 1000.0, 0.0..top_ms)?;
        let format_label = |value: &f64| format!("{value:.0}");
        let mut mesh = chart.configure_mesh();
        mesh.max_light_lines(0).x_label_formatter(&format_label).y_label_formatter(&format_label);
        mesh.x_desc("intended send time (s)").y_desc("submit to verified (ms)").draw()?;

        let build_curve = |get_quantile: fn(&Quantiles) -> f64| {
            let points = self
                .windows
                .iter()
                .map(|it| (it.at_ms as f64 / 1000.0, get_quantile(&it.transfers.latency_ms).min(top_ms)));
            vec![points.collect::<Vec<_>>()]
        };
        let build_marker = |at_ms: i64| vec![(at_ms as f64 / 1000.0, 0.0), (at_ms as f64 / 1000.0, top_ms)];
        for (label, color, paths) in [
            ("handoff", GRAY, self.handoffs.iter().map(|handoff| build_marker(handoff.at_ms)).collect()),
            ("fault", RED, self.faults.iter().map(|fault| build_marker(fault.at_ms)).collect()),
            ("p99", BLUE, build_curve(|quantiles| quantiles.p99)),
            ("p50", BLACK, build_curve(|quantiles| quantiles.p50)),
        ] {
            if !paths.is_empty() {
                let series = chart.draw_series(paths.into_iter().map(|points| PathElement::new(points, color)))?;
                series.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color));
            }
        }
        let mut legend = chart.configure_series_labels();
        Ok(legend.position(SeriesLabelPosition::LowerRight).background_style(WHITE).border_style(GRAY).draw()?)
    }
}
