package twin

import (
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// maxYears keeps every span, added to any run time, within a time.Duration.
const maxYears = 200

// spanLength counts mean years, so that a limit of 30 years admits "30y" whatever the leap days.
func spanLength(what string, span *api.Span) (time.Duration, error) {
	years, rest := int64(span.GetYears()), span.GetNanos()
	if rest < 0 {
		return 0, vault.Errorf(vault.Invalid, "a %s cannot be negative", what)
	}
	if !span.MonthsFit() {
		return 0, vault.Errorf(vault.Invalid, "a %s's months do not fit its length", what)
	}
	if years > maxYears || rest > (maxYears-years)*int64(site.Year) {
		return 0, vault.Errorf(vault.Invalid, "a %s cannot be longer than %d years", what, maxYears)
	}
	return time.Duration(years*int64(site.Year) + rest), nil
}

// lessLeapDays counts the whole calendar years of a real length as mean ones, if that makes it shorter.
// So a limit of 7 years admits a lock until this date in 7 years, as it admits "7y".
func lessLeapDays(start time.Time, length time.Duration) time.Duration {
	years := min(int(length/site.Year), maxYears)
	mean := time.Duration(years) * site.Year
	extra := start.AddDate(years, 0, 0).Sub(start) - mean
	return max(length-max(extra, 0), mean)
}

// CheckLock returns a lock's length, and refuses one that is past the cluster's limit.
func (s *Service) CheckLock(span *api.Span) (time.Duration, error) {
	length, err := spanLength("lock", span)
	if span.GetUntil() != 0 {
		today := time.UnixMilli(s.OwnDate()).UTC()
		length = lessLeapDays(today, max(length, time.UnixMilli(span.Until).Sub(today)))
		if length <= 0 {
			return 0, vault.Errorf(vault.Invalid, "the lock's date has passed already")
		}
	} else if span.GetMonths() > 0 {
		start := time.UnixMilli(s.OwnDate()).UTC().AddDate(int(span.Years), 0, 0)
		length += start.AddDate(0, int(span.Months), 0).Sub(start) - time.Duration(span.MonthNanos)
	}
	if limit := time.Duration(s.settings().MaxLock); err == nil && length > limit {
		err = vault.Errorf(vault.Invalid, "the lock is longer than the cluster's limit of %s", spanText(limit))
	}
	return length, err
}

// checkBegin refuses what the commit would not be allowed to ask for.
func (s *Service) checkBegin(from *vault.Identity, request *api.BeginRequest) error {
	if !from.Owns(request.Source) {
		return vault.Errorf(vault.Denied, "this credential may not back up source %q", request.Source)
	}
	if len(request.Origin) > 0 && !from.Has(api.Custodians) {
		return vault.Errorf(vault.Denied, "only an administrator or a compliance officer can date a backup")
	}
	if _, err := spanLength("retention", request.Keep); err != nil {
		return err
	}
	if request.Keep.GetUntil() != 0 {
		return vault.Errorf(vault.Invalid, "only a lock can be given by its date")
	}
	return s.CheckLockOf(from, request.Lock)
}

// CheckLockOf refuses a lock that a credential may not set on a backup of its own.
func (s *Service) CheckLockOf(from *vault.Identity, lock *api.Span) error {
	length, err := s.CheckLock(lock)
	if limit := time.Duration(s.settings().MaxSourceLock); err == nil && length > limit && !from.Has(vault.RoleCompliance) {
		err = vault.Errorf(vault.Denied, "a lock longer than %s needs the compliance role", spanText(limit))
	}
	if err == nil && from.MaxLock != 0 && length > from.MaxLock {
		err = vault.Errorf(vault.Denied, "this credential may not ask for a lock longer than %s", spanText(from.MaxLock.Truncate(time.Millisecond)))
	}
	return err
}

func spanText(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d >= site.Year && d%site.Year == 0:
		return fmt.Sprintf("%dy", d/site.Year)
	case d >= day && d%day == 0:
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}
