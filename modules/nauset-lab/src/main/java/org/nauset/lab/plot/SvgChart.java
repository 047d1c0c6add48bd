package org.nauset.lab.plot;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;

/** Draws panels above one another over a common horizontal axis. */
final class SvgChart {
    private static final int WIDTH_PIXELS = 800;
    private static final int LEFT_PIXELS = 70;
    private static final int RIGHT_PIXELS = WIDTH_PIXELS - 30;
    private static final int TITLE_PIXELS = 34;
    private static final int PANEL_HEADER_PIXELS = 36;
    private static final int FOOTER_PIXELS = 52;
    private static final int LEGEND_CHARACTER_PIXELS = 7;

    /** A shaded interval of the horizontal axis. */
    record Band(double fromValue, double untilValue, String label) {}

    private final StringBuilder body = new StringBuilder();
    private final Axis horizontalAxis;
    private boolean hasClippedPoints;

    private SvgChart(Axis horizontalAxis) {
        this.horizontalAxis = horizontalAxis;
    }

    static String renderChart(String title, String axisLabel, Axis axis, List<Panel> panels, List<Band> bands) {
        SvgChart chart = new SvgChart(axis);
        chart.drawText(LEFT_PIXELS, 26, "font-size='16' font-weight='bold'", title);
        int bottom = TITLE_PIXELS;
        for (Panel panel : panels) {
            int top = bottom + PANEL_HEADER_PIXELS;
            chart.drawBands(bands, top, panel.heightPixels(), bottom == TITLE_PIXELS);
            chart.drawPanel(panel, top);
            bottom = top + panel.heightPixels();
        }
        for (double tick : axis.computeTicks()) {
            chart.drawText(chart.computeX(tick), bottom + 18, "text-anchor='middle'", Axis.formatTick(tick));
        }
        chart.drawText((LEFT_PIXELS + RIGHT_PIXELS) / 2.0, bottom + 40, "text-anchor='middle'", axisLabel);
        if (chart.hasClippedPoints) {
            chart.drawText(
                    RIGHT_PIXELS, bottom + 40, "text-anchor='end' fill='#555'", "Triangle: above the axis or infinite");
        }
        return String.format(Locale.ROOT, """
                <svg xmlns='http://www.w3.org/2000/svg' width='%1$d' height='%2$d' viewBox='0 0 %1$d %2$d' \
                font-family='Helvetica, Arial, DejaVu Sans, sans-serif' \
                font-size='12' fill='#222'>
                <rect width='100%%' height='100%%' fill='white'/>
                %3$s</svg>
                """, WIDTH_PIXELS, bottom + FOOTER_PIXELS, chart.body);
    }

    private void drawBands(List<Band> bands, int top, int heightPixels, boolean hasLabels) {
        for (int i = 0; i < bands.size(); i++) {
            double left = computeX(bands.get(i).fromValue());
            double right = computeX(bands.get(i).untilValue());
            addElement(
                    "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#888' fill-opacity='0.14' stroke='white'/>",
                    left, top, right - left, heightPixels);
            if (hasLabels) {
                drawText(
                        (left + right) / 2,
                        top + 16 + 14 * (i % 3),
                        "fill='#555' text-anchor='middle'",
                        bands.get(i).label());
            }
        }
    }

    private void drawPanel(Panel panel, int top) {
        Axis axis = panel.createAxis();
        int bottom = top + panel.heightPixels();
        drawText(LEFT_PIXELS, top - 12, "font-weight='bold'", panel.label());
        for (double tick : axis.computeTicks()) {
            double y = bottom - axis.computeFraction(tick) * panel.heightPixels();
            addElement(
                    "<path d='M%d %.1fH%d' stroke='%s'/>", LEFT_PIXELS, y, RIGHT_PIXELS, tick == 0 ? "#222" : "#ddd");
            drawText(LEFT_PIXELS - 8, y + 4, "text-anchor='end'", Axis.formatTick(tick));
        }
        int legendLeft = RIGHT_PIXELS;
        for (Panel.Series series : panel.series().reversed()) {
            legendLeft -= 36 + LEGEND_CHARACTER_PIXELS * series.label().length();
            addElement("<path d='M%d %dh18' stroke='%s' stroke-width='3'/>", legendLeft, top - 16, series.color());
            drawText(legendLeft + 24, top - 12, "", series.label());
        }
        panel.series().forEach(series -> drawSeries(series, axis, bottom, panel.heightPixels()));
    }

    private void drawSeries(Panel.Series series, Axis axis, int bottom, int heightPixels) {
        StringBuilder coordinates = new StringBuilder();
        for (Panel.Point point : series.points()) {
            double x = computeX(point.x());
            double y = bottom - axis.computeFraction(point.y()) * heightPixels;
            coordinates.append(String.format(Locale.ROOT, "%.1f,%.1f ", x, y));
            if (point.y() > axis.maxValue()) {
                addElement("<path d='M%.1f %.1fl5 9h-10z' fill='%s'/>", x, y - 8, series.color());
                hasClippedPoints = true;
            } else if (series.hasMarkers()) {
                addElement("<circle cx='%.1f' cy='%.1f' r='3.5' fill='%s'/>", x, y, series.color());
            }
        }
        addElement(
                "<polyline points='%s' fill='none' stroke='%s' stroke-width='2' stroke-linejoin='round'/>",
                coordinates, series.color());
    }

    private double computeX(double value) {
        return LEFT_PIXELS + horizontalAxis.computeFraction(value) * (RIGHT_PIXELS - LEFT_PIXELS);
    }

    private void drawText(double x, double y, String attributes, String text) {
        addElement(
                "<text x='%.1f' y='%.1f' %s>%s</text>",
                x, y, attributes, XmlEscapers.xmlContentEscaper().escape(text));
    }

    @FormatMethod
    private void addElement(String format, Object... arguments) {
        body.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
