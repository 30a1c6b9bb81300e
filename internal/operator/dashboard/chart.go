package dashboard

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// A chart's coordinates run from 0 to 100 both ways, and the page stretches them.
const full = 100

type chart struct {
	Top   string   // what the full height stands for
	Ticks []string // evenly spaced, from the left edge to the right
	Bars  []bar
	Lines []line
}

type bar struct {
	X, Y, Width, Height float64
	Title               string
}

type line struct {
	Name, Points string
}

func (d *Dashboard) ticks(from, to time.Time) (ticks []string) {
	const parts = 4
	layout := "15:04"
	if to.Sub(from) > parts*24*time.Hour {
		layout = "2 Jan"
	} else if to.Sub(from) > 24*time.Hour {
		layout = "Mon 15:04"
	}
	for i := range parts + 1 {
		ticks = append(ticks, from.Add(to.Sub(from)/parts*time.Duration(i)).In(d.config.Zone).Format(layout))
	}
	return ticks
}

func (d *Dashboard) windowChart(w report.Window) chart {
	most := max(slices.Max(w.Slices[:]), 1)
	c := chart{Top: human.Count(most, "backup"), Ticks: d.ticks(w.From, w.To)}
	width := full / float64(len(w.Slices))
	for i, count := range w.Slices {
		if count > 0 {
			height := max(full*float64(count)/float64(most), 1)
			title := human.Count(count, "backup") + " from " + d.date(w.From.Add(time.Duration(i)*w.Slice()))
			c.Bars = append(c.Bars, bar{width * (float64(i) + 0.1), full - height, width * 0.8, height, title})
		}
	}
	return c
}

func (d *Dashboard) spaceChart(status *client.Status) chart {
	samples := d.history.until(status)
	from := status.Time.Add(-max(status.Time.Sub(samples[0].Time), sampleEvery))
	var most uint64 = 1
	for _, s := range samples {
		most = max(most, slices.Max(s.DiskBytes[:]))
	}
	most += most / 10
	c := chart{Top: human.Bytes(most), Ticks: d.ticks(from, status.Time)}
	for i, site := range status.Sites {
		var points strings.Builder
		for _, s := range samples {
			if s.DiskBytes[i] > 0 {
				x := full * s.Time.Sub(from).Seconds() / status.Time.Sub(from).Seconds()
				fmt.Fprintf(&points, "%.2f,%.2f ", x, full-full*float64(s.DiskBytes[i])/float64(most))
			}
		}
		c.Lines = append(c.Lines, line{site.Name, points.String()})
	}
	return c
}
