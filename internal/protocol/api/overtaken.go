package api

import "time"

// A write that was held up on its way may have been given up by its client, who has since stored something newer.
// So a write never replaces a version that was sent well after it (R25).

// OvertakingMargin is how much later that is. It allows for dates in whole seconds, and for clocks that differ a little.
const OvertakingMargin = 5 * time.Second

// MayBeOvertaken reports whether a write with some Object.Sent has been held up, or comes from a wrong clock.
// Any other is being carried out as it is sent, and so replaces whatever its key has.
func MayBeOvertaken(sent int64, now time.Time) bool {
	return sent != 0 && now.Sub(time.UnixMilli(sent)).Abs() > OvertakingMargin
}

// Overtakes reports whether the object was sent well after some date. o may be nil.
func (o *Object) Overtakes(sent int64) bool {
	return o.GetSent() > sent+OvertakingMargin.Milliseconds()
}
