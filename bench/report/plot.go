package report

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"os"
)

const (
	plotLeft, plotTop     = 70.0, 20.0
	plotWidth, plotHeight = 480.0, 300.0
	// The horizontal axis is -log10(1 - quantile), and the vertical axis is log10(milliseconds).
	maxNines                 = 3.0
	minExponent, maxExponent = -1.0, 3.0
	pointCount               = 90
)

var plotColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

// WritePlot draws latency against quantile as an SVG file.
func WritePlot(path string, allSeries []*Series) error {
	getX := func(quantile float64) float64 { return plotLeft - plotWidth*math.Log10(1-quantile)/maxNines }
	getY := func(milliseconds float64) float64 {
		exponent := min(maxExponent, math.Log10(max(milliseconds, math.Pow(10, minExponent))))
		return plotTop + plotHeight*(maxExponent-exponent)/(maxExponent-minExponent)
	}
	svg := bytes.NewBufferString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 360" font-family="sans-serif" font-size="12">` + "\n")
	svg.WriteString(`<rect width="760" height="360" fill="white"/>` + "\n")
	for exponent := minExponent; exponent <= maxExponent; exponent++ {
		y := getY(math.Pow(10, exponent))
		fmt.Fprintf(svg, `<path d="M%g %.1fh%g" stroke="#ddd"/><text x="%g" y="%.1f" text-anchor="end">%g ms</text>`+"\n", plotLeft, y, plotWidth, plotLeft-8, y+4, math.Pow(10, exponent))
	}
	for _, percent := range []float64{50, 90, 99, 99.9} {
		x := getX(percent / 100)
		fmt.Fprintf(svg, `<path d="M%.1f %gv%g" stroke="#ddd"/><text x="%.1f" y="%g" text-anchor="middle">p%g</text>`+"\n", x, plotTop, plotHeight, x, plotTop+plotHeight+20, percent)
	}
	for index, series := range allSeries {
		color := plotColors[index%len(plotColors)]
		fmt.Fprintf(svg, `<text x="%g" y="%d" fill="%s">%s</text>`+"\n", plotLeft+plotWidth+16, 32+20*index, color, html.EscapeString(series.Name))
		fmt.Fprintf(svg, `<polyline fill="none" stroke-width="2" stroke="%s" points="`, color)
		for point := range pointCount + 1 {
			quantile := 1 - math.Pow(10, -maxNines*float64(point)/pointCount)
			fmt.Fprintf(svg, "%.1f,%.1f ", getX(quantile), getY(series.GetQuantile(quantile)))
		}
		svg.WriteString("\"/>\n")
	}
	svg.WriteString("</svg>\n")
	return os.WriteFile(path, svg.Bytes(), 0o644)
}
